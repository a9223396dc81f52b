// Accepts requests that the store cannot be given at once, because it is not open or another thread runs it.
#pragma once

#include "client/settings.h"
#include "library/client.h"
#include "library/ticket.h"

namespace tessera::library {

// Applies the store's limits on what is in flight.
class Intake {
 public:
  explicit Intake(const ClientSettings& settings)
      : timeout_(settings.timeout),
        most_(settings.max_in_flight),
        most_bytes_(settings.max_in_flight_bytes) {}

  // Checks the request, and appends a ticket with a copy of it to `accepted`.
  tessera_status accept(const tessera_request& request, Time now, Tickets& accepted,
                        LastError& error) noexcept;

  // Every ticket counts from its making until the caller has its result.
  void add(const Ticket& ticket) {
    add(ticket.calls_back());
    bytes_ += ticket.request_bytes();
  }
  void remove(const Ticket& ticket) {
    remove(ticket.calls_back());
    bytes_ -= ticket.request_bytes();
  }
  // The same for a request that went straight to the store, which counts its bytes.
  void add(bool calls_back) {
    ++in_flight_;
    updates_ += calls_back ? 1 : 0;
  }
  void remove(bool calls_back) {
    --in_flight_;
    updates_ -= calls_back ? 1 : 0;
  }
  size_t in_flight() const { return in_flight_; }
  bool has_updates() const { return updates_ > 0; }

 private:
  Duration timeout_;
  uint64_t most_;
  uint64_t most_bytes_;
  uint64_t in_flight_ = 0;
  uint64_t updates_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tessera::library
