// One connection's way to the store. It sees to it that no command waits much longer than the timeout.
#pragma once

#include <optional>

#include "gateway/execute/backend.h"
#include "gateway/execute/turn.h"

namespace tessera::gateway {

class Channel {
 public:
  // The longest wait when submit() finds no room.
  static constexpr Duration kRetryAfter = 1ms;

  Channel(Backend& backend, Shared& shared, uint64_t connection)
      : backend_(backend), shared_(shared), turn_(backend, shared, connection) {}

  // TESSERA_OK: the waiter gets a result. TESSERA_BUSY: see await_room(). Otherwise refusal() is the result.
  tessera_status submit(tessera_request& request, Waiter& waiter);
  // Sets off `wake` when it is time to try again. The timer must last until submit() ends otherwise.
  void await_room(Timer& wake);
  const tessera_result& refusal() const { return refusal_; }
  // To be told of each result that a waiter gets.
  void observe(const tessera_result& result, Time submitted_at);
  // To be told of each key of a write that has ended as unknown, before its client is.
  void observe_unknown(Bytes key) { backend_.settle(key, shared_.unsettled); }
  // To be told of a command that has been refused for lack of memory.
  void observe_shortage() { observe({.status = TESSERA_UNAVAILABLE}, env().now()); }

  // The same for a coroutine. The result's bytes last until the caller next waits.
  Task<tessera_result> ask(tessera_request request);

  // After a slow failure, every request is refused until the connection has caught up. With
  // a timeout each, the commands behind would outlast the client's own, and it would send them again.
  void shed();
  bool shedding() const { return shedding_; }
  void caught_up();

  // Waits until the connection's writes are on disk, for no longer than the gateway's timeout.
  Task<tessera_result> sync_writes(uint64_t loss_mark, uint32_t timeout_ms);

  int64_t time_ms() const { return backend_.time_ms(); }
  Turn& turn() { return turn_; }
  Env& env() const { return backend_.env(); }

 private:
  tessera_status refuse(tessera_status status, const char* message);

  Backend& backend_;
  Shared& shared_;
  Backend::Place place_;
  std::optional<Time> busy_since_;
  bool shedding_ = false;
  Turn turn_;
  std::string last_written_;
  tessera_result refusal_{};
};

}  // namespace tessera::gateway
