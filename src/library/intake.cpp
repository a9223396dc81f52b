#include "library/intake.h"

#include "client/request.h"

namespace tessera::library {

tessera_status Intake::accept(const tessera_request& request, Time now, Tickets& accepted,
                              LastError& error) noexcept {
  if (reaches_limit(request, in_flight_, most_) || reaches_limit(request, bytes_, most_bytes_))
    return error.set(kTooMuchInFlight);
  try {
    if (std::string misuse; !check_request(request, TESSERA_MAX_VALUE_BYTES, misuse))
      return error.set({TESSERA_INVALID, misuse.c_str()});
    auto ticket = std::make_unique<Ticket>(request);
    ticket->keep_request(request, now, request.timeout_ms != 0 ? request.timeout_ms * 1ms : timeout_);
    add(*ticket);
    accepted.push_back(*ticket.release());
    return TESSERA_OK;
  } catch (const std::bad_alloc&) {
    return error.set(kNoMemory);
  }
}

}  // namespace tessera::library
