#include "keeper/membership/prober.h"

#include "base/check.h"

namespace tessera {
namespace {

// Even a keeper that has nobody to ask then fails over within 10 s.
constexpr Duration kMostStretch = 2s;
constexpr Duration kDelaysRemembered = 10s;
// A name that does not resolve may be the resolver's fault, but may also have gone with its server.
constexpr int kUnknownNameDiscount = 4;
constexpr Duration kBetweenRechecks = 1s;
// So that one long pause of this process soon ceases to count.
constexpr Duration kMostLag = 250ms;
// A large probe takes this long on an idle link of 15 Mbit/s.
constexpr Duration kLeastLaggard = 10ms;
constexpr int kTimesTheLag = 8;
constexpr Duration kBetweenTrialProbes = 10ms;
constexpr size_t kJumboFrameBytes = 9216;

// It changes nothing, since the server may belong to another cluster.
Task<bool> exchange_large_packets(Link& link) {
  std::string read(std::min<uint64_t>(kJumboFrameBytes, link.welcome().region_bytes), '\0');
  Word found;
  Round round;
  for (size_t sent = 0; sent < kJumboFrameBytes; sent += sizeof(wire::VerbHeader) + (2 * kWordBytes))
    round.cas(link, RegionOffset{0}, Word{}, Word{}, found);
  round.read(link, RegionOffset{0}, read);
  co_return co_await round;
}

}  // namespace

Prober::Prober(Env& env, Secret secret, Size size, std::function<void()> changed)
    : env_(env),
      sender_(env, std::move(secret), 1s),
      size_(size),
      changed_(std::move(changed)),
      clock_(env) {}

void Prober::watch(const std::vector<std::string>& addresses, Duration silence) {
  silence_ = silence;
  std::erase_if(watches_, [&](const auto& entry) { return std::ranges::count(addresses, entry.first) == 0; });
  for (const std::string& address : addresses) watches_.try_emplace(address);
  loss_.watch(addresses);
  judge();
  if (!tasks_.empty()) return;
  tasks_.spawn(run());
  if (size_ == Size::kEmpty) tasks_.spawn(redial_broken_links());
}

// A crash ends a connection that is idle between two probes. The next tick would find that, but later.
Task<> Prober::redial_broken_links() {
  for (;;) {
    co_await sender_.failed.wait();
    for (auto& [address, watch] : watches_) {
      if (watch.awaits_answer || watch.links.size() != 1 || !watch.links.front()->failed()) continue;
      if (clock_.now() - watch.dialed_at >= interval()) dial(address, watch);
    }
  }
}

bool Prober::lacks_descriptors() const {
  return std::ranges::any_of(
      watches_, [](const auto& entry) { return entry.second.fault == LinkFault::kNoDescriptors; });
}

Task<> Prober::run() {
  for (;;) {
    const Duration before = clock_.now();
    clock_.tick(interval());
    ticks_ = env_.now().time_since_epoch() / interval();
    std::map<uint64_t, int> addresses;  // By incarnation.
    for (const auto& [address, watch] : watches_) ++addresses[watch.incarnation];
    for (auto& [address, watch] : watches_)
      tick(address, watch, clock_.now() - before, addresses[watch.incarnation] > 1);
    judge();
    measure_lag();
    co_await sleep_for(env_, until_next(env_, interval()));
  }
}

void Prober::tick(const std::string& address, Watch& watch, Duration elapsed, bool is_duplicate) {
  std::erase_if(watch.links, [](const auto& link) { return link->failed(); });
  // A server that answers is probed at every second tick, and the tick in between only looks for the answer.
  if (!watch.awaits_answer && !watch.links.empty() && ticks_ % 2 == 0) return;
  const bool late = std::exchange(watch.awaits_answer, true);
  if (late && watch.fault != LinkFault::kNoDescriptors)
    watch.silent_for += watch.fault == LinkFault::kUnknownName ? elapsed / kUnknownNameDiscount : elapsed;
  // An open connection outlives a change of what its address leads to, and would then vouch for another
  // server.
  const bool rechecks = is_duplicate && clock_.now() - watch.dialed_at >= kBetweenRechecks;
  if (!late && !watch.links.empty() && !rechecks) return tasks_.spawn(probe(address, watch.links.front()));
  // A server that is only paused must not come back to a flood of connections.
  const bool given_up = watch.silent_for >= 2 * patience_ && !watch.links.empty();
  if (given_up && clock_.now() - watch.dialed_at < patience_) return;
  if (watch.links.empty() || !TESSERA_MUTANT(one_probe)) dial(address, watch);
}

void Prober::dial(const std::string& address, Watch& watch) {
  watch.dialed_at = clock_.now();
  tasks_.spawn(probe(address, watch.links.emplace_back(std::make_shared<Link>(sender_, address, 0))));
}

Task<> Prober::probe(std::string address, std::shared_ptr<Link> link) {
  const bool was_open = link->open();
  const Time began = env_.now();
  Round round;
  round.ping(*link);
  const bool answered = co_await round && (size_ == Size::kEmpty || co_await exchange_large_packets(*link));
  // A link must not be destroyed from inside its own event.
  co_await sleep_for(env_, 0ns);
  const auto found = watches_.find(address);
  if (found == watches_.end() || std::ranges::count(found->second.links, link) == 0) co_return;
  Watch& watch = found->second;
  const bool was_suspect = suspects_.contains(address);
  if (answered) {
    watch.took = std::max(watch.silent_for, env_.now() - began);
    if (size_ == Size::kEmpty && !TESSERA_MUTANT(any_answer_will_do)) note_resends(address, watch);
    note_answer(watch, link);
    if (was_suspect) judge();
    if (loss_.is_on_trial(address, clock_.now()) && !std::exchange(watch.is_on_trial, true))
      co_await hold_trial(address, link);
    co_return;
  }
  watch.fault = link->fault();
  if (size_ == Size::kLarge) co_return;
  if (link->fault() == Link::Fault::kRefused && !std::exchange(watch.refused, true)) judge();
  // Only a new connection can tell whether the process has gone.
  if (was_open && link->fault() == Link::Fault::kBroken) dial(address, watch);
}

void Prober::note_resends(const std::string& address, Watch& watch) {
  const uint32_t before = std::exchange(watch.resent_packets, watch.links.front()->resent_packets());
  if (loss_.note(address, watch.resent_packets > before, clock_.now())) changed_();
}

// The usual probes are too few to tell a lossy link from bad luck in time. These say nothing of silence.
Task<> Prober::hold_trial(std::string address, std::shared_ptr<Link> link) {
  for (bool goes_on = true; goes_on;) {
    Round round;
    round.ping(*link);
    co_await round;
    co_await sleep_for(env_, kBetweenTrialProbes);
    const auto found = watches_.find(address);
    if (found == watches_.end()) co_return;
    Watch& watch = found->second;
    goes_on = link->open() && !watch.links.empty() && watch.links.front() == link;
    if (goes_on) note_resends(address, watch);
    watch.is_on_trial = goes_on = goes_on && loss_.is_on_trial(address, clock_.now());
  }
}

void Prober::note_answer(Watch& watch, const std::shared_ptr<Link>& link) {
  if (link != watch.links.front()) watch.resent_packets = link->resent_packets();
  const bool was_delay = watch.silent_for < patience_ && !watch.refused;
  if (was_delay &&
      (watch.silent_for >= watch.longest_delay || clock_.now() - watch.delayed_at > kDelaysRemembered)) {
    watch.longest_delay = watch.silent_for;
    watch.delayed_at = clock_.now();
  }
  for (const auto& other : std::exchange(watch.links, {link})) {
    if (other != link) other->close();
  }
  watch.incarnation = link->welcome().incarnation;
  watch.awaits_answer = watch.refused = false;
  watch.fault = LinkFault::kNone;
  watch.silent_for = 0s;
}

void Prober::measure_lag() {
  std::vector<Duration> times;
  times.reserve(watches_.size());
  for (const auto& [address, watch] : watches_) times.push_back(std::max(watch.took, watch.silent_for));
  if (times.empty()) return;
  const auto median = times.begin() + ((std::ssize(times) - 1) / 2);
  std::ranges::nth_element(times, median);
  lag_ = (lag_ + std::min(*median, kMostLag)) / 2;
}

std::set<std::string> Prober::laggards() const {
  std::set<std::string> addresses;
  for (const auto& [address, watch] : watches_) {
    if (std::max(watch.took, watch.silent_for) > std::max(kLeastLaggard, kTimesTheLag * lag_))
      addresses.insert(address);
  }
  return addresses;
}

void Prober::judge() {
  // One slow server says something about that server. Two say something about the network or the load.
  std::array<Duration, 2> longest{};
  for (const auto& [address, watch] : watches_) {
    if (clock_.now() - watch.delayed_at > kDelaysRemembered) continue;
    longest[1] = std::max(longest[1], std::min(longest[0], watch.longest_delay));
    longest[0] = std::max(longest[0], watch.longest_delay);
  }
  const Duration patience = std::max(silence_, std::min(3 * longest[1], kMostStretch));
  sender_.silence = 2 * patience;

  std::map<std::string, Suspicion> suspects;
  for (const auto& [address, watch] : watches_) {
    if (watch.refused || watch.silent_for >= patience ||
        (watch.silent_for > 0s && suspects_.contains(address)))
      suspects[address] = {watch.refused, watch.silent_for >= 2 * patience};
  }
  if (suspects == suspects_ && patience == patience_) return;
  suspects_ = std::move(suspects);
  patience_ = patience;
  changed_();
}

}  // namespace tessera
