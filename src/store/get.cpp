#include "base/check.h"
#include "store/read.h"
#include "store/write.h"

namespace tessera {
namespace {

enum class Look : uint8_t { kFound, kAbsent, kAgain, kTrouble };

// Finds the key's record as the home has it.
Task<Look> look(Shard& shard, const std::shared_ptr<Route>& route, Job& job, Sighting& seen,
                Fetched& fetched) {
  Cluster& cluster = shard.cluster();
  Hints& hints = cluster.hints();
  const Hint* hint = hints.find(job.hash);
  const bool hinted = hint != nullptr && hint->index < route->layout.slots();
  Link& home = route->home().peer->link();

  Buckets buckets;
  RecordRead guess;
  Word word;
  Signs signs;
  Round round;
  if (hinted) {
    seen = hint->sighting();
    round.read(home, route->slot_address(seen.index), mutable_bytes_of(word));
    // A batch reads its records in its second round, so that each server gets one message and not two.
    if (!cluster.batching() && hints.value(job.hash, seen) == nullptr)
      guess.start(round, shard, *route, seen.slot);
  } else {
    buckets.read(round, *route, job.hash);
  }
  shard.read_signs(round, home, signs);
  if (!cluster.batching()) shard.start_confirming(route, job.begin, Shard::Trust::kLease);
  ++cluster.stats().round_trips;
  const bool answered = co_await round;
  if (!shard.home_shows_epoch(*route, signs)) co_return Look::kTrouble;
  shard.start_confirming(route, job.begin, Shard::Trust::kLease);

  for (size_t i = 0; i < (hinted ? 1 : buckets.size()); ++i) {
    seen = hinted ? Sighting{seen.index, route->loaded(word)} : buckets[i];
    if (!may_hold(seen.slot, job.hash) || !seen.slot.intact()) continue;
    if (const Fetched* cached = hints.value(job.hash, seen)) {
      ++cluster.stats().cache_hits;
      fetched = *cached;
      co_return Look::kFound;
    }
    if (!answered || !guess.finish(shard, seen, fetched)) {
      RecordRead read;
      Round second;
      read.start(second, shard, *route, seen.slot);
      ++cluster.stats().round_trips;
      if (!co_await second || !read.finish(shard, seen, fetched)) {
        const Fetch result = co_await fetch(shard, route, job, seen, fetched);
        if (result != Fetch::kFound) co_return result == Fetch::kChanged ? Look::kAgain : Look::kTrouble;
      }
    }
    if (fetched.record.key != job.key) continue;
    hints.note(job.hash, seen, fetched.record.request_ids.empty());
    hints.keep_value(job.hash, fetched);
    co_return Look::kFound;
  }
  if (hinted) {
    hints.forget(job.hash);
    co_return Look::kAgain;
  }
  if (buckets.intact()) co_return Look::kAbsent;
  shard.call_keeper(*route, Call::kScrub);
  job.delay = kDamagedIndex;
  co_return Look::kTrouble;
}

}  // namespace

Task<Cause> get(Shard& shard, Job& job) {
  Sighting seen;
  Fetched fetched;
  while (!job.abandoned()) {
    const std::shared_ptr<Route> route = shard.route();
    Look result = route ? co_await look(shard, route, job, seen, fetched) : Look::kTrouble;
    if (result == Look::kAgain) continue;
    if (result != Look::kTrouble && !shard.confirmed(*route, job.begin, Shard::Trust::kLease) &&
        !co_await shard.confirm(route, job.begin, Shard::Trust::kLease)) {
      result = Look::kTrouble;
    }
    if (result == Look::kTrouble) {
      if (!co_await ride_out(shard, route.get(), job)) break;
      continue;
    }

    const Record& record = fetched.record;
    if (result == Look::kFound && record.expires_at_ms != 0 &&
        record.expired(shard.cluster().env().wall_ms())) {
      if (!co_await reap(shard, job, job.key)) break;
      continue;
    }
    if (result == Look::kAbsent || record.ghost) co_return Cause{TESSERA_ABSENT, "the key has no value"};
    for (Submission& request : job.requests) {
      request.answer = fetched.bytes;
      request.result.value = {record.value.data(), record.value.size()};
      request.result.version = version_of(seen);
      request.result.expires_at_ms = record.expires_at_ms;
    }
    co_return Cause{};
  }
  co_return job.delay;
}

}  // namespace tessera
