// How a get serves a transaction, and how it reads past the work of one or past its client's unknown write.
#include "client/read/get.h"
#include "client/transaction/transactions.h"

namespace tessera {

// A caller that reads the old value after an unknown write takes that write to have failed. Any later write
// of the key decides it, even one that changes nothing. Returns whether the get waits for that.
[[gnu::noinline]] bool Get::awaits_unknown_write() {
  if (TESSERA_MUTANT(get_overtakes_unknown)) return false;
  TESSERA_PROBE("get waited for an unknown write");
  job().delay = {TESSERA_UNAVAILABLE,
                 "this client's unknown write of the key could not be settled before the deadline"};
  detour<&Get::after_unknown_write>(
      engine().transactions().resolver().touch(key(), party().submitted + party().timeout));
  return true;
}

void Get::after_unknown_write(Cause cause) {
  if (cause.status != TESSERA_OK) return end(cause.status == TESSERA_UNAVAILABLE ? job().delay : cause);
  job().delay = kNoAnswer;
  resume();
}

// Returns false if the record is simply the answer to a user.
[[gnu::noinline]] bool Get::hands_over(const Record& record, const Buffer& bytes) {
  if (abandoned()) return false;
  if (is_for_transaction()) {
    Hoard* const hoard = extras_->sight->hoard;
    const Cause cause = hoard != nullptr ? hoard->add(record.size()) : Cause{};
    Sight seen = cause.status == TESSERA_OK ? sight_of(record, bytes) : Sight{};
    extras_->sight->found = std::move(seen.found);
    extras_->sight->version = seen.version;
    extras_->sight->is_claimed = candidate_.slot.claims() > 0;
    end_sight(cause, seen.stamp);
    return true;
  }
  // What an intent shows can change while its slot stays the same.
  if (extras_ && extras_->known_version && record.kept_version != Word{} && !record.ghost &&
      !is_pending(record))
    cluster().hints().note_shown(hash_, candidate_.slot.version(), record.kept_version);
  if (!is_pending(record) && type_in(record.extensions) != TESSERA_STRING) {
    answer_with(contents_of(record, guard_of(record)), version_of(shard().geometry(), candidate_, record),
                bytes);
    return true;
  }
  if (!is_pending(record) || (record.ghost && TESSERA_MUTANT(ghost_is_absent))) return false;
  // The gets that it now waits for may need that memory.
  if (extras_) release_memory();
  spawn(read_past_guard(sight_of(record, bytes)));
  return true;
}

Sight Get::sight_of(const Record& record, const Buffer& bytes) const {
  const Geometry& geometry = shard().geometry();
  const bool has_version = !record.ghost || marked_until_ms(record) != 0;
  return {{},
          Fetched{bytes, record},
          has_version ? version_of(geometry, candidate_, record) : tessera_version{},
          version_of(geometry, candidate_)};
}

void Get::end_sight(Cause cause, tessera_version stamp) {
  if (!abandoned()) {
    cluster().time().note_horizon(extras_->horizon.word());
    extras_->sight->stamp = stamp;
    extras_->sight->end(cause);
  }
  retire();
}

Task<> Get::read_past_guard(Sight seen) {
  job().delay = kOutrun;
  Reading reading;
  co_await engine().transactions().resolver().read_past(key(), std::move(seen),
                                                        {party().submitted + party().timeout}, reading);
  if (reading.cause.status != TESSERA_OK) co_return end(reading.cause);
  answer_with(reading.contents, reading.version, reading.owner);
}

Task<> Get::read_in_turn() {
  // The write may need that memory.
  release_memory();
  const std::optional<StepOutcome> found =
      co_await engine().transactions().resolver().read_in_turn(key(), party().submitted + party().timeout);
  found ? answer_with(found->contents, found->version, found->owner) : retry();
}

void Get::answer_with(const KeyContents& contents, tessera_version version, const Buffer& owner) {
  if (!contents.present) return end(kAbsent);
  const Cause cause = contents.type == TESSERA_STRING ? Cause{} : kNoString;
  answer({.status = cause.status,
          .value = {contents.value.data(), contents.value.size()},
          .version = version,
          .expires_at_ms = contents.expires_at_ms,
          .counter = contents.type,
          .message = cause.message},
         owner);
}

}  // namespace tessera
