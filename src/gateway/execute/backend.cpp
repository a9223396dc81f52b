#include "gateway/execute/backend.h"

namespace tessera::gateway {

Backend::Backend(net::Loop& loop, Client client)
    : loop_(loop),
      client_(std::move(client)),
      poll_(loop, [this] { poll(); }),
      watch_(loop.watch(client_.fd(), [this] { poll_.at_turn_end(); })) {}

tessera_status Backend::submit(tessera_request& request, Waiter& waiter) {
  request.size = sizeof request;
  request.tag = std::bit_cast<uint64_t>(&waiter);
  poll_.at_turn_end();
  return client_.submit(request);
}

void Backend::poll() {
  poll_time_ms_ = client_.time_ms();
  const Results results = client_.poll();
  poll_time_ms_.reset();
  if (!results.empty()) {
    for (const Place& place : line_) place.wake->soon();
  }
  for (const tessera_result& result : results) std::bit_cast<Waiter*>(result.tag)->on_result(result);
  if (poll_.armed()) return;  // A waiter has submitted more.
  if (const auto due = client_.poll_due()) poll_.after(*due);
}

}  // namespace tessera::gateway
