// How a client keeps in touch with the voters of all groups, for their clocks and their stamps.
#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

constexpr Duration kBetweenRollCalls = 100ms;
constexpr Duration kWaitForOtherGroups = 1s;

}  // namespace

void Cluster::ask_all_voters() {
  const Moment begin = moment();
  // After an idle time, requests wait for these answers.
  const bool was_idle = begin.time >= next_roll_call_ + kRenewAfter;
  const Duration patience = was_idle ? 0ms : kRenewalPatience;
  next_roll_call_ = begin.time + kBetweenRollCalls;
  if (TESSERA_MUTANT(only_used_groups_are_asked)) return;
  for (const auto& [incarnation, poll] : voters_) {
    if (was_idle) poll->restart_wait(begin.time);
    if (!covers(poll->sent(), begin, kRenewAfter)) poll->ask(begin, kRenewAfter, patience);
  }
  // The open has just given them their time.
  if (roll_calls_ > 0 && !TESSERA_MUTANT(missed_groups_have_no_say)) ask_missing_groups(begin.time, was_idle);
  // Otherwise the voters of a group that no request needs could all be replaced in time.
  if (const auto& shard = shards_[roll_calls_++ % shards_.size()]) shard->follow_voters();
}

const Spec& Cluster::any_spec() const {
  return (*std::ranges::find_if(shards_, [](const auto& shard) { return shard != nullptr; }))->view().spec;
}

std::vector<std::string> Cluster::servers_of_missing_shards() const {
  const Spec& spec = any_spec();
  std::set<uint32_t> groups;
  for (ShardId number{}; number < geometry_.shards; ++number) {
    if (!shards_[number]) groups.insert(spec.shard_groups[number]);
  }
  std::vector<std::string> addresses;
  for (const ServerSpec& server : spec.servers) {
    if (groups.contains(server.group)) addresses.push_back(server.address);
  }
  return addresses;
}

void Cluster::ask_missing_groups(Time now, bool was_idle) {
  // To wait after every idle time would hold up the healthy groups' keys for a whole outage. That is worth it
  // only if those groups have overruled this machine's clock. A request that spans two polls waits once.
  const bool waits_again = std::exchange(ran_out_of_jobs_, false) &&
                           peers_.sender().clock().few_overrule_own_clock(any_spec().servers.size()) &&
                           !TESSERA_MUTANT(missed_groups_get_one_wait);
  const bool begins_wait = was_idle && (!awaits_missing_until_ || waits_again);
  if (begins_wait) awaits_missing_until_ = now + kWaitForOtherGroups;
  if (now < ask_missing_at_ && !awaits_missing_groups()) return;
  ask_missing_at_ = now + kRenewAfter;
  for (const std::string& address : servers_of_missing_shards()) {
    if (begins_wait) problems_.erase(address);
    start_asking(address);
  }
}

bool Cluster::awaits_missing_groups() {
  if (!awaits_missing_until_ || env_.now() >= *awaits_missing_until_) return false;
  if (2 * voters_.size() > any_spec().servers.size() && !peers_.sender().clock().has_met_dissent())
    return false;
  return std::ranges::any_of(servers_of_missing_shards(), [&](const std::string& address) {
    const auto problem = problems_.find(address);
    return problem == problems_.end() || problem->second.fault != LinkFault::kRefused;
  });
}

void Cluster::expect_clocks() {
  std::set<ClusterClock::Group> groups;
  std::set<uint32_t> numbers;
  voters_.clear();
  for (const auto& shard : shards_) {
    if (!shard || TESSERA_MUTANT(first_clocks_decide)) continue;
    ClusterClock::Group group;
    for (const Voter& voter : shard->view().voters) {
      const Member* member = shard->view().member(voter.member);
      if (member == nullptr) continue;
      group.insert(member->incarnation);
      if (member->up && !voters_.contains(member->incarnation))
        voters_[member->incarnation] = poll_of(*member);
    }
    groups.insert(std::move(group));
    numbers.insert(shard->view().spec.shard_groups[shard->view().shard]);
  }
  if (hears_all_clocks_) {
    ClusterClock::Group all;
    for (const ClusterClock::Group& group : groups) all.insert(group.begin(), group.end());
    groups = {all};
  }
  ClusterClock& clock = peers_.sender().clock();
  // A majority of one group was none.
  if (numbers.size() > 1 && !has_several_groups_) clock.forget_majority();
  has_several_groups_ = numbers.size() > 1;
  clock.expect(std::move(groups));
}

bool Cluster::awaits_other_groups() {
  if (awaits_missing_groups()) return true;
  if (!has_several_groups_ || TESSERA_MUTANT(one_group_decides)) return false;
  const ClusterClock& clock = peers_.sender().clock();
  if (clock.has_heard_most() && !clock.awaits_readings()) return false;
  const Time now = env_.now();
  bool awaits = false;
  for (const auto& [incarnation, poll] : voters_) {
    if (clock.has_heard(incarnation)) continue;
    // A look for views dials again, and learns of the voters that have taken this one's place.
    if (poll->take_lost_contact() && !TESSERA_MUTANT(lost_voters_stay_lost)) {
      asking_for_time_.try_emplace(poll->address(), now);
      start_asking(poll->address());
    }
    if (poll->was_never_asked()) poll->ask(moment(), kRenewAfter, {});
    awaits = awaits || poll->may_answer_soon(now, kWaitForOtherGroups);
  }
  return awaits || std::ranges::any_of(asking_for_time_, [&](const auto& each) {
           return now - each.second < kWaitForOtherGroups;
         });
}

void Cluster::note_dissent() {
  if (hears_all_clocks_ || !has_several_groups_ || !peers_.sender().clock().has_met_dissent()) return;
  hears_all_clocks_ = true;
  expect_clocks();
}

}  // namespace tessera
