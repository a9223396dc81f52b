// One connection's commands on single keys that are in flight side by side. Their replies leave in order.
// An `Order` decides which of them may overlap, and when an answer is final.
#pragma once

#include <deque>
#include <memory>

#include "gateway/execute/backend.h"
#include "gateway/execute/batch.h"

namespace tessera::gateway {

class Window;

// One command on one key.
struct Operation final : Waiter {
  Window* window = nullptr;
  OwnedArgs args;
  Batch batch;
  uint64_t arrival = 0;  // Counts the connection's reads from its socket.
  Time submitted_at;
  bool done = false;
  bool fetches = false;
  size_t reply_bytes = 0;

  // For ReadOrder.
  uint64_t asked_at = 0;      // When it last went to the store, on that order's clock.
  uint64_t answered_at = 0;   // When it first got the answer that it has.
  tessera_version version{};  // Of that answer, if it has one.

  // For KeyOrder.
  uint64_t key_hash = 0;
  Operation* follower = nullptr;  // The next read that shares this one's answer.

  void on_result(const tessera_result& result) override;
};

using Operations = std::deque<std::unique_ptr<Operation>>;

class Order {
 public:
  struct Admission {
    bool may_start = true;
    Operation* leader = nullptr;  // A read whose answer the operation shares, in place of a request.
  };

  virtual ~Order() = default;

  // Asked before an operation joins the queue. It may adjust the request.
  virtual Admission admit(Operation& operation, tessera_request& request, const Operations& queue) = 0;
  virtual void on_sent(Operation& operation) = 0;
  // Returns false if the result only confirms the answer that the operation has.
  virtual bool on_result(Operation& operation, const tessera_result& result) = 0;
  // Whether the answer of the first operation in the queue is final.
  virtual bool settle(const Operation& /*operation*/) { return true; }
  // Called when nothing is in flight. If the queue is not empty, its first answer is not final.
  virtual void on_idle(const Operations& /*queue*/, Window& /*window*/) {}
};

// Redis's order, for a window that holds only reads.
std::unique_ptr<Order> make_read_order();
// The `unordered` setting: only commands on one key keep their order.
std::unique_ptr<Order> make_key_order();

class Window {
 public:
  // `wake` is armed when there is something to retire.
  Window(Session& session, Timer& wake, std::unique_ptr<Order> order);

  // Starts a command whose first argument is its only key. Returns false if it has to wait for the next wake.
  bool start(const Command& command, Args args);
  // Moves the replies that are due to `out`. Call it first after each wake.
  void retire(Output& out);
  // Asks whether a read's key has changed. Returns false if that has to wait for the next on_idle().
  bool read_again(Operation& operation);

  // The connection has received more bytes.
  void note_arrival() { ++arrival_; }
  // Whether more replies are coming for commands that arrived with the last one that was retired.
  bool in_mid_batch() const { return !queue_.empty() && queue_.front()->arrival == retired_arrival_; }

  bool empty() const { return queue_.empty(); }
  // Of the commands. Each batch has a charge for its replies.
  size_t held_bytes() const { return command_bytes_; }

 private:
  friend struct Operation;

  bool has_room() const;
  void note_running(Operation& operation);
  void finish(Operation& operation, const tessera_result& result);

  Session& session_;
  Timer& wake_;
  std::unique_ptr<Order> order_;
  Operations queue_;
  size_t running_ = 0;
  size_t fetching_ = 0;
  size_t command_bytes_ = 0;
  size_t reply_bytes_ = 0;
  size_t expected_value_bytes_ = TESSERA_MAX_VALUE_BYTES;
  uint64_t arrival_ = 0;
  uint64_t retired_arrival_ = 0;
  Time woken_at_;
};

}  // namespace tessera::gateway
