#include "client/policy/contention.h"

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

constexpr Duration kLeastPatience = 10ms;
constexpr Duration kLeastPatienceOfAPut = 2ms;
constexpr Duration kAskAfter = 20ms;
constexpr Duration kLongestPause = 80ms;
// The few that have waited this long look more often again.
constexpr Duration kOverdue = 300ms;
// A fault ages all writers alike, and must not make them equals.
constexpr Duration kClearlyOlder = 100ms;
// Enough for a client that polls 20 times a second to claim, log and publish.
constexpr Duration kMostPatience = 400ms;

}  // namespace

bool Contention::is_stale(SlotAt seen, bool plain_put) {
  const Time now = shard_.cluster().env().now();
  auto watched = std::ranges::find(watched_, seen.index, &Watched::index);
  if (watched == watched_.end()) watched = watched_.insert(watched_.end(), {seen.index, SlotVersion{}, now});
  if (watched->number != seen.slot.granted_number()) *watched = {seen.index, seen.slot.granted_number(), now};
  // Each claim over another doubles the wait, so that slow writers do not overtake each other for ever.
  // Those that piled up during a fault do not count: their writers were waiting for a server.
  if (std::exchange(after_fault_, false)) left_by_fault_ = seen.slot.granted_number();
  const SlotVersion number = seen.slot.granted_number();
  const uint64_t overtaken =
      std::min<uint64_t>(seen.slot.claims() - 1, number - std::min(number, left_by_fault_));
  const Duration round_trip = shard_.priorities().round_trip();
  const Duration patience = ((plain_put ? kLeastPatienceOfAPut : kLeastPatience) + (4 * round_trip)) *
                            (1 << std::min<uint64_t>(overtaken, 7));
  const bool follows = follows_another_ && number > left_by_fault_;
  return now - watched->since >=
         std::max(std::min(patience, kMostPatience + (8 * round_trip)),
                  follows ? kLeastPatience + (4 * *follows_another_) + (8 * round_trip) : 0ns);
}

// A connection that keeps breaking must not use up the slot's claims at once.
bool Contention::is_own(SlotAt seen) const {
  return left_ && left_->index == seen.index && left_->slot.granted_number() == seen.slot.granted_number() &&
         seen.slot.claims() < kMaxClaims / 4;
}

uint64_t Contention::ticket() const { return write_id_ | (uint64_t{shard_.view().epoch} << kIdBits); }

bool Contention::priority_is_stale() const {
  // Its holder may be the last to learn that the pause is over, or may have been cut as it withdrew.
  if ((priority().ticket ^ ticket()) >> kIdBits != 0) return true;
  // Its holder sits out the write that is under way, looks, and then makes its own.
  const Priorities& priorities = shard_.priorities();
  return shard_.cluster().env().now() - priorities.since(place()) >
         kLeastPatience + (8 * priority().round_trip_ms * 1ms) + (12 * priorities.round_trip());
}

bool Contention::must_stand_back(const Route& route) {
  const PriorityWord& priority = this->priority();
  if (priority.ticket == 0 || priority.ticket == ticket() || priority.key != key_) return false;
  if (!priority_is_stale()) return true;
  TESSERA_PROBE("stale priority cleared");
  shard_.priorities().swap(route, place(), priority, {});
  return false;
}

// Time that a fault took tells nothing of how many writers there are.
void Contention::note_fault(const Route* route) {
  // Whoever took the word next would be patient with a claim that is dead.
  if (route != nullptr && passed_on_) withdraw(*route);
  passed_on_ = false;
  losing_since_.reset();
  after_fault_ = true;
  follows_another_.reset();
}

void Contention::count_loss() {
  ++shard_.cluster().stats().write_conflicts;
  ++losses_;
  if (!losing_since_) losing_since_ = shard_.cluster().env().now();
}

bool Contention::has_long_been_losing() const {
  return losses_ > 0 && shard_.cluster().env().now() - begin_ > kOverdue;
}

bool Contention::is_late() const { return shard_.cluster().env().now() - begin_ > kLate; }

// The more writers there are, the longer each has waited. So together they look at a steady rate, and do
// not swamp the home that the winner needs.
Duration Contention::back_off() {
  count_loss();
  const Duration age = shard_.cluster().env().now() - losing_since_.value_or(begin_);
  Duration most = std::clamp<Duration>(age / 2, 300us, kLongestPause);
  if (age > kOverdue) most /= 4;
  return (most / 2) + Duration(shard_.cluster().random().below(static_cast<uint64_t>(most.count() / 2)));
}

void Contention::start_look(Round& round, const Route& route, Duration patience, bool plain_put) {
  const Time now = shard_.cluster().env().now();
  shown_.resize(plain_put ? 0 : kPriorityWords);
  plain_put ? shard_.priorities().refresh(route, now)
            : shard_.priorities().read(round, route.home().peer->link(), shown_);
  look_due_at_ = now + patience;
}

void Contention::end_look() {
  if (!shown_.empty()) shard_.priorities().note(shown_);
  // One that rode on an earlier message tells nothing.
  if (const Duration took = shard_.cluster().env().now() - look_due_at_; took > 0ns)
    shard_.priorities().note_round_trip(took);
}

bool Contention::press(const Route& route) {
  Env& env = shard_.cluster().env();
  const PriorityWord& priority = this->priority();
  had_priority_ = had_priority_ || has_priority();
  // One that only loses races makes no look, and would never learn that its word has been cleared.
  if (has_priority()) shard_.priorities().refresh(route, env.now());
  if (losses_ == 0 || has_priority()) return false;
  const Duration age = env.now() - begin_;
  if (age < kAskAfter) return false;
  if (!asked_) {
    const int64_t since_ms = shard_.cluster().peers().sender().cluster_ms(begin_);
    asked_ = {.key = key_, .since_ms = static_cast<uint32_t>(since_ms), .ticket = ticket()};
  }
  // Taking it from a writer of about the same age would only waste that one's turn.
  const bool much_older =
      static_cast<int32_t>(priority.since_ms - asked_->since_ms) * 1ms > std::min(age / 4, kClearlyOlder);
  const bool passed_on = priority.ticket != 0 && priority.since_ms == 0;
  if (priority.ticket != 0 && !much_older && !passed_on && !priority_is_stale()) return false;
  TESSERA_PROBE("priority asked for");
  const bool follows = passed_on && priority.key == key_ && !priority_is_stale();
  follows_another_ = follows ? std::optional<Duration>(priority.round_trip_ms * 1ms) : std::nullopt;
  const Duration round_trip =
      std::max(shard_.priorities().round_trip(), route.home().peer->link().round_trip(env.now()));
  // It is 0 until the word has been sent. An earlier request may yet show in the word, and could not be
  // withdrawn once this one differs from it.
  const Duration stated = asked_->round_trip_ms * 1ms;
  const bool too_short = std::exchange(had_priority_, false) || round_trip >= 4 * stated;
  if (stated > 0ns && (too_short || place() != asked_at_)) withdraw(route);
  asked_at_ = place();
  asked_->ticket = ticket();
  if (too_short) {
    asked_->round_trip_ms =
        static_cast<uint32_t>(std::min<int64_t>((std::max(round_trip, 2 * stated) / 1ms) + 1, 250));
  }
  shard_.priorities().swap(route, asked_at_, priority, *asked_);
  return true;
}

PriorityWord Contention::passed_on_word() const {
  PriorityWord word = asked_.value_or(PriorityWord{});
  word.since_ms = 0;
  return word;
}

// The next in line is then chosen while this write is made. Otherwise every second turn would go to whoever
// looked first.
void Contention::pass_on(const Route& route) {
  if (!asked_ || !has_priority()) return;
  passed_on_ = true;
  shard_.priorities().swap(route, asked_at_, *asked_, passed_on_word());
}

void Contention::withdraw(const Route& route) {
  if (!asked_) return;
  shard_.priorities().swap(route, asked_at_, *asked_, {});
  if (passed_on_) shard_.priorities().swap(route, asked_at_, passed_on_word(), {});
}

}  // namespace tessera
