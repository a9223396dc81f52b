#include "remote/spare_links.h"

#include "base/check.h"

namespace tessera {
namespace {

// The longest that a slice should wait in queues, its own included, and so make others wait.
constexpr Duration kShortQueue = 2ms;
// Verbs are cut only at multiples of this, so no word is.
constexpr uint64_t kLeastSlice = 16 * kKiB;
constexpr uint64_t kLargestSlice = 2 * kMiB;
constexpr int kRestPerDelay = 4;
// A thread that is busy or lacks a processor finds every reply late, which says nothing of the links.
constexpr int kTimesOwnLag = 4;
// So that one pause of this process soon ceases to count.
constexpr Duration kLongestCounted = 100ms;
// However busy the links are, a segment takes no longer than this. Its size follows that of the servers.
constexpr uint64_t kLongestSegmentMs = 32'000;
constexpr uint64_t kSmallSegment = 16 * kMiB;
constexpr size_t kMostDistances = 1024;

// The least pace of a round that has a deadline. If it gave way until then, its rest would leave in one
// burst.
class Timetable {
 public:
  // A quarter of the time is left for the job's later rounds.
  Timetable(Time now, Time deadline, uint64_t bytes)
      : start_(now),
        length_(deadline > now && deadline != Time::max() && !TESSERA_MUTANT(burst_at_the_deadline)
                    ? (deadline - now) * 3 / 4
                    : 0ns),
        bytes_(static_cast<double>(bytes)) {}

  uint64_t bytes_due(Time now) const {
    return length_ > 0ns ? static_cast<uint64_t>(bytes_ * (now - start_) / length_) : 0;
  }
  Time time_of(uint64_t bytes) const {
    if (length_ == 0ns) return Time::max();
    return start_ +
           std::chrono::duration_cast<Duration>(length_ * (static_cast<double>(bytes) / (bytes_ + 1)));
  }

 private:
  Time start_;
  Duration length_;  // Zero if nothing is ever due.
  double bytes_;
};

}  // namespace

SpareLinks::SpareLinks(Env& env, const Geometry& geometry, std::function<Haste()> haste)
    : env_(env),
      haste_(std::move(haste)),
      cell_bytes_(geometry.cell_bytes),
      least_bytes_per_ms_(std::max(geometry.segment_bytes(), kSmallSegment) / kLongestSegmentMs),
      slice_bytes_(kLeastSlice) {}

uint64_t SpareLinks::part_bytes() const { return 64 * cell_bytes_ * (slice_bytes_ / kLeastSlice); }

void SpareLinks::start_over() { slice_bytes_ = kLeastSlice; }

// It never rises on one connection, or a queue that lasts would pass for distance.
Duration SpareLinks::distance_of(const Link& link) {
  if (!link.open() || link.quickest_reply() == RecentMinimum::kUnknown) return 0ns;
  if (distances_.size() > kMostDistances) distances_.clear();
  Distance& known = distances_[link.welcome().incarnation];
  if (known.connection != link.welcome().connection || link.quickest_reply() < known.round_trip)
    known = {link.welcome().connection, link.quickest_reply()};
  return known.round_trip;
}

Task<bool> SpareLinks::time_slice(Round& slice, uint64_t bytes, Duration distance) {
  const Time began = env_.now();
  const Time due = began + (distance * 3 / 2) + kShortQueue;
  const auto note_lag = [&] { own_lag_ += (std::min(env_.now() - due, kLongestCounted) - own_lag_) / 16; };
  Timer alarm(env_, note_lag);
  alarm.at(due);
  if (!co_await slice) co_return false;

  // If this thread has not looked since the slice was due, it may have been on time.
  if (alarm.armed() && env_.now() > due) note_lag();
  const Duration took = env_.now() - began;
  const Duration allowed = due - began + (kTimesOwnLag * own_lag_);
  if (took <= allowed || TESSERA_MUTANT(fill_the_links)) {
    if (2 * bytes > slice_bytes_) slice_bytes_ = std::min(slice_bytes_ + (slice_bytes_ / 8), kLargestSlice);
  } else if (!alarm.armed()) {
    give_way(took, allowed);
  }
  co_return true;
}

void SpareLinks::give_way(Duration took, Duration allowed) {
  if (slice_bytes_ < 2 * kLeastSlice) {
    const Duration at_least_rate(kLeastSlice * 1'000'000 / least_bytes_per_ms_);
    rests_until_ = env_.now() + std::min(kRestPerDelay * (took - allowed), at_least_rate - took);
  }
  const uint64_t fitting = slice_bytes_ * (allowed / 1us) / (std::min(took, 2 * allowed) / 1us);
  const uint64_t least = least_bytes_per_ms_ * (std::min(took, kLongestCounted) / 1ms);
  slice_bytes_ = std::clamp(std::max(fitting, least), kLeastSlice, kLargestSlice);
}

bool SpareRound::gives_way() const {
  return spare_->env_.now() < until_ && spare_->haste_() == SpareLinks::Haste::kNone;
}

Task<bool> SpareRound::carry() {
  const std::vector<Verb> verbs = std::exchange(verbs_, {});
  uint64_t done = 0;  // Of the first verb that is left.
  uint64_t total = 0;
  for (const Verb& verb : verbs) total += verb.size;
  const Timetable timetable(spare_ != nullptr ? spare_->env_.now() : until_, until_, total);
  uint64_t sent = 0;
  bool yields = false;
  for (std::span left(verbs); !left.empty();) {
    if (yields && spare_->haste_() == SpareLinks::Haste::kDisturbed &&
        !TESSERA_MUTANT(jobs_end_before_a_failover))
      co_return false;
    yields = spare_ != nullptr && gives_way();
    uint64_t limit = kGiB;
    if (yields) {
      Env& env = spare_->env_;
      if (const Time next = std::min(spare_->rests_until_, timetable.time_of(sent)); env.now() < next)
        co_await sleep_for(env, next - env.now());
      limit = (std::max(sent + spare_->slice_bytes_, timetable.bytes_due(env.now())) - sent) / kLeastSlice *
              kLeastSlice;
    }
    uint64_t bytes = 0;
    Duration distance{0};
    Round slice;
    while (!left.empty() && bytes < limit) {
      const Verb& verb = left.front();
      const uint64_t size = std::min(verb.size - done, round_up(limit - bytes, kLeastSlice));
      verb.into != nullptr ? slice.read(*verb.link, verb.offset + done, {verb.into + done, size})
                           : slice.write(*verb.link, verb.offset + done, {verb.from + done, size});
      if (yields) distance = std::max(distance, spare_->distance_of(*verb.link));
      bytes += size;
      done += size;
      if (done < verb.size) continue;
      left = left.subspan(1);
      done = 0;
    }
    sent += bytes;
    if (!yields ? !co_await slice : !co_await spare_->time_slice(slice, bytes, distance)) co_return false;
  }
  co_return true;
}

}  // namespace tessera
