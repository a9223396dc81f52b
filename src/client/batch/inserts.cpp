// How a batch's puts of new keys get their numbers. The steps are those of Write::insert(), and a put leaves
// as a Write wherever that would have more to find out.
#include "base/check.h"
#include "client/batch/put_batch.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {
namespace {

BucketBytes bodies(const VerbRun& run, uint32_t first) {
  return {run.body(first), run.body(first + 1), run.body(first + 2)};
}

}  // namespace

// ---- One put ----

// These buckets only choose the slot. Those that are read behind the claim show that the key is absent.
bool BatchedPut::plan_insert(const Party& at, const VerbRun& run) {
  if (is_remembered_ || has_slot_ || !all_blind(requests_) || at.doubts_absence(key_) ||
      at.cluster.settings().refills || Contention::is_wanted(*at.shard, hash_))
    return false;
  // The rare key that needs the overflow area is left to a Write.
  const auto body = [&](uint32_t bucket) { return run.body(verb_of_bucket(*at.route, bucket)); };
  Buckets buckets;
  buckets.assign(*at.route, hash_, {bucket_starts_[0], bucket_starts_[1], bucket_starts_[0]},
                 {body(0), body(1), body(0)});
  const std::optional<SlotAt> target = buckets.has_rival() ? std::nullopt : buckets.free_slot(hash_);
  if (!target || !target->slot.intact()) return false;

  LogWriter& log = at.shard->log();
  log.inserts().note_insert();
  plan(at, nullptr, {});
  // Room comes before the claim, so that a full log does not leave claims standing.
  if (!has_plain_plan() || !log.has_room(at.route, likely_frame_bytes(requests_, target->slot), ticket_) ||
      !log.take_insert_turn(ticket_))
    return false;
  release_latch(at);
  seen_ = *target;
  way_ = Way::kInsert;
  return true;
}

void BatchedPut::claim_empty_slot(const Party& at, Round& round) {
  number_.claim(round, *at.route, seen_, hash_.fingerprint());
}

void BatchedPut::ask_for_rivals(const Party& at, VerbRun& run) {
  const Route& to = *at.route;
  verb_ = run.verbs();
  for (const SlotIndex start : bucket_starts_) run.read(to.slot_address(start), kBucketBytes);
  for (const SlotIndex start : bucket_starts_)
    run.read(to.anchor_address(start), kBucketSlots * sizeof(Anchor));
}

bool BatchedPut::prepare_insert(const Party& at, const VerbRun& run) {
  // A request that has been told "not applied" must not be in the record.
  if (lost_a_request() || !(number_.granted() || TESSERA_MUTANT(batch_assumes_its_claim))) return false;
  Buckets buckets;
  buckets.assign(*at.route, hash_, bucket_starts_, bodies(run, verb_));
  BucketAnchors anchors;
  anchors.assign(bucket_starts_, bodies(run, verb_ + kKeyBuckets));
  return buckets.admit_insert(seen_.index, anchors) && has_room_to_log(at);
}

void BatchedPut::pass_on_insert(Write& write, const VerbRun& run) const {
  write.take_over_insert({run.slice(verb_), run.slice(verb_ + 1), run.slice(verb_ + 2)},
                         bodies(run, verb_ + kKeyBuckets));
}

// ---- The batch ----

void PutBatch::claim_empty_slots(PooledVector<Put> puts, std::shared_ptr<Link> link) {
  TESSERA_PROBE("batch claims empty slots");
  puts_ = std::move(puts);
  link_ = std::move(link);
  Round& round = new_round();
  for (const Put& put : puts_) put->claim_empty_slot(party(), round);
  // Of two inserts of one key, the later claim is followed by a READ that shows the earlier.
  slots_.begin(round, *link_);
  slots_.reserve(puts_.size() * 2 * kKeyBuckets);
  for (const Put& put : puts_) put->ask_for_rivals(party(), slots_);
  cluster().stats().round_trips += puts_.size() - 1;
  await_home<&PutBatch::after_insert_claims>();
}

void PutBatch::after_insert_claims() {
  const bool may = may_log();
  new_round();
  for_each_put([&](const Put& put) {
    if (may && put->prepare_insert(party(), slots_)) [[likely]] {
      TESSERA_PROBE("key inserted in a batch");
      log(*put, false);
      return true;
    }
    TESSERA_PROBE("claimed insert left its batch");
    put->pass_on_insert(hand_over(*put), slots_);
    return false;
  });
  slots_.release();
  if (!puts_.empty()) link_->announce_message();
  end_step();
  await_commits();
}

}  // namespace tessera
