// The right to log one record for a slot, under a version number that no other record has. This is the first
// of the three steps in commit.h.
#pragma once

#include "client/routing/route.h"

namespace tessera {

// A held number lapses with the epoch, and with the connection, which a copy of this process does not have.
// This names both, and is never 0. See Hint::held_epoch.
uint32_t holding_period(const Route& route);

// The route must outlast it.
class Number {
 public:
  // Sends a CAS that raises the slot's claims, beside the round's other verbs.
  void claim(Round& round, const Route& route, SlotAt seen, uint32_t fingerprint);
  // Whoever has published a version holds the number after it, and needs no claim.
  void take_held(const Route& route, SlotAt published);

  explicit operator bool() const { return link_ != nullptr; }
  bool is_claim() const { return link_ != nullptr && is_claim_; }
  // These two count only if the home showed the epoch behind the CAS.
  bool granted() const { return before_ == route_->stored(seen_); }
  SlotAt found() const { return {base_.index, route_->loaded(before_)}; }
  // The word that grants the number.
  SlotAt base() const { return base_; }
  // A number belongs to the connection that was granted it. Otherwise two copies of this process could use
  // it.
  bool lapsed() const { return link_->failed(); }

  // Takes a granted claim back, unless it is beyond kRepairedClaims. Allowed only if no byte of a record has
  // been sent under it.
  void release() const;
  void forget() { link_.reset(); }

 private:
  const Route* route_ = nullptr;
  std::shared_ptr<Link> link_;
  Slot seen_;
  SlotAt base_;
  Word before_;
  bool is_claim_ = false;
};

}  // namespace tessera
