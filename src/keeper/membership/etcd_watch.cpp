#include "keeper/membership/etcd_watch.h"

#include "format/archive.h"
#include "format/offspring.h"
#include "keeper/membership/later_spec.h"

namespace tessera {
namespace {

constexpr Duration kBetweenReads = 600ms;
constexpr Duration kWhileWaiting = 100ms;
constexpr Duration kHeartbeatTtl = 4s;
constexpr Duration kBetweenHeartbeats = 1500ms;
// Each costs etcd a write to its disk.
constexpr Duration kBetweenTrialCommits = 5s;
// A failover makes only a few calls, so it does no harm if each takes this long.
constexpr Duration kHarmlessCall = 150ms;
// So that one election, or one pause of this process, soon ceases to count.
constexpr Duration kLongestCallThatCounts = 1s;

Duration average_with(Duration average, Duration call) {
  return ((3 * average) + std::min(call, kLongestCallThatCounts)) / 4;
}

}  // namespace

EtcdWatch::EtcdWatch(Env& env, Coordinator& coordinator, KeeperHost& host, const KeeperSettings& settings,
                     std::function<void()> changed)
    : env_(env),
      coordinator_(coordinator),
      host_(host),
      name_(settings.name),
      secret_(settings.secret),
      is_of_another_cluster_(settings.is_of_another_cluster),
      heartbeat_{.release = settings.release},
      changed_(std::move(changed)),
      hurry_(env) {
  tasks_.spawn(keep_reading());
  tasks_.spawn(keep_announcing());
  tasks_.spawn(keep_trying_commits());
}

void EtcdWatch::announce(const Heartbeat& heartbeat) {
  if (std::exchange(heartbeat_, heartbeat) != heartbeat) hurry_.notify();
}

Task<> EtcdWatch::keep_reading() {
  for (;;) {
    const Time began = env_.now();
    reading_since_ = began;
    const auto entries = co_await coordinator_.list(kControlPrefix);
    reading_since_.reset();
    usual_read_ = average_with(usual_read_, entries ? env_.now() - began : kLongestCallThatCounts);
    if (entries) {
      co_await look_for_a_former_cluster(*entries);
      learn(*entries);
      read_at_ = began;
    }
    note(read_problem_, entries ? unusable_spec_ : coordinator_.last_error());
    // For the keepers that never knew better. A spec that only a later release can read is not lost.
    if (entries && (!unusable_spec_ || TESSERA_MUTANT(later_spec_counts_as_lost)) && spec_lost() &&
        mark_ != kDoubted)
      co_await coordinator_.commit(kDoubtKey, kDoubted, mark_);
    // A keeper that is blind waits to hear whether the others are too.
    const bool waits =
        !entries || !spec_ || (heartbeat_.blind_to != 0 && heartbeat_.blind_to != Heartbeat::kCannotTell);
    co_await hurry_.wait_at_most(waits ? kWhileWaiting : kBetweenReads);
  }
}

// A keeper that cannot read etcd could do nothing with a shard, and so does not count as running.
Task<> EtcdWatch::keep_announcing() {
  for (;;) {
    const Heartbeat sent = heartbeat_;
    bool stored = false;
    if (!read_problem_)
      stored = co_await coordinator_.announce(kKeeperPrefix + name_, archive::encode(sent), kHeartbeatTtl);
    if (sent == heartbeat_) co_await hurry_.wait_at_most(stored ? kBetweenHeartbeats : kWhileWaiting);
  }
}

// An etcd that is over its quota, or whose disk hangs, goes on answering reads and renewing leases.
Task<> EtcdWatch::keep_trying_commits() {
  for (;;) {
    co_await sleep_for(env_, commit_problem_ ? kWhileWaiting : kBetweenTrialCommits);
    const bool worked = co_await coordinator_.could_commit();
    note(commit_problem_, worked ? std::nullopt : std::optional(coordinator_.last_error()));
  }
}

Duration EtcdWatch::lag() const {
  const Duration so_far = reading_since_ ? env_.now() - *reading_since_ : Duration::zero();
  return std::max({usual_read_, average_with(usual_read_, so_far), kHarmlessCall}) - kHarmlessCall;
}

void EtcdWatch::note(std::optional<std::string>& problem_of_call, std::optional<std::string> found) {
  problem_of_call = std::move(found);
  const std::optional<std::string> why = problem();
  if (std::exchange(told_in_touch_, !why) != !why) {
    host_.log(
        why ? Severity::kError : Severity::kInfo,
        why ? "out of touch with etcd, so it can take no shard: " + *why : "in touch with etcd as " + name_);
  }
  changed_();
}

Task<> EtcdWatch::look_for_a_former_cluster(const std::vector<Coordinator::Entry>& entries) {
  const auto entry = std::ranges::find(entries, kSpecKey, &Coordinator::Entry::key);
  const auto stored = entry != entries.end() ? archive::decode<Spec>(entry->value) : std::nullopt;
  if (!stored || stored->geometry.cluster_id == former_cluster_ || (!spec_ && !is_of_another_cluster_))
    co_return;
  Task<bool> is_not_ours = spec_ ? is_of_a_former_cluster(env_, secret_, *stored, spec_->geometry)
                                 : is_of_another_cluster_(*stored);
  if (co_await std::move(is_not_ours)) former_cluster_ = stored->geometry.cluster_id;
}

void EtcdWatch::learn(const std::vector<Coordinator::Entry>& entries) {
  others_.clear();
  const uint64_t serial_before = std::exchange(stored_serial_, 0);
  const std::string mark_before = std::exchange(mark_, value_at(entries, kDoubtKey));
  unusable_spec_.reset();
  for (const auto& [key, value, revision] : entries) {
    if (key == kSpecKey) {
      learn_spec(value);
    } else if (auto heartbeat = archive::decode<Heartbeat>(value);
               heartbeat && key.starts_with(kKeeperPrefix) && key != kKeeperPrefix + name_) {
      others_.push_back(std::move(*heartbeat));
    }
  }
  if ((spec_lost() && !unusable_spec_ && stored_serial_ != serial_before) ||
      (mark_ == kDoubted && mark_before != kDoubted))
    host_.log(Severity::kError, "etcd has lost data; run `tessera recover-etcd`");
}

void EtcdWatch::learn_spec(const std::string& value) {
  auto spec = archive::decode<Spec>(value);
  if (!spec) {
    unusable_spec_ = "the cluster in etcd has another format version";
    return;
  }
  if (spec->geometry.cluster_id == former_cluster_) return;
  // To a keeper that has known the cluster at a higher level, it is only an old copy of etcd.
  if (spec->level < kLowestServedLevel && !spec_ && !TESSERA_MUTANT(keeper_serves_level_3)) {
    unusable_spec_ = kUpgradeFirst;
    return;
  }
  stored_serial_ = spec->serial;
  const bool is_known = spec_ && spec_->geometry.cluster_id == spec->geometry.cluster_id;
  // An old copy of etcd may have been edited since.
  if (is_known) add_shards(*spec, spec_->shards());
  if (!is_known || spec->serial > spec_->serial) spec_ = std::move(spec);
}

}  // namespace tessera
