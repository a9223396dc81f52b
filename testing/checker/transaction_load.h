// Makes random transactions and single-key requests on a group of a few keys, and records them for
// check_serial. The simulator and the chaos tests share it. It does no I/O.
#pragma once

#include <functional>

#include "checker/serial.h"

namespace tessera::checker {

// What the clients that use one group of keys know together.
struct KeyGroup {
  struct Seen {
    ValueId value = kNoValue;
    tessera_version version{};
  };

  KeyGroup(const std::string& prefix, uint32_t count);

  std::vector<std::string> keys;
  std::vector<Seen> seen;  // The latest value that was read or written of each.
  uint32_t next_id = 0;    // The request ids from here up to `last_id` are unused.
  uint32_t last_id = 0;
  uint32_t value_bytes = 20;  // At most.
};

// One request, which owns all that it points at. It can be submitted again if it has a request id.
class Errand {
 public:
  // `value` is what it writes. It must differ from that of every other errand of the group.
  Errand(KeyGroup& group, ValueId value, uint64_t seed);
  // A snapshot of the whole group.
  explicit Errand(KeyGroup& group);
  Errand(const Errand&) = delete;
  Errand& operator=(const Errand&) = delete;

  // Starts a new record().
  const tessera_request& send(Time now);
  void answer(const tessera_result& result, Time now);
  // It changes at each run of the transaction's function, and with the answer.
  const Transaction& record() const { return record_; }
  bool has_request_id() const { return record_.request_id != 0; }
  bool has_function() const { return request_.transaction != nullptr; }

  // Is called when the function has run, before anything is written.
  std::function<void()> on_function;

 private:
  void add_step(uint32_t key, tessera_op op, tessera_condition condition);
  void gather_steps();
  void note_read(Access& access, bool found, tessera_bytes value, tessera_version version);
  static tessera_action run_function(void* context, tessera_item* const* items, size_t count);

  KeyGroup& group_;
  ValueId value_ = kNoValue;
  std::string value_bytes_;
  std::string id_bytes_;
  std::vector<tessera_request> steps_;
  std::vector<Access> planned_;
  std::vector<tessera_action> actions_;  // Of the function.
  tessera_request request_{};
  Transaction record_;
};

}  // namespace tessera::checker
