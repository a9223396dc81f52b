// One connection's commands on keys, while they are in flight. They take effect in their order, and overlap
// where that cannot show: writes to one key, and reads, which are confirmed afterwards. With the `unordered`
// setting only those on one key keep their order. The replies always leave in order.
#pragma once

#include <array>
#include <deque>

#include "gateway/buffer.h"
#include "gateway/session.h"

namespace tessera::gateway {

class Pipeline {
 public:
  // `wake` is armed when there is something to retire.
  Pipeline(Session& session, Timer& wake);
  ~Pipeline();

  // Starts a command that has `read` or `write`. If it returns false, call it again with the same command
  // after the next wake.
  bool start(const Command& command, Args args);
  // Moves the replies that are due to `out`. Call it first after each wake.
  void retire(Buffer& out);

  // The connection has received more bytes.
  void note_arrival() { ++arrival_; }
  // Whether more replies are coming for commands that arrived with the last one that was retired.
  bool in_mid_batch() const;

  bool empty() const { return queue_.empty(); }
  size_t held_bytes() const { return held_bytes_ + joined_.elements.size(); }

 private:
  struct Operation;

  // The reply to a command on several keys, so far.
  struct Joined {
    std::string elements;
    size_t keys = 0;
    int64_t present = 0;
    bool changed = false;
    std::string error;
  };

  bool start_key(const Command& command, Args args, bool last);
  bool has_room() const;
  bool may_overlap(const Command& command, Args args) const;
  bool settle(Operation& operation);
  void read_again();
  Operation* running_on(uint64_t key_hash) const;
  void note_running(Operation& operation);
  void finish(Operation& operation, const tessera_result& result);
  void join(const Operation& operation, Buffer& out);
  uint16_t& running_near(uint64_t key_hash) { return running_by_hash_[key_hash % running_by_hash_.size()]; }

  Session& session_;
  Timer& wake_;
  std::deque<std::unique_ptr<Operation>> queue_;
  std::array<uint16_t, 1024> running_by_hash_{};  // Saves most searches of the queue.
  size_t running_ = 0;
  size_t fetching_ = 0;
  size_t held_bytes_ = 0;
  size_t expected_value_bytes_;
  size_t next_arg_ = 0;  // Of a command that is partly started.
  uint64_t arrival_ = 0;
  uint64_t retired_arrival_ = 0;
  Joined joined_;
  Time woken_at_;

  std::optional<std::string> written_key_;  // Of the last command, if it writes one key.
  bool reading_ = false;                    // The last command is a read.
  uint64_t clock_ = 0;                      // Counts answers.
  uint64_t settled_at_ = 0;                 // By when every command that is settled had its answer.
  uint64_t settled_before_ = 0;             // The same, without the command that is partly settled.
  size_t settled_lately_ = 0;               // Since reads were last sent again.
  bool rereading_ = false;
};

}  // namespace tessera::gateway
