#include "library/ticket.h"

#include "client/request.h"

namespace tessera::library {
namespace {

// Copies the byte runs that `for_each_run` visits into one buffer, and points them at their copies.
template <class ForEachRun>
Buffer gather(ForEachRun for_each_run) {
  size_t size = 0;
  for_each_run([&](const tessera_bytes& run) { size += run.size; });
  Buffer copies(size);
  char* end = copies.data();
  for_each_run([&](tessera_bytes& run) { run.data = std::exchange(end, append(end, {run.data, run.size})); });
  return copies;
}

}  // namespace

void Ticket::keep_request(const tessera_request& request, Time now, Duration timeout) {
  parcel_ = std::make_unique<Parcel>(request, now, now + timeout);
  Parcel& parcel = *parcel_;
  if (request.op == TESSERA_TRANSACTION) {
    parcel.steps.assign(request.steps, request.steps + request.step_count);
    parcel.request.steps = parcel.steps.data();
  }
  parcel.bytes = gather([&](auto visit) {
    const auto visit_runs = [&](tessera_request& each) {
      if (!carries_value(each.op)) each.value = {};
      for (tessera_bytes* run : {&each.key, &each.value, &each.request_id}) visit(*run);
    };
    visit_runs(parcel.request);
    for (tessera_request& step : parcel.steps) visit_runs(step);
  });
  request_bytes_ = static_cast<uint32_t>(std::min<size_t>(parcel.bytes.size(), UINT32_MAX));
}

const tessera_request& Ticket::request(Time now) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(parcel_->deadline - now);
  parcel_->request.timeout_ms = static_cast<uint32_t>(std::clamp<int64_t>(left.count(), 1, UINT32_MAX));
  return parcel_->request;
}

void Ticket::keep_result(const tessera_result& result) noexcept {
  try {
    auto parcel = std::make_unique<Parcel>();
    parcel->result = result;
    parcel->entries.assign(result.entries, result.entries + result.entry_count);
    parcel->result.entries = parcel->entries.data();
    tessera_bytes message{result.message, std::strlen(result.message) + 1};
    parcel->bytes = gather([&](auto visit) {
      visit(message);
      visit(parcel->result.value);
      for (tessera_entry& entry : parcel->entries) {
        visit(entry.key);
        visit(entry.value);
      }
    });
    parcel->result.message = message.data;
    parcel_ = std::move(parcel);
  } catch (const std::bad_alloc&) {
    lose(kNoMemory);
  }
}

void Ticket::fail(Cause cause) noexcept {
  parcel_.reset();
  cause_ = cause;
}

tessera_result Ticket::result() const {
  tessera_result result =
      parcel_ ? parcel_->result : tessera_result{.status = cause_.status, .message = cause_.message};
  result.tag = tag_;
  return result;
}

size_t Tickets::lend(std::span<tessera_result> results, Tickets& lent) {
  size_t count = 0;
  for (; count < results.size() && !empty(); ++count) {
    results[count] = front().result();
    lent.move_here(front());
  }
  return count;
}

}  // namespace tessera::library
