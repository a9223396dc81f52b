// Commands that take effect at one instant: a lone command, or the body of a MULTI. A batch makes one request
// of them, runs them on the values that the store shows it, and has their changes stored only if none of
// their keys has changed meanwhile. That request is a transaction if they have several keys.
#pragma once

#include "gateway/command/command_list.h"
#include "gateway/guard/guard.h"
#include "gateway/resp/output.h"

namespace tessera::gateway {

class Batch {
 public:
  enum class Form : uint8_t {
    kOneKey,  // One command, or its part for one key.
    kWhole,   // One command, with all its keys.
    kExec,    // The replies form one array, and a failure is one error.
  };

  // Adds the reply to the session's output.
  static void run_without_key(Call call, Session& session);

  // Makes the batch empty, for the command that the session is starting.
  void reset(Session& session, Form form);
  // These return false if the batch has too many keys to run. The bytes that they are given must last until
  // the next reset(). Watches come last.
  bool add(Call call);
  bool add_all(const CommandList& calls);
  bool watch(Bytes key, tessera_version version);

  // Submits the request, and waits for its result.
  Task<> execute();

  // The same in two halves, for a batch that has a key. finish() may be given a get's result again.
  tessera_request request();
  void finish(const tessera_result& result);

  // Of the last finish(). A command that has replied with an error of its own has not failed.
  uint32_t status() const { return status_; }
  // Whether its request id had been spent or declined. The reply then says only that.
  bool repeated() const { return repeated_; }
  // Whether the store has refused a transaction, and may take the command key by key.
  bool may_go_by_key() const;
  bool lacked_memory() const { return gave_up_ == TESSERA_UNAVAILABLE; }
  Bytes replies() const { return replies_; }
  // Moves the replies to the output, whose owner counts their memory from then on.
  void retire(Output& out);
  void drop_replies();

  Bytes key() const { return cells_.key(0); }
  bool writes() const { return writes_; }
  bool is_guarded() const { return sending_.fingerprint.writes; }
  size_t reply_capacity() const { return replies_.capacity(); }

 private:
  using Items = std::span<tessera_item* const>;

  static tessera_action update(void* self, tessera_item* item);
  static tessera_action transact(void* self, tessera_item* const* items, size_t count);
  bool only_reads() const { return !writes_ && watches_.empty(); }
  tessera_request transaction();
  bool make_blind(tessera_request& request) const;
  // Sets the items' actions, and returns that of a transaction.
  tessera_action run(Items items);
  void run_commands(Items items);
  void run_on_answer(const tessera_result& result);

  Session* session_ = nullptr;
  Sending sending_;
  std::string request_id_;
  Form form_ = Form::kOneKey;
  bool writes_ = false;
  std::vector<Call> calls_;
  std::vector<std::pair<size_t, tessera_version>> watches_;  // By their positions among the cells.
  Cells cells_;
  std::vector<Request> steps_;

  uint32_t op_ = TESSERA_GET;
  uint32_t gave_up_ = TESSERA_OK;  // Why the last run ended without replies. `replies_` then has the error.
  uint32_t status_ = TESSERA_OK;
  bool changes_keys_ = false;  // The last run asked for that.
  bool repeated_ = false;
  std::string replies_;
  Charge replies_charge_;
};

}  // namespace tessera::gateway
