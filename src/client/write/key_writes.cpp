#include "client/write/key_writes.h"

#include "base/check.h"
#include "client/engine/engine.h"

namespace tessera {

const Fetched KeyWrites::kUnread;

KeyWrites::KeyWrites(KeyWrites&& other) noexcept
    : hash_(other.hash_),
      key_(other.key_),
      data_(other.data_),  // NOLINT(performance-move-constructor-init): a table may still have the other.
      requests_(std::move(other.requests_)),
      queued_(std::move(other.queued_)),
      bucket_starts_(other.bucket_starts_),
      fate_was_hidden_(other.fate_was_hidden_),
      left_a_doubt_(other.left_a_doubt_),
      mark_(other.mark_),
      seen_(other.seen_),
      entry_(std::move(other.entry_)),
      number_(std::move(other.number_)),
      plan_(std::move(other.plan_)),
      note_(std::move(other.note_)),
      logged_(std::move(other.logged_)) {}

KeyWrites::~KeyWrites() {
  if (note_ && logged_) note_.leave(data_, key_, *logged_);
  for (List<Submission>* requests : {&requests_, &queued_})
    requests->clear_and_dispose(std::default_delete<Submission>());
}

// ---- Logging ----

bool KeyWrites::has_version_left() const {
  return number_.base().slot.granted_number() <=
         (plan_.kind == Plan::Kind::kTombstone ? kMaxVersion : kLastValueVersion);
}

Record KeyWrites::planned_record(const Route& route) const {
  const SlotAt base = number_.base();
  const bool tombstone = plan_.kind == Plan::Kind::kTombstone;
  return {.slot = base.index,
          .version = base.slot.granted_number(),
          .replaced = base.slot.version(),
          .key_tag = hash_.tag(),
          .epoch = in_record(route.epoch),
          .place = place_among(bucket_starts_, base.index),
          .tombstone = tombstone,
          .blind = plan_.blind && !tombstone && !plan_.ghost,
          .ghost = plan_.ghost,
          .expires_at_ms = plan_.expires_at_ms,
          .key = key_,
          .value = plan_.value,
          .request_ids = bytes_in(plan_.ids),
          .kept_version = {plan_.kept_version.slot, plan_.kept_version.number},
          .extensions = plan_.extensions ? plan_.extensions.bytes() : Bytes()};
}

void KeyWrites::log(const Party& at, Commit& commit, Round& round, const Record& record) {
  if (!note_) note_.make(at.engine.abandoned());
  (logged_ ? *logged_ : logged_.emplace()).add(*at.route, record);
  // A key that only this client writes is quicker with a held number. Two in a row may be chance.
  const bool leaves_deed =
      at.cluster.in_batch() && own_versions_after(at.cluster.hints(), number_.base()) < 3;
  commit.log({*at.shard, *at.route, round}, entry_, number_.base(), record, hash_, leaves_deed,
             take_draft(record));
}

// A record usually holds the last request's value, whose copy has room for a frame around it. Only one frame
// is ever made there, because a connection may still be sending it when the write tries again.
Buffer KeyWrites::take_draft(const Record& record) {
  Submission& last = requests_.back();
  const bool same = record.value.data() == last.value().data() && record.value.size() == last.value_size;
  return same && !record.tombstone && std::exchange(last.has_draft, false) ? last.data : Buffer();
}

uint32_t KeyWrites::own_versions_after(Hints& hints, SlotAt base) const {
  const Hint* hint = hints.find(hash_);
  return hint != nullptr && hint->slot.version() == base.slot.version() ? std::min(hint->own_versions + 1, 3)
                                                                        : 1;
}

// ---- Ending ----

// Whoever publishes a version holds the number after it, and can write again without a claim.
void KeyWrites::remember_published(const Party& at, SlotAt published) {
  Hints& hints = at.cluster.hints();
  // No number is held on an empty slot: an insert must claim, so that rivals can see it.
  if (!published.slot.full()) return hints.forget(hash_);
  const uint32_t own_versions = own_versions_after(hints, number_.base());
  Hint& hint = hints.note(hash_, published);
  hint.held_epoch = entry_.has_left_deed() && !TESSERA_MUTANT(deed_and_held) ? 0 : holding_period(*at.route);
  hint.own_versions = own_versions;
  if (hints.keeps_values()) hints.keep_frame(hash_, at.shard->codec(), entry_.frame());
}

void KeyWrites::foresee_overwritten(const Party& at) {
  const int64_t now_ms = at.cluster.peers().sender().clock().latest_unix_ms(at.job.begin.time);
  for (Submission& request : requests_) {
    // Readers may have seen the expiry in a logged record, and the estimate of the time has moved since.
    if (logged_ && request.result.status == TESSERA_OK && !TESSERA_MUTANT(ow_new_expiry)) continue;
    request.result = {.tag = request.result.tag, .expires_at_ms = expiry_of(request, now_ms), .message = ""};
  }
}

void KeyWrites::give_version(tessera_version version) {
  for (Submission& request : requests_) {
    if (request.wrote_last) request.result.version = version;
  }
}

void KeyWrites::end_requests(const Party& at, Cause cause) {
  Engine& engine = at.engine;
  if (logged_ && cause.status != TESSERA_OK && !TESSERA_MUTANT(forget_abandoned))
    engine.abandoned().add(key_, *logged_);
  note_.cancel();
  while (!requests_.empty()) engine.finish(requests_.front(), cause, may_be_applied());
  if (cause.status == TESSERA_OK) engine.settle_surplus();
}

Time KeyWrites::end_late_requests(const Party& at, Time now) {
  Time next = Time::max();
  for (List<Submission>* requests : {&requests_, &queued_}) {
    for (auto place = requests->begin(); place != requests->end();) {
      Submission& request = *place++;
      const bool in_doubt = requests == &requests_ && may_be_applied();
      const Time deadline = request.deadline + (in_doubt && request.awaits_fate ? kWaitForFate : 0s);
      if (deadline > now) {
        next = std::min(next, deadline);
        continue;
      }
      left_a_doubt_ = left_a_doubt_ || in_doubt;
      at.engine.finish(request, at.job.delay, in_doubt);
    }
  }
  return next;
}

}  // namespace tessera
