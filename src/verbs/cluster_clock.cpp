#include "verbs/cluster_clock.h"

#include <vector>

namespace tessera {
namespace {

// Clocks that are this close are as good as each other.
constexpr Duration kAgreement = 100ms;
// Clocks that are this close are about right, and set off no alert.
constexpr Duration kDissent = 2s;
// For servers that could settle a dispute.
constexpr Duration kLongestWait = 500ms;

// The servers of a machine share its one vote.
struct Vote {
  ClusterClock::Range offset;
  double weight;
};

// Returns the offset at which the votes, taken in this order, first weigh more than `needed`.
ClusterClock::Range bound(std::vector<Vote> votes, double needed, auto order) {
  constexpr double kRounding = 1e-9;
  ClusterClock::Range found;
  for (const auto end : {&ClusterClock::Range::least, &ClusterClock::Range::most}) {
    std::ranges::sort(votes, order, [end](const Vote& vote) { return vote.offset.*end; });
    auto vote = votes.begin();
    for (double weight = vote->weight; weight < needed + kRounding; weight += vote->weight) ++vote;
    found.*end = vote->offset.*end;
  }
  return found;
}

}  // namespace

void ClusterClock::connect(uint64_t incarnation, uint64_t machine) {
  const Reading unread{{Duration::min(), Duration::max()}, Time::min(), machine};
  ++readings_.try_emplace(incarnation, unread).first->second.connections;
}

void ClusterClock::disconnect(uint64_t incarnation) {
  // There is none if connect() ran out of memory.
  const auto reading = readings_.find(incarnation);
  if (reading != readings_.end() && --reading->second.connections == 0) readings_.erase(reading);
  count_readings();
}

void ClusterClock::note(uint64_t incarnation, Time asked, int64_t wall_ms) {
  // The bounds keep an absurd clock from overflowing the arithmetic. The upper one is in the year 2096.
  const Duration shown = std::clamp<int64_t>(wall_ms, 0, 4'000'000'000'000) * 1ms;
  // Either the question or the answer may have been late. Both clocks are also read in whole milliseconds.
  const Range range{shown - env_.now().time_since_epoch() - 1ms, shown - asked.time_since_epoch() + 1ms};
  // What was known moves no further than it must, so a slow exchange spoils no quicker one before it.
  Reading& reading = readings_.at(incarnation);
  reading.offset = {range.nearest_to(reading.offset.least), range.nearest_to(reading.offset.most)};
  reading.asked_at = std::max(reading.asked_at, asked);
  count_readings();
  if (known_since_ != Time::min()) settle();
}

void ClusterClock::count_readings() {
  Time newest = known_since_ = Time::min();
  for (const auto& [server, reading] : readings_) {
    known_since_ = std::max(known_since_, std::min(newest, reading.asked_at));
    newest = std::max(newest, reading.asked_at);
  }
}

void ClusterClock::forget_majority() {
  last_majority_.reset();
  settled_.reset();
}

void ClusterClock::expect(std::set<Group> groups) {
  // A majority of the first few that happened to answer was none.
  if (expected_.empty()) forget_majority();
  groups_ = std::move(groups);
  expected_.clear();
  for (const Group& group : groups_) expected_.insert(group.begin(), group.end());
  if (known_since_ != Time::min()) settle();
}

bool ClusterClock::has_heard(uint64_t incarnation) const {
  const auto reading = readings_.find(incarnation);
  return reading != readings_.end() && counts(reading->second);
}

bool ClusterClock::few_overrule_own_clock(size_t all_servers) const {
  const Duration own = own_offset();
  const size_t against = std::ranges::count_if(readings_, [&](const auto& each) {
    return counts(each.second) && std::chrono::abs(each.second.offset.nearest_to(own) - own) > kDissent;
  });
  return 2 * against < all_servers && std::chrono::abs(own_error()) > kDissent;
}

bool ClusterClock::has_heard_most_of(const Group& group) const {
  const auto is_heard = [this](uint64_t server) { return has_heard(server); };
  return 2 * std::ranges::count_if(group, is_heard) > std::ssize(group);
}

// A new request waits for a roll call, but one from before a stall goes on while the first answers come in.
// Those may all be from a wrong machine, so they can only add to the times that are possible.
void ClusterClock::settle() {
  take_median();
  if (std::ranges::any_of(groups_, [&](const Group& group) { return has_heard_most_of(group); })) {
    settled_ = offset_;
  } else if (settled_) {
    if (offset_.least > settled_->least + kAgreement) offset_.least = settled_->least;
    if (offset_.most < settled_->most - kAgreement) offset_.most = settled_->most;
  }
}

void ClusterClock::take_median() {
  const Duration own = own_offset();
  std::map<uint64_t, std::vector<Range>> machines;
  size_t unheard = expected_.size();
  bool has_voted = false;
  for (const auto& [server, reading] : readings_) {
    if (!counts(reading)) continue;
    // A server whose reading fits this machine's clock votes for that clock. So where the clocks are right, a
    // slow network makes the time no less exact.
    machines[reading.machine != 0 ? reading.machine : server].push_back(
        reading.offset.nearest_to(own) == own ? Range{own, own} : reading.offset);
    has_voted = has_voted || (reading.machine != 0 && reading.machine == env_.machine_id());
    unheard -= expected_.count(server);
    met_dissent_ = met_dissent_ || std::chrono::abs(reading.offset.nearest_to(own) - own) > kDissent;
  }
  std::vector<Vote> votes;
  for (const auto& [machine, offsets] : machines) {
    for (const Range offset : offsets) votes.push_back({offset, 1.0 / static_cast<double>(offsets.size())});
  }
  size_t heard = machines.size();
  size_t seats = heard + unheard;
  // This machine breaks a tie or stands in for a silent server, unless a server has voted with its clock.
  if (!has_voted && (seats % 2 == 0 || unheard > 0)) {
    votes.push_back({{own, own}, 1});
    ++heard;
    seats += 1 - (seats % 2);
  }

  // Most clocks are right, so the true time lies between one that most have reached and one that most have
  // not passed. If too few have been heard for that, any one machine may be the right one.
  const double needed = static_cast<double>(std::min(seats, (2 * heard) - 1)) / 2;
  const Range earlier = bound(votes, needed, std::greater());
  const Range later = bound(votes, needed, std::less());
  const bool agreed = later.least <= earlier.most + kAgreement;
  if (!agreed && last_majority_) {
    // A dispute that follows the loss of a server goes to the side that had the majority.
    const auto distance = [&](const Vote& vote) {
      const bool possible = vote.offset.least >= earlier.least && vote.offset.least <= later.least;
      return possible ? std::chrono::abs(vote.offset.least - *last_majority_) : Duration::max();
    };
    offset_ = std::ranges::min(votes, {}, distance).offset;
    return;
  }
  offset_ = {earlier.least, later.most};
  if (agreed && 2 * heard > seats) last_majority_ = offset_.least;
  if (agreed || unheard == 0) {
    awaits_until_.reset();
  } else if (!awaits_until_) {
    awaits_until_ = env_.now() + kLongestWait;
  }
}

}  // namespace tessera
