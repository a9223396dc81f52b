// Match state that its owner saves each tick, and a second server that takes over when the owner stops.
//
//   example_match_state match:7 server-a 300     # OWNER must differ for each run
//
// A server waits for the match's lease, and renews it while it plays. It cannot know that it was frozen past
// the end of its lease, so the lease alone is not enough. The state holds its owner's token, as "TICK TOKEN
// OWNER", and a save refuses to replace that of a higher token.
#include <cstdlib>
#include <iostream>
#include <sstream>
#include <tessera/tessera.hpp>
#include <thread>

namespace {

constexpr std::chrono::milliseconds kTick{50};
constexpr std::chrono::milliseconds kLeaseLife{1000};

struct State {
  std::int64_t tick = 0;
  std::int64_t token = 0;
  std::string owner;

  static State parse(std::string_view value) {
    State state;
    std::istringstream(std::string(value)) >> state.tick >> state.token >> state.owner;
    return state;
  }
  std::string format() const { return std::to_string(tick) + " " + std::to_string(token) + " " + owner; }
};

// Saves and renews without ever blocking the tick. One save is in flight at a time, so a slow one is followed
// by the newest state, and not by a queue of old ones.
class Saver {
 public:
  Saver(tessera::Client& client, std::string key, std::string lease)
      : client_(client), key_(std::move(key)), lease_(std::move(lease)) {}

  void on_tick(const State& state) {
    for (const tessera_result& result : client_.poll()) finish(result);
    if (!renewing_)
      renewing_ =
          client_.submit(tessera::Request::renew_lease(lease_, state.token, kLeaseLife).tag(kRenewal)) ==
          TESSERA_OK;
    if (saving_) return;
    sent_ = state;
    value_ = state.format();
    saving_ = client_.submit(tessera::Request::update(key_, &save_unless_replaced, this)) == TESSERA_OK;
  }

  std::int64_t saved() const { return saved_; }
  bool replaced() const { return replaced_; }

 private:
  static constexpr std::uint64_t kRenewal = 1;

  static tessera_action save_unless_replaced(void* context, tessera_item* match) {
    const Saver& self = *static_cast<Saver*>(context);
    const State stored = State::parse(tessera::view_of(match->value));
    if (stored.token > self.sent_.token) return TESSERA_KEEP;
    match->value = tessera::c_bytes(self.value_);
    return TESSERA_WRITE;
  }

  void finish(const tessera_result& result) {
    (result.tag == kRenewal ? renewing_ : saving_) = false;
    replaced_ = replaced_ || result.status == TESSERA_CONFLICT;
    if (result.tag == kRenewal || result.status != TESSERA_OK) return;
    saved_ = sent_.tick;
    std::cout << "saved " << saved_ << '\n' << std::flush;
  }

  tessera::Client& client_;
  std::string key_;
  std::string lease_;
  State sent_;
  std::string value_;
  bool saving_ = false;
  bool renewing_ = false;
  bool replaced_ = false;
  std::int64_t saved_ = -1;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: example_match_state KEY OWNER LAST_TICK\n";
    return 2;
  }
  const std::int64_t last_tick = std::atoll(argv[3]);
  const std::string lease_key = std::string("lease:") + argv[1];
  tessera::ClientOptions options;
  options.io_thread = true;  // Otherwise each round trip of a save would wait for the next tick.
  tessera::Client client(options);

  tessera::Answer lease = client.acquire_lease(lease_key, argv[2], kLeaseLife);
  for (; lease.status == TESSERA_CONFLICT || lease.status == TESSERA_UNKNOWN;
       std::this_thread::sleep_for(kTick))
    lease = client.acquire_lease(lease_key, argv[2], kLeaseLife);

  // From this write on, no earlier owner can save.
  State state;
  const auto take_over = [&](tessera::Item& match) {
    const State stored = State::parse(match.value);
    state = {stored.tick, lease.counter, argv[2]};
    match.value = state.format();
    return stored.token <= lease.counter ? TESSERA_WRITE : TESSERA_KEEP;
  };
  const tessera::Answer taken =
      lease.status == TESSERA_OK ? client.update(argv[1], take_over, argv[2] + std::to_string(lease.counter))
                                 : lease;
  if (taken.outcome() != tessera::Outcome::kApplied) {
    std::cerr << "could not take over: " << taken.message << '\n';
    return 3;
  }
  std::cout << "took over at " << state.tick << " with token " << state.token << '\n' << std::flush;

  Saver saver(client, argv[1], lease_key);
  while (saver.saved() < last_tick && !saver.replaced()) {
    if (state.tick < last_tick) ++state.tick;  // The game would run here.
    saver.on_tick(state);
    std::this_thread::sleep_for(kTick);
  }
  std::cout << (saver.replaced() ? "replaced\n" : "finished\n");
  (void)client.release_lease(lease_key, state.token);
  // A save that is still in flight points at the saver, so it must end first.
  client.flush(tessera::Client::kWhileInFlight);
  return saver.replaced() ? 1 : 0;
}
