#include "client/write/number.h"

#include "base/check.h"

namespace tessera {

uint32_t holding_period(const Route& route) {
  const Link* link = route.home().peer->current();
  const uint64_t connection = link != nullptr && link->open() ? link->welcome().connection : 0;
  return static_cast<uint32_t>(low_bits(mix((connection << 24) + route.epoch), 30)) | 1;
}

void Number::claim(Round& round, const Route& route, SlotAt seen, uint32_t fingerprint) {
  TESSERA_CHECK(seen.slot.claims() < kMaxClaims, "claims would wrap");
  route_ = &route;
  link_ = route.home().peer->shared_link();
  is_claim_ = true;
  seen_ = seen.slot;
  before_ = route.stored(seen_.spoiled());  // An earlier answer must not pass for this one.
  base_ = seen;
  if (!TESSERA_MUTANT(seed_order))
    base_.slot = seen.slot.with_claims(seen.slot.claims() + 1).with_fingerprint(fingerprint);
  round.cas(*link_, route.slot_address(seen.index), route.stored(seen_), route.stored(base_.slot), before_);
}

void Number::take_held(const Route& route, SlotAt published) {
  route_ = &route;
  link_ = route.home().peer->shared_link();
  is_claim_ = false;
  base_ = {published.index, published.slot.with_claims(0)};
}

void Number::release() const {
  if (base_.slot.claims() > kRepairedClaims && !TESSERA_MUTANT(release_high_claims)) return;
  TESSERA_PROBE("claim released");
  // Once, and from exactly the word that the claim made: any other word may be somebody else's claim.
  link_->cas(route_->slot_address(base_.index), route_->stored(base_.slot), route_->stored(seen_));
  link_->flush();
}

}  // namespace tessera
