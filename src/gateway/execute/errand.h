// A write of a contended key, which the one thread that owns the key carries out. Its client then runs all
// that have waited in one write, where each thread's would fight for the key. See journal/gateway-owners.md.
#pragma once

#include "gateway/execute/batch.h"
#include "gateway/execute/courier.h"

namespace tessera::gateway {

class Errand final : Courier::Letter {
 public:
  Errand(Batch& batch, gateway::Waiter& waiter) : batch_(batch), waiter_(waiter) {}

  // The request is the batch's, which Batch::may_travel(). The waiter gets a result, on this thread.
  void send(const tessera_request& request, Backend& backend, WriteTable& table);

 private:
  tessera_request request(Account& memory) override;
  void on_written(const tessera_result& result, Backend& writer) override;
  void on_end(const tessera_result& result) override;

  Batch& batch_;
  gateway::Waiter& waiter_;
  WriteTable* table_ = nullptr;
  tessera_request request_{};
};

}  // namespace tessera::gateway
