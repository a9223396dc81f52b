// One connection's commands on keys that are in flight side by side. Their replies leave in order.
// An `Order` decides which of them may overlap, and when an answer is final.
#pragma once

#include <deque>
#include <memory>

#include "gateway/execute/backend.h"
#include "gateway/execute/batch.h"
#include "gateway/execute/errand.h"
#include "gateway/execute/joined_reply.h"
#include "gateway/execute/ledger.h"
#include "gateway/execute/solo.h"

namespace tessera::gateway {

class Window;

// One command on one of its keys. Its small fields lie together, and what only writes use comes last.
struct Operation final : Waiter {
  Window* window = nullptr;
  const Command* command = nullptr;
  Operation* follower = nullptr;  // The next read that shares this one's answer.
  uint64_t arrival = 0;           // Counts the connection's reads from its socket.
  Time submitted_at;
  size_t reply_bytes = 0;
  bool last = false;   // Of its command.
  bool whole = false;  // Its command has no other key.
  bool is_errand = false;
  bool done = false;
  bool put_off = false;  // A read whose answer had no room. It is asked again when its turn has come.
  bool fetches = false;

  // For RedisOrder.
  bool repeats_key = false;   // The command before it reads only the same key.
  uint64_t asked_at = 0;      // When it last went to the store, on that order's clock.
  uint64_t answered_at = 0;   // When it first got the answer that it has.
  tessera_version version{};  // Of that answer, if it has one.

  // For KeyOrder.
  uint64_t key_hash = 0;

  OwnedArgs args;
  Batch batch;
  Ledger::Flight flight;
  Errand errand{batch, *this};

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

  // Whether a command may begin while the queue, which is not empty, is in flight.
  virtual bool may_overlap(const Command& /*command*/, Args /*args*/, const Operations& /*queue*/) const {
    return true;
  }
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

// Commands take effect in their order, as in Redis.
std::unique_ptr<Order> make_redis_order();
// The `unordered` setting: only commands on one key keep their order.
std::unique_ptr<Order> make_key_order();

class Window {
 public:
  // `wake` is armed when there is something to retire.
  Window(Session& session, Timer& wake);

  // The error reply if the command must take effect at one instant and cannot, or else null.
  const char* refusal(const Command& command, Args args) const;
  // Whether the command is tried on all its keys at one instant, and not key by key.
  bool is_whole(const Command& command, Args args) const;

  // Starts a command on keys. If it returns false, call it again after the next wake.
  bool start(const Command& command, Args args);
  // Whether start() has begun a command and has not taken it yet. It must then be given that command again.
  bool in_mid_command() const { return next_arg_ > 0 || whole_; }
  // Moves the replies that are due to `out`. Call it first after each wake.
  void retire(Output& out);
  // Asks whether a read's key has changed. Returns false if that has to wait for the next wake.
  bool read_again(Operation& operation);

  // The connection has received more bytes.
  void note_arrival() { ++arrival_; }
  // Whether more replies are coming for commands that arrived with the last one that was retired.
  bool in_mid_batch() const { return !queue_.empty() && queue_.front()->arrival == retired_arrival_; }

  bool empty() const { return queue_.empty(); }
  size_t unanswered_writes() const {
    return writes_ + (whole_ && next_arg_ == 0 && whole_->batch.is_guarded() ? 1 : 0);
  }
  // Of the commands. Each batch has a charge for its replies.
  size_t held_bytes() const {
    if (!whole_) return command_bytes_;
    const size_t written_keys = whole_->batch.writes() ? whole_->batch.key_count() : 0;
    return command_bytes_ + whole_->args.bytes() + (written_keys * kBytesOfAWrittenKey);
  }
  // What a write that runs whole takes for each key, here and in the library, as measured with 128 keys.
  static constexpr size_t kBytesOfAWrittenKey = 5 * kKiB;

 private:
  friend struct Operation;

  // A command on all its keys. It runs alone.
  struct Whole {
    Whole(Call call, Session& session, Timer& wake) : args(call.args), solo(batch, session, wake) {
      batch.reset(session, Batch::Form::kWhole, {call.command, args.view()});
    }

    const OwnedArgs args;
    Batch batch;
    Solo solo;
  };

  bool start_whole(const Command& command, Args args);
  bool start_key_by_key(const Command& command, Args args);
  bool has_room() const;
  bool start_key(const Command& command, Args args, bool last);
  bool choose_thread(Operation& operation, const tessera_request& request) const;
  void note_running(Operation& operation);
  void finish(Operation& operation, const tessera_result& result, size_t room = kMaxReplyBytes);
  void fetch_pages(Operation& operation);
  bool may_put_off(const Operation& operation) const;
  size_t room_for_answer(const Operation& operation) const;
  void put_off(Operation& operation);

  Session& session_;
  Timer& wake_;
  std::unique_ptr<Order> order_;
  Operations queue_;
  size_t next_arg_ = 0;  // Of a command that is partly started.
  std::unique_ptr<Whole> whole_;
  JoinedReply joined_;
  size_t writes_ = 0;  // Guarded commands, however many keys each has.
  size_t running_ = 0;
  size_t fetching_ = 0;
  size_t put_off_ = 0;
  size_t command_bytes_ = 0;
  size_t reply_bytes_ = 0;
  size_t expected_value_bytes_ = TESSERA_MAX_VALUE_BYTES;
  uint64_t arrival_ = 0;
  uint64_t retired_arrival_ = 0;
  Time woken_at_;
};

}  // namespace tessera::gateway
