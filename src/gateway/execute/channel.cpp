#include "gateway/execute/channel.h"

#include "gateway/execute/errand.h"
#include "gateway/resp/reply.h"

namespace tessera::gateway {
namespace {

// With a long timeout, a request for a lost key fails well before it.
constexpr Duration kSlowFailure = 500ms;
// A write that waits for its round is called. This is for its timeout, and for a round that begins to yield.
constexpr Duration kUncalledRetryAfter = 20ms;

constexpr const char* kWrittenSince = "this connection has closed, and another has written the key since";

}  // namespace

tessera_status Channel::submit(tessera_request& request, Waiter& waiter, const Footprint* footprint,
                               Errand* errand, Ledger::Flight* flight) {
  const Duration waited = busy_since_ ? env().now() - *busy_since_ : 0ns;
  if (waited >= shared_.settings.timeout()) shed();
  if (shedding_) return refuse(TESSERA_UNAVAILABLE, "it waited behind a command that timed out");
  const uint32_t left_ms = shared_.settings.timeout_ms - static_cast<uint32_t>(waited / 1ms);
  const bool has_timeout = request.op == TESSERA_SYNC || request.timeout_ms != 0;
  request.timeout_ms = has_timeout ? std::min(request.timeout_ms, left_ms) : left_ms;
  using enum Ledger::Admission;
  const Ledger::Admission admission = footprint != nullptr
                                          ? ledger_.admit(*footprint, busy_since_.has_value(), flight)
                                          : ledger_.admit(request, busy_since_.has_value());
  if (admission == kGaveWay)
    return refuse(TESSERA_UNAVAILABLE, "while it waited for one of its keys, a later command wrote another");
  if (admission == kOvertaken) {
    busy_since_.reset();
    return refuse(TESSERA_UNAVAILABLE, kWrittenSince);
  }
  if (awaits_call_ != (admission == kAtCall)) place_.unlink();
  awaits_call_ = admission == kAtCall;
  tessera_status status = admission == kGranted ? TESSERA_OK : TESSERA_BUSY;
  if (status == TESSERA_OK && errand != nullptr) {
    shared_.handed_over.fetch_add(1, std::memory_order_relaxed);
    errand->send(request, backend_, shared_.writes);
  } else if (status == TESSERA_OK) {
    status = backend_.submit(request, waiter);
  }
  if (status == TESSERA_BUSY) {
    if (!busy_since_) busy_since_ = env().now();
    return status;
  }
  busy_since_.reset();
  place_.unlink();
  return status == TESSERA_OK ? status : refuse(status, backend_.client().last_error());
}

// It never goes before a request that is waiting for room.
bool Channel::offer(tessera_request& request, Waiter& waiter, const Footprint& footprint,
                    Ledger::Flight& flight) {
  request.timeout_ms = shared_.settings.timeout_ms;
  return !shedding_ && !busy_since_ && !backend_.has_line() &&
         ledger_.admit(footprint, false, &flight) == Ledger::Admission::kGranted &&
         backend_.submit(request, waiter) == TESSERA_OK;
}

// By the timer alone, it would always come after pipelines that refill the room that they have just made.
void Channel::await_room(Timer& wake) {
  place_.wake = &wake;
  place_.is_called = &ledger_.writer().owner().is_called;
  if (!place_.is_linked()) awaits_call_ ? backend_.courier().await_call(place_) : backend_.line_up(place_);
  if (!wake.armed()) wake.after(awaits_call_ ? kUncalledRetryAfter : kRetryAfter);
}

bool Channel::was_overtaken(const tessera_result& result) { return result.message == kWrittenSince; }

void Channel::observe(const tessera_result& result, Time submitted_at) {
  if (!failed(result.status)) return;
  if (result.status == TESSERA_UNKNOWN) ++shared_.unknown;
  if (is_temporary(result.status)) ++shared_.unavailable;
  has_been_overtaken_ |= was_overtaken(result);
  is_temporary(result.status) && !was_overtaken(result) ? shed() : shed_if_slow(submitted_at);
}

void Channel::shed_if_slow(Time submitted_at) {
  if (env().now() - submitted_at > slow_failure()) shed();
}

Duration Channel::slow_failure() const { return std::min(shared_.settings.timeout() / 2, kSlowFailure); }

Task<tessera_result> Channel::ask(tessera_request request, const Footprint* footprint,
                                  Ledger::Flight* flight) {
  const Time started = env().now();
  Asking asking;
  tessera_status status = TESSERA_OK;
  Timer wake(env(), [&asking] { asking.asker.resume(); });
  while ((status = submit(request, asking, footprint, nullptr, flight)) == TESSERA_BUSY) {
    await_room(wake);
    co_await asking;
  }
  if (status != TESSERA_OK) co_return refusal_;
  co_await asking;
  observe(asking.result, started);
  co_return asking.result;
}

void Channel::shed() {
  place_.unlink();  // A command that fails now may take its timer along.
  busy_since_.reset();
  shedding_ = true;
}

void Channel::caught_up() {
  shedding_ = has_been_overtaken_ = false;
  busy_since_.reset();
  place_.unlink();
}

tessera_status Channel::refuse(tessera_status status, const char* message) {
  place_.unlink();
  refusal_ = {.status = status, .message = message};
  observe(refusal_, env().now());
  return status;
}

}  // namespace tessera::gateway
