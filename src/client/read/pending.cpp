// How a get serves a transaction, and how a user's get reads past the work of one.
#include "client/read/get.h"
#include "client/transaction/transactions.h"

namespace tessera {

// Returns false if the record is simply the answer to a user.
[[gnu::noinline]] bool Get::hands_over(const Record& record, const Buffer& bytes) {
  if (abandoned()) return false;
  if (is_for_transaction()) {
    Hoard* const hoard = extras_->sight->hoard;
    const Cause cause = hoard != nullptr ? hoard->add(record.size()) : Cause{};
    Sight seen = cause.status == TESSERA_OK ? sight_of(record, bytes) : Sight{};
    extras_->sight->found = std::move(seen.found);
    extras_->sight->version = seen.version;
    end_sight(cause, seen.stamp);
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
  if (!reading.contents.present) co_return end(kAbsent);
  answer({.value = {reading.contents.value.data(), reading.contents.value.size()},
          .version = reading.version,
          .expires_at_ms = reading.contents.expires_at_ms,
          .message = ""},
         reading.owner);
}

}  // namespace tessera
