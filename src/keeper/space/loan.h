// An extent that a shard's keeper has lent, as that keeper sees it. See format/loan.h.
//
// If a call yields false or this is destroyed early, the extent may only be left to a sweep.
#pragma once

#include "format/loan.h"
#include "keeper/shard_owner.h"

namespace tessera {

// Adds what must come before a change of an entry in that state, on the same link.
void cut_helper(Round& round, Link& link, LoanState state);

class Loan {
 public:
  Loan(ShardOwner& owner, Column target) : owner_(owner), target_(target) {}

  // If no order can be written, it yields true and nothing is lent.
  Task<bool> offer(Segment segment, uint32_t column);
  // Finds out what a helper has done.
  Task<bool> look();
  // Ends the loan, unless a helper has changed its stage meanwhile.
  Task<bool> take_back();
  // Whether what the helper has read counts. Ask only once it is done.
  Task<bool> vouch_for_sources();

  LoanState::Stage stage() const { return static_cast<LoanState::Stage>(state_.stage); }
  Duration time_in_stage() const { return owner_.env().now() - since_; }

 private:
  Task<bool> swap(LoanState desired);
  bool note(Word found);

  ShardOwner& owner_;
  Column target_;
  std::vector<uint32_t> sources_;  // Members.
  uint64_t ticket_ = 0;
  LoanState state_;
  Time since_;
};

}  // namespace tessera
