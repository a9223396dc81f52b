#include "gateway/execute/solo.h"

#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kFirstKeysToWeigh = 8;

}  // namespace

Task<> Solo::run(Batch& batch, Session& session) {
  Signal finished(session.channel.env());
  std::optional<Solo> solo;
  // It goes on in the wake itself, or it would lose its place in the line for the client's room.
  Timer wake(session.channel.env(), [&] {
    if (solo->advance()) finished.notify();
  });
  if (!solo.emplace(batch, session, wake).advance()) co_await finished.wait();
}

bool Solo::advance() {
  const bool weighs = batch_.writes() && batch_.key_count() > 1;
  if (has_finished_ || in_flight_ || !weighings_.empty()) return has_finished_ && weighings_.empty();
  if (batch_.key_count() == 0) {
    finish({});
  } else if (weighs) {
    session_.ledger.take_place(batch_.footprint());
    weigh();
  } else {
    submit();
  }
  return has_finished_ && weighings_.empty();
}

Duration Solo::time_left() const {
  return session_.shared.settings.timeout() - (begun_at_ ? session_.channel.env().now() - *begun_at_ : 0ns);
}

// Returns whether the waiter will get a result.
bool Solo::send(tessera_request request, Waiter& waiter, const Footprint* footprint) {
  request.timeout_ms = std::max<int64_t>(time_left() / 1ms, 1);
  const tessera_status status = session_.channel.submit(request, waiter, footprint);
  if (status == TESSERA_BUSY) {
    session_.channel.await_room(wake_);
    return false;
  }
  begun_at_ = begun_at_.value_or(session_.channel.env().now());
  if (status != TESSERA_OK) finish(session_.channel.refusal());
  return status == TESSERA_OK;
}

void Solo::weigh() {
  size_t bytes = weighed_bytes_;
  for (const Footprint::Part& part : batch_.footprint().parts()) bytes += part.call.args.total_bytes();
  if (bytes > Batch::kMaxTransactionBytes) {
    // Only the store knows whether the id has been spent, and can bar it. The batch keeps the limit as it
    // runs.
    if (!batch_.footprint().request_id().empty()) return submit();
    return finish({.status = TESSERA_INVALID, .message = Batch::kTooLarge});
  }
  const size_t until = std::min(batch_.key_count(), 2 * asked_keys_ + kFirstKeysToWeigh);
  if (asked_keys_ == until) return submit();
  for (; asked_keys_ < until; ++asked_keys_) {
    const Bytes key = batch_.key(asked_keys_);
    if (!send(Request::get(key), weighings_.emplace_back(*this, key), nullptr)) return weighings_.pop_back();
    session_.ledger.note_asked(weighings_.back().key);
  }
}

void Solo::on_weighed(const Weighing& weighing, const tessera_result& result) {
  session_.ledger.note_answered(weighing.key);
  weighings_.erase(std::ranges::find(weighings_, &weighing, [](const Weighing& each) { return &each; }));
  weighed_bytes_ += result.value.size;
  if (is_temporary(result.status) && !has_finished_) {
    finish(result);
    session_.channel.observe(result, *begun_at_);
  }
  if (weighings_.empty()) wake_.soon();
}

void Solo::submit() { in_flight_ = send(batch_.request(), *this, &batch_.footprint()); }

void Solo::on_result(const tessera_result& result) {
  in_flight_ = false;
  // The values of other transactions have left no room for its own, and it cannot wait in the library.
  if (result.status == TESSERA_BUSY && batch_.key_count() > 1 && time_left() > 0ns)
    return wake_.after(Channel::kRetryAfter);
  finish(result);
  has_finished_ = !batch_.lacked_pages();
  if (!batch_.may_go_key_by_key()) session_.channel.observe(result, *begun_at_);
  wake_.soon();
}

void Solo::finish(const tessera_result& result) {
  has_finished_ = true;
  batch_.finish(result);
  session_.ledger.leave_place();
  if (batch_.lacked_memory()) session_.channel.observe_shortage();
}

}  // namespace tessera::gateway
