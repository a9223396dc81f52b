#include "keeper/space/loan.h"

#include "base/check.h"

namespace tessera {

void cut_helper(Round& round, Link& link, LoanState state) {
  if (state.stage != LoanState::kTaken) return;
  TESSERA_PROBE("helper cut");
  // A server that has gone back gives its numbers out again.
  if (state.number != link.welcome().connection) round.cut(link, state.number);
}

Task<bool> Loan::offer(Segment segment, uint32_t column) {
  const View& view = owner_.view();
  const bool lost = !view.is_up(segment.columns[column].member);
  BlockOrder order{owner_.env().random(), segment.k, segment.stripes, column};
  for (const Column& each : segment.columns) {
    const bool is_read = lost ? view.is_up(each.member) : order.columns.size() == column;
    BlockOrder::Source& source = order.columns.emplace_back();
    if (!is_read || sources_.size() == segment.k) continue;
    source = {view.member(each.member)->address, view.member(each.member)->incarnation, each.extent};
    sources_.push_back(each.member);
  }
  const std::string stored = order.encode();
  if (stored.size() > BlockOrder::most_bytes(owner_.geometry())) co_return true;
  ticket_ = BlockOrder::ticket_of(stored);
  if (Link* link = owner_.if_up(target_.member)) link->write(owner_.reader().address(target_, 0), stored);
  co_return co_await swap({ticket_, LoanState::kOffered});
}

Task<bool> Loan::look() {
  Link* link = owner_.if_up(target_.member);
  if (link == nullptr) co_return false;
  Word found;
  Round round;
  round.read(*link, owner_.directory().extent_entry(target_.extent), mutable_bytes_of(found));
  co_return (co_await round) && note(found);
}

Task<bool> Loan::take_back() { return swap({}); }

Task<bool> Loan::swap(LoanState desired) {
  Link* link = owner_.if_up(target_.member);
  if (link == nullptr) co_return false;
  const Word before = state_.entry(owner_.shard());
  const Word after = desired.entry(owner_.shard());
  Word found;
  Round round;
  if (!TESSERA_MUTANT(take_back_without_cut)) cut_helper(round, *link, state_);
  round.cas(*link, owner_.directory().extent_entry(target_.extent), before, after, found);
  co_return (co_await round) && note(found == before || TESSERA_MUTANT(take_back_blindly) ? after : found);
}

// Returns false for a word that this loan cannot have led to.
bool Loan::note(Word found) {
  const LoanState state = LoanState::of(std::bit_cast<ExtentEntry>(found));
  const uint64_t number = state.stage == LoanState::kNotLent ? 0 : ticket_;
  if (found != state.entry(owner_.shard()) || (state.stage != LoanState::kTaken && state.number != number))
    return false;
  if (std::exchange(state_, state).stage != state.stage) since_ = owner_.env().now();
  return true;
}

// A helper knows a server only by its incarnation, which a snapshot brings back with the records that an
// extent once held. Those pass their checksums. This keeper holds no server that has gone back.
Task<bool> Loan::vouch_for_sources() {
  Round round;
  bool held = true;
  for (const uint32_t member : sources_) {
    Link* link = owner_.if_up(member);
    if (link != nullptr) round.ping(*link);
    held = held && link != nullptr;
  }
  co_return ((co_await round) && held) || TESSERA_MUTANT(trust_helpers_sources);
}

}  // namespace tessera
