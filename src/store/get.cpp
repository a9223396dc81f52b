#include "store/get.h"

#include "store/write.h"

namespace tessera {
namespace {

constexpr Shard::Trust kLease = Shard::Trust::kLease;

class Get {
 public:
  Get(Shard& shard, Job& job) : shard_(shard), cluster_(shard.cluster()), job_(job) {}

  Task<Cause> run(Lead lead) {
    while (!job_.abandoned()) {
      route_ = lead.route ? lead.route : shard_.route();
      Step step = Step::kTrouble;
      if (std::exchange(lead.route, nullptr)) {
        step = co_await follow(lead.seen);
      } else if (route_) {
        step = co_await look_up();
      }
      if (step == Step::kDone) co_return Cause{};
      if (step == Step::kGiveUp) break;
      if (step == Step::kTrouble && !co_await ride_out(shard_, route_.get(), job_)) break;
    }
    co_return job_.delay;
  }

 private:
  enum class Step : uint8_t { kDone, kAgain, kOtherKey, kUnreadable, kTrouble, kGiveUp };

  Task<Step> look_up() {
    Hints& hints = cluster_.hints();
    Link& home = route_->home().peer->link();
    shard_.start_confirming(route_, job_.begin, kLease);
    const Hint* hint = hints.find(job_.hash);
    const bool remembered = hint != nullptr && hint->index < route_->layout.slots();
    Sighting seen = remembered ? hint->sighting() : Sighting{};
    Word word;
    Buckets buckets;
    Signs signs;
    Round round;
    read_ = {};
    // Not even the last few gets of a batch, which would otherwise copy the index little by little.
    guessing_ = !remembered && cluster_.peers().dialing().lockstep == Duration::zero();
    if (remembered) {
      round.read(home, route_->slot_address(seen.index), mutable_bytes_of(word));
      // Beside a batch the record waits for the second round, so that its server gets one message and not
      // two.
      if (!cluster_.batching() && hints.value(job_.hash, seen) == nullptr)
        read_.start(round, shard_, *route_, seen.slot);
    } else {
      buckets.read(round, home, *route_, job_.hash);
    }
    shard_.read_signs(round, home, signs);
    if (guessing_) start_guess(round);
    ++cluster_.stats().round_trips;
    if (!co_await round) read_ = {};
    if (!shard_.home_shows_epoch(*route_, signs)) co_return Step::kTrouble;
    seen.slot = route_->loaded(word);
    co_return co_await (remembered ? follow(seen) : search(buckets));
  }

  void start_guess(Round& round) {
    IndexCopy& copy = cluster_.index_copy();
    guess_ = copy.guess(shard_, *route_, job_.hash);
    if (guess_) read_.start(round, shard_, *route_, *guess_);
    copy.read_ahead(shard_, route_);
  }

  // Tries the one slot that probably holds the key.
  Task<Step> follow(Sighting seen) {
    const Step step = co_await examine(seen);
    if (step == Step::kUnreadable || step == Step::kOtherKey) cluster_.hints().forget(job_.hash);
    co_return step == Step::kUnreadable || step == Step::kOtherKey ? Step::kAgain : step;
  }

  Task<Step> search(const Buckets& buckets) {
    bool unreadable = false;
    for (size_t i = 0; i < buckets.size(); ++i) {
      if (!may_hold(buckets[i].slot, job_.hash)) continue;
      const Step step = co_await examine(buckets[i]);
      // That may be another key's record, so the rest are still worth a look.
      if (step != Step::kUnreadable && step != Step::kOtherKey) co_return step;
      unreadable = unreadable || step == Step::kUnreadable;
    }
    if (unreadable) co_return Step::kTrouble;
    if (!buckets.intact()) {
      shard_.call_keeper(*route_, Call::kScrub);
      job_.delay = buckets.damage();
      co_return Step::kTrouble;
    }
    if (!co_await shard_.confirm(route_, job_.begin, kLease)) co_return Step::kTrouble;
    for (Submission& request : job_.requests) request.end(kAbsent);
    co_return Step::kDone;
  }

  Task<Step> examine(Sighting seen) {
    if (!may_hold(seen.slot, job_.hash) || !seen.slot.intact()) co_return Step::kOtherKey;
    Fetched found;
    if (const Fetched* cached = cluster_.hints().value(job_.hash, seen)) {
      ++cluster_.stats().cache_hits;
      found = *cached;
    } else if (!read_.finish(shard_, seen, found)) {
      ++cluster_.stats().round_trips;
      const Fetch result = co_await fetch(shard_, route_, job_, seen, found);
      if (result != Fetch::kFound) co_return result == Fetch::kChanged ? Step::kAgain : Step::kUnreadable;
    }
    if (found.record.key != job_.key) co_return Step::kOtherKey;
    if (guessing_) cluster_.index_copy().note(shard_, *route_, seen, guess_);
    if (!co_await shard_.confirm(route_, job_.begin, kLease)) co_return Step::kTrouble;
    if (is_expired(found.record, cluster_.env()))
      co_return co_await reap(shard_, job_, job_.key) ? Step::kAgain : Step::kGiveUp;
    for (Submission& request : job_.requests) {
      request.answer = found.bytes;
      answer_get(cluster_.hints(), job_.hash, seen, found, request.result);
    }
    co_return Step::kDone;
  }

  Shard& shard_;
  Cluster& cluster_;
  Job& job_;
  std::shared_ptr<Route> route_;
  RecordRead read_;  // Of the remembered or guessed address.
  bool guessing_ = false;
  std::optional<Slot> guess_;
};

}  // namespace

Task<Cause> get(Shard& shard, Job& job, Lead lead) {
  Get get(shard, job);
  co_return co_await get.run(std::move(lead));
}

void answer_get(Hints& hints, KeyHash hash, Sighting seen, const Fetched& found, tessera_result& result) {
  hints.note(hash, seen, found.record.request_ids.empty());
  if (hints.keeps_values()) hints.keep_value(hash, found);
  if (found.record.ghost) {
    result.status = kAbsent.status;
    result.message = kAbsent.message;
    return;
  }
  result.value = {found.record.value.data(), found.record.value.size()};
  result.version = version_of(seen);
  result.expires_at_ms = found.record.expires_at_ms;
}

}  // namespace tessera
