// One connection's way to the store. It sees to it that no command waits much longer than the timeout.
#pragma once

#include <optional>

#include "gateway/execute/backend.h"
#include "gateway/execute/courier.h"
#include "gateway/execute/ledger.h"

namespace tessera::gateway {

class Errand;

class Channel {
 public:
  // The longest wait when submit() finds no room.
  static constexpr Duration kRetryAfter = 1ms;

  Channel(Backend& backend, Shared& shared, Ledger& ledger)
      : backend_(backend), shared_(shared), ledger_(ledger) {}

  // TESSERA_OK: the waiter gets a result. TESSERA_BUSY: see await_room(). Otherwise refusal() is the result.
  // Only a get, a mark, a scan or a sync may come without a footprint.
  // With an errand of that waiter, the request goes to the thread that owns its key.
  // See Ledger::admit() for the flight.
  tessera_status submit(tessera_request& request, Waiter& waiter, const Footprint* footprint = nullptr,
                        Errand* errand = nullptr, Ledger::Flight* flight = nullptr);
  bool owns(Bytes key) const { return backend_.courier().owns(std::hash<Bytes>()(key)); }
  // The same for a request that its connection can do without. Returns whether the waiter gets a result.
  bool offer(tessera_request& request, Waiter& waiter, const Footprint& footprint, Ledger::Flight& flight);
  // Sets off `wake` when it is time to try again. The timer must last until submit() ends otherwise.
  void await_room(Timer& wake);
  const tessera_result& refusal() const { return refusal_; }
  // To be told of each result that a waiter gets.
  void observe(const tessera_result& result, Time submitted_at);
  // To be told of a command that has been refused for lack of memory.
  void observe_shortage() { observe({.status = TESSERA_UNAVAILABLE}, env().now()); }

  // The same for a coroutine. The result's bytes last until the caller next waits.
  Task<tessera_result> ask(tessera_request request, const Footprint* footprint = nullptr,
                           Ledger::Flight* flight = nullptr);
  // Whether a write was refused only for the sake of a later one, so that its command may go on to other
  // keys.
  static bool was_overtaken(const tessera_result& result);

  // After a slow failure, every request is refused until the connection has caught up. With
  // a timeout each, the commands behind would outlast the client's own, and it would send them again.
  void shed();
  // For a failure that its client is not told of.
  void shed_if_slow(Time submitted_at);
  Duration slow_failure() const;
  bool shedding() const { return shedding_ || has_been_overtaken_; }
  void caught_up();

  int64_t time_ms() const { return backend_.time_ms(); }
  // For a request that takes the place of one that has been admitted.
  Backend& backend() const { return backend_; }
  Env& env() const { return backend_.env(); }

 private:
  tessera_status refuse(tessera_status status, const char* message);

  Backend& backend_;
  Shared& shared_;
  Ledger& ledger_;
  Backend::Place place_;
  std::optional<Time> busy_since_;
  bool shedding_ = false;
  bool has_been_overtaken_ = false;  // No further command may begin, or its pipeline would have a gap.
  bool awaits_call_ = false;
  tessera_result refusal_{};
};

}  // namespace tessera::gateway
