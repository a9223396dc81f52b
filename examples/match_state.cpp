// Match state that its owner saves each tick, and an owner that can be replaced.
//
//   example_match_state match:7 server-a 300     # OWNER must differ for each run
//
// The value is "TICK OWNER". A new owner takes over by rewriting it. Each save is conditional on the version
// of the save before, so the old owner's next save fails, however long that owner was paused.
#include <cstdlib>
#include <iostream>
#include <sstream>
#include <tessera/tessera.hpp>
#include <thread>

namespace {

constexpr std::chrono::milliseconds kTick{50};

struct State {
  std::int64_t tick = 0;
  std::string owner;

  static State parse(std::string_view value) {
    State state;
    std::istringstream(std::string(value)) >> state.tick >> state.owner;
    return state;
  }
  std::string format() const { return std::to_string(tick) + " " + owner; }
};

// Saves without ever blocking the tick. One request is in flight at a time, so a slow save is followed by
// the newest state, and not by a queue of old ones.
class Saver {
 public:
  Saver(tessera::Client& client, std::string key, tessera_version version)
      : client_(client), key_(std::move(key)), version_(version) {}

  void on_tick(const State& state) {
    for (const tessera_result& result : client_.poll()) finish(result, state);
    if (busy_) return;
    const std::string value = state.format();
    saving_ = state.tick;
    busy_ = client_.submit(version_ ? tessera::Request::put(key_, value).if_version(*version_)
                                    : tessera::Request::get(key_)) == TESSERA_OK;
  }

  std::int64_t saved() const { return saved_; }
  bool replaced() const { return replaced_; }

 private:
  void finish(const tessera_result& result, const State& state) {
    busy_ = false;
    if (version_ && result.status == TESSERA_OK) {
      version_ = result.version;
      saved_ = saving_;
      std::cout << "saved " << saved_ << '\n' << std::flush;
    } else if (version_) {
      version_.reset();  // A rival, or a save of ours whose outcome was unknown. A read tells which.
    } else if (result.status == TESSERA_OK || result.status == TESSERA_ABSENT) {
      replaced_ = State::parse(tessera::view_of(result.value)).owner != state.owner;
      if (!replaced_) version_ = result.version;
    }
  }

  tessera::Client& client_;
  std::string key_;
  std::optional<tessera_version> version_;  // Empty while we do not know whether the match is ours.
  bool busy_ = false;
  bool replaced_ = false;
  std::int64_t saving_ = 0;
  std::int64_t saved_ = -1;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: example_match_state KEY OWNER LAST_TICK\n";
    return 2;
  }
  const std::int64_t last_tick = std::atoll(argv[3]);
  tessera::ClientOptions options;
  options.io_thread = true;  // Otherwise each round trip of a save would wait for the next tick.
  tessera::Client client(options);

  State state;
  const tessera::Answer taken = client.update(argv[1], [&](tessera::Item& match) {
    state = {State::parse(match.value).tick, argv[2]};
    match.value = state.format();
    return TESSERA_WRITE;
  });
  if (taken.outcome() != tessera::Outcome::kApplied) {
    std::cerr << "could not take over: " << taken.message << '\n';
    return 3;
  }
  std::cout << "took over at " << state.tick << '\n' << std::flush;

  Saver saver(client, argv[1], taken.version);
  while (saver.saved() < last_tick && !saver.replaced()) {
    if (state.tick < last_tick) ++state.tick;  // The game would run here.
    saver.on_tick(state);
    std::this_thread::sleep_for(kTick);
  }
  std::cout << (saver.replaced() ? "replaced\n" : "finished\n");
  return saver.replaced() ? 1 : 0;
}
