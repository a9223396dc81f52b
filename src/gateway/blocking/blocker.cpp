#include "gateway/blocking/blocker.h"

#include "gateway/blocking/commands.h"
#include "gateway/blocking/lines.h"
#include "gateway/execute/solo.h"
#include "gateway/session.h"

namespace tessera::gateway {

Task<> Blocker::pop(const Command& command, Args args) {
  const Wish checked(command, args);
  return run(command, OwnedArgs(args));
}

void Blocker::give_up() {
  has_given_up_ = true;
  called_.notify();
}

Task<> Blocker::run(const Command& command, OwnedArgs args) {
  const Time began = backend_.env().now();
  const Wish wish(command, args.view());
  Charge charge(session_.memory);
  charge.set(2 * args.bytes());
  // The first key alone needs no transaction, and is the one that a busy queue uses.
  if (co_await attempt(command, wish.for_first_source())) co_return;
  if (wish.sources.size() > 1 && co_await attempt(command, args)) co_return;
  ++session_.shared.blocked;
  const bool has_replied = co_await wait(command, wish, began);
  --session_.shared.blocked;
  if (has_replied) co_return;
  std::string text;
  Reply(text, session_.protocol).null_array();
  session_.output.append(text);
}

// Returns whether it has replied.
Task<bool> Blocker::wait(const Command& command, const Wish& wish, Time began) {
  PopLines::Member member(backend_.pop_lines(), wish.sources, wish.type, called_);
  while (!has_given_up_) {
    if (const std::optional<size_t> source = member.call()) {
      wake_.soon();
      const bool has_replied =
          co_await attempt(command, *source == 0 ? wish.for_first_source() : OwnedArgs(wish.args));
      member.report(has_replied ? PopLines::Luck::kFoundOne : PopLines::Luck::kFoundNone);
      if (has_replied) co_return true;
    }
    const Duration left = wish.timeout ? began + *wish.timeout - backend_.env().now() : 1h;
    if (left <= 0ns || has_given_up_) break;
    is_waiting_ = true;
    co_await called_.wait_at_most(left);
    is_waiting_ = false;
  }
  co_return false;
}

// Returns false, and adds no reply, if it has found nothing. It holds its keys only while it is in the store.
Task<bool> Blocker::attempt(const Command& command, OwnedArgs args) {
  Batch batch;
  batch.reset(session_, Batch::Form::kWhole, {&command, args.view()});
  if (!session_.ledger.is_in_turn()) session_.ledger.begin_turn(batch.footprint());
  co_await Solo::run(batch, session_);
  session_.ledger.end_turn();
  const Bytes reply = batch.replies();
  if (reply == "*-1\r\n" || reply == "$-1\r\n" || reply == "_\r\n") co_return false;
  batch.retire(session_.output);
  co_return true;
}

}  // namespace tessera::gateway
