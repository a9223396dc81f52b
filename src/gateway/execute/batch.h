// The executor. A batch is some commands that take effect at one instant: a lone command, the body of a
// MULTI, or a run from a pipeline. It makes one request of them, runs them on the cells that the store shows
// it, and has their changes stored only if no key has changed meanwhile.
#pragma once

#include <list>

#include "gateway/command/command_list.h"
#include "gateway/resp/output.h"

namespace tessera::gateway {

constexpr const char* kTooManyKeys =
    "one atomic step takes at most 16384 keys, whose names take at most 1 MiB";

class Batch {
 public:
  enum class Form : uint8_t {
    kLone,  // One command.
    kExec,  // The replies form one array, and a failure is one error.
    kRun,   // Each command has its reply. They need not be atomic, so the batch gives up rather than compete.
  };

  // Makes the batch empty.
  void reset(Session& session, Form form);
  // These return false, and add nothing, if the keys would not fit one transaction. The bytes that they are
  // given must last until the next reset().
  [[nodiscard]] bool add(Call call);
  [[nodiscard]] bool watch(Bytes key, tessera_version version);

  // Submits the request, and waits for its result.
  Task<> execute();

  // The same in two halves, for a batch with at least one key. finish() may be given a get's result again.
  tessera_request request();
  void finish(const tessera_result& result);

  // Of the last finish(). A command that has replied with an error counts as TESSERA_OK.
  uint32_t status() const { return status_; }
  // The batch has changed nothing and has no replies, but its commands may succeed in smaller batches.
  bool should_split() const { return should_split_; }
  Bytes replies() const { return replies_; }
  // Moves the replies to the output, whose owner counts their memory from then on.
  void retire(Output& out);

  size_t size() const { return calls_.size(); }
  bool writes() const { return writes_; }
  size_t reply_capacity() const { return replies_.capacity(); }

 private:
  static tessera_action update(void* self, tessera_item* item);
  static tessera_action transact(void* self, tessera_item* const* items, size_t count);
  bool make_steps_blind();
  tessera_action run(std::span<tessera_item* const> items);
  void run_commands(std::span<tessera_item* const> items);
  Task<> try_once();
  size_t bytes_in_client() const;
  void fail(const tessera_result& result);

  Session* session_ = nullptr;
  Form form_ = Form::kLone;
  bool writes_ = false;
  std::vector<Call> calls_;
  std::vector<std::pair<size_t, tessera_version>> watches_;  // By the key's position among the cells.
  Cells cells_;
  std::list<std::string> found_keys_;       // Those that scripts have used without declaring them.
  std::optional<std::string> missing_key_;  // The one at which the last run gave up.
  std::vector<tessera_request> steps_;

  uint32_t op_ = TESSERA_GET;      // Of the request, or of its steps if they are blind.
  uint32_t gave_up_ = TESSERA_OK;  // Why the last run ended without replies. `replies_` then has the cause.
  uint32_t status_ = TESSERA_OK;
  bool should_split_ = false;
  std::string replies_;
  Charge replies_charge_;
};

}  // namespace tessera::gateway
