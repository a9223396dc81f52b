// Makes random transactions and single-key requests on a group of a few keys, and records them for
// check_serial. The simulator and the chaos tests share it. It does no I/O.
#pragma once

#include <algorithm>
#include <functional>
#include <span>

#include "checker/serial.h"

namespace tessera::checker {

// What the clients that use one group of keys know together.
struct KeyGroup {
  struct Key {
    std::string name;
    ValueId value = kNoValue;  // The latest that was read or written, with its version.
    tessera_version version{};
    uint32_t ids = 0;
  };

  KeyGroup(const std::string& prefix, uint32_t count);

  std::string bytes_of(ValueId value) const;
  // Other bytes than an errand's give a value that nobody has written.
  ValueId value_of(std::string_view bytes) const;

  std::vector<Key> keys;
  uint32_t next_id = 1;  // The request ids from here up to `last_id` are unused.
  uint32_t last_id = 0;
  uint32_t ids_of_a_key = 64;    // At most.
  uint32_t value_bytes = 20;     // At most.
  uint32_t longest_life_ms = 0;  // Of the values that expire. With 0, none does.
};

// One request, which owns all that it points at. A copy repeats it, which is safe if it has a request id.
class Errand {
 public:
  // `number` stands for what it writes. It must differ from that of every other errand of the group.
  Errand(KeyGroup& group, uint64_t number, uint64_t seed);
  // A snapshot of the whole group.
  explicit Errand(KeyGroup& group);

  // For a repeat.
  void reverse_steps() { std::ranges::reverse(steps_); }
  // Starts a new record(). The errand must then stay where it is until its answer.
  tessera_request send(Time now);
  // `steps` are the results of a transaction's steps.
  void answer(const tessera_result& result, std::span<const tessera_result> steps, Time now,
              Clocks clocks = {});
  // It changes at each run of the request's function, and with the answer.
  const Transaction& record() const { return record_; }
  ValueId value() const { return value_; }
  bool has_request_id() const { return record_.request_id != 0; }
  bool is_transaction() const { return !alone_; }
  bool may_write() const { return has_function_ || record_.writes(); }

  // Is called when the function has run, before anything is written.
  std::function<void()> on_function;

 private:
  struct Step {
    tessera_op op;
    tessera_condition condition;
    ValueId seen;
    tessera_version version;  // Of that value.
    Access access;
    tessera_action action = TESSERA_KEEP;  // What the function does with the key.
  };

  Step& add_step(uint32_t key, tessera_op op, tessera_condition condition = TESSERA_ALWAYS);
  void plan_accesses();
  void note_read(Access& access, bool found, tessera_bytes value, tessera_version version);
  void note_step(size_t index, const tessera_result& result);
  tessera_action run_function(std::span<tessera_item* const> items);

  KeyGroup* group_;
  ValueId value_ = kNoValue;
  int64_t life_ms_ = 0;
  bool alone_ = false;  // It is an ordinary request on one key.
  bool polls_ = false;
  bool has_function_ = false;
  std::vector<Step> steps_;
  std::string value_bytes_;
  std::string id_bytes_;
  std::vector<tessera_request> requests_;
  Transaction record_;
};

}  // namespace tessera::checker
