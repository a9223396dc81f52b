#include "client/batch/put_batch.h"

#include "base/check.h"
#include "client/batch/waiting_puts.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {

KeyWrites& PutBatch::add(const Submission& first) {
  return *puts_.emplace_back(std::make_unique<BatchedPut>(first, engine().count_begun()));
}

// ---- The slots, and the numbers ----

void PutBatch::start() {
  for (const Put& put : puts_) put->begin();
  if (!cluster().batching() || !awaits_check<&PutBatch::set_out>()) set_out();
}

void PutBatch::set_out() {
  const bool is_usual = shared_route() && cluster().batching() && home().open();
  if (is_usual) {
    shard().log().prepare();
    shard().priorities().refresh(route(), begin().time);
    link_ = route().home().peer->shared_link();
  }
  for_each_put([&](const Put& put) {
    if (is_usual && put->choose_way(party())) return true;
    hand_over(*put).take_over();
    return false;
  });
  if (!std::ranges::all_of(puts_, [](const Put& put) { return put->way() == BatchedPut::Way::kHeld; }))
    return look_up();

  // Nothing else needs a first round, so the slots are read beside the log step.
  const bool may = !puts_.empty() && may_log();
  new_round();
  for_each_put([&](const Put& put) {
    const bool logs = may && put->prepare(party());
    logs ? log(*put, true) : hand_over(*put).take_over();
    return logs;
  });
  end_step();
  await_commits();
}

void PutBatch::look_up() {
  Round& round = new_round();
  for (const Put& put : puts_) put->claim(party(), round);
  const int64_t now_ms = cluster().peers().sender().clock().unix_ms(begin().time);
  slots_.begin(round, *link_);
  slots_.reserve(puts_.size() * (1 + (2 * kKeyBuckets)));
  for (const Put& put : puts_) put->ask(party(), slots_, now_ms);
  cluster().stats().round_trips += puts_.size() - 1;
  await_home<&PutBatch::after_slots>();
}

void PutBatch::retry() {
  for_each_put([&](const Put& put) {
    put->note_latch(party(), *link_, slots_);
    hand_over(*put).take_over_trouble();
    return false;
  });
  engine().discard(*this);
}

// A number belongs to the connection that was granted it. A put that is late needs a Write, which races.
bool PutBatch::may_log() {
  return shared_route() == shard().route(begin(), Use::kWrite) && link_.get() == &home() &&
         !link_->failed() && !shard().full() &&
         cluster().peers().sender().heard_at() - begin().time <= Contention::kLate;
}

// The home has shown the slots, and the epoch behind them.
void PutBatch::after_slots() {
  const bool may = may_log();
  const int64_t now_ms = cluster().peers().sender().clock().unix_ms(cluster().env().now());
  PooledVector<Put> waiting;
  PooledVector<Put> inserts;
  new_round();
  for_each_put([&](Put& put) {
    put->note_latch(party(), *link_, slots_);
    put->see_slot(party(), slots_);
    if (may && put->prepare(party())) [[likely]] {
      log(*put, false);
      return true;
    }
    put->report_stale_latch(party(), slots_, now_ms);
    if (may && put->plan_insert(party(), slots_)) {
      inserts.push_back(std::move(put));
    } else if (may && put->has_rival(party(), slots_, now_ms)) {
      put->begin_to_wait();
      waiting.push_back(std::move(put));
    } else {
      put->pass_on_sight(party(), hand_over(*put), slots_);
    }
    return false;
  });
  slots_.release();
  if (!puts_.empty()) link_->announce_message();
  end_step();
  if (!waiting.empty())
    engine()
        .adopt_batch(std::make_unique<WaitingPuts>(shared_party(), std::move(waiting)))
        .wait(!puts_.empty());
  if (!inserts.empty())
    engine()
        .adopt_batch(std::make_unique<PutBatch>(shared_party()))
        .claim_empty_slots(std::move(inserts), link_);
  await_commits();
}

// ---- The commits ----

void PutBatch::log(BatchedPut& put, bool looks_first) {
  std::shared_ptr<Chunk> chunk = shard().log().chunk_for(put.frame_size());
  if (commits_.empty() || !commits_.back().is_in(*chunk))
    commits_.emplace_back().open(shard(), route(), std::move(chunk), looks_first);
  put.commit = static_cast<uint32_t>(commits_.size() - 1);
  put.log(party(), commits_.back(), *this);
}

void PutBatch::end_step() {
  for (Commit& commit : commits_) commit.end_step({shard(), route(), *this});
}

void PutBatch::await_commits() {
  if (puts_.empty()) return engine().discard(*this);
  cluster().stats().round_trips += puts_.size() - 1;
  await_unfenced<&PutBatch::step_commits>();
}

void PutBatch::step_commits() {
  const bool failed = round().failed();
  Round& round = new_round();
  for_each_put([&](const Put& put) {
    const std::optional<Publication> publication = put->step(party(), commits_[put->commit], round, failed);
    if (!publication) return true;
    if (publication->end == Publication::End::kPublished) [[likely]] {
      TESSERA_PROBE("batch published a put");
      put->end_as_published(party(), publication->seen);
      engine().retire(*put);
    } else {
      TESSERA_PROBE("logged put left its batch");
      hand_over(*put).take_over_record(*publication, put->has_read_slot());
    }
    return false;
  });
  end_step();
  await_commits();
}

}  // namespace tessera
