// How a plain put in a batch gets its number, and the proof of its key, in the round that finds its slot.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {
namespace {

// The holder publishes two rounds after it took the latch, so the first of these usually shows its put.
constexpr uint8_t kLooksAtALatch = 3;

}  // namespace

// Ahead of the READs of the slots and their deeds.
void Write::take_latch() {
  if (!cluster().batching() || first_.route || search_ || !all_blind(requests_) ||
      !route().layout.index().has_deeds() || !home().open())
    return;
  latch_.take(*this, route(), hash_, bucket_starts_[0],
              cluster().peers().sender().clock().unix_ms(begin().time));
}

void Write::see_under_latch(SlotAt seen, Deed deed) {
  const bool names_key = Deed::suits(seen.slot) && may_hold(seen.slot, hash_) && seen.slot.intact() &&
                         (deed == Deed(hash_.identity(), seen.slot.version()) || TESSERA_MUTANT(any_deed));
  if (names_key && (latch_.is_mine() || TESSERA_MUTANT(deed_without_latch)) && may_use_deed(seen)) {
    TESSERA_PROBE("deed used");
    seen_ = seen;
    first_ = {seen, shared_route()};
    plan(&kUnread, seen);
    if (plan_.kind != Plan::Kind::kNothing) {
      number_.take_held(route(), seen);
      return start_commit();
    }
  }
  if (names_key) cluster().hints().note(hash_, seen);
  if (!latch_.is_mine()) heed_latch(latch_.holder());
  latch_.release();
  see(seen);
}

// A number belongs to the connection that was granted it.
bool Write::may_use_deed(SlotAt seen) {
  return seen.slot.claims() == 0 && !abandoned() && shared_route() == shard().route(begin(), Use::kWrite) &&
         latch_.is_on(home()) && !shard().full() && !must_stand_back() &&
         shard().log().has_room(shared_route(), likely_frame_bytes(requests_, seen.slot), ticket_);
}

void Write::heed_latch(LatchWord holder) {
  if (holder.check != holder.right_check()) return;
  const int64_t now_ms = cluster().peers().sender().clock().unix_ms(cluster().env().now());
  if (holder.is_stale(now_ms, route().epoch))
    return shard().call_keeper(route(), Call::kFreeLatch, bucket_starts_[0]);
  if (holder.key_tag == hash_.tag() && holder.is_fresh(now_ms)) looks_left_ = kLooksAtALatch;
}

}  // namespace tessera
