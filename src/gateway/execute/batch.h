// Some commands on one key that take effect at one instant: a lone command, or the body of a MULTI. A batch
// makes one request of them, runs them on the value that the store shows it, and has their change stored only
// if the key has not changed meanwhile.
#pragma once

#include "gateway/command/command_list.h"
#include "gateway/execute/unsynced.h"
#include "gateway/guard/guard.h"
#include "gateway/resp/output.h"

namespace tessera::gateway {

class Batch {
 public:
  enum class Form : uint8_t {
    kLone,  // One command.
    kExec,  // The replies form one array, and a failure is one error.
  };

  // Adds the reply to the session's output.
  static void run_without_key(Call call, Session& session);

  // Makes the batch empty, for the command that the session is starting.
  void reset(Session& session, Form form);
  // All must name the same key. The bytes that they are given must last until the next reset().
  void add(Call call);
  void watch(Bytes key, tessera_version version);

  // Submits the request, and waits for its result.
  Task<> execute();

  // The same in two halves, for a batch that has a key. finish() may be given a get's result again.
  tessera_request request();
  void finish(const tessera_result& result);

  // Of the last finish(). A command that has replied with an error of its own has not failed.
  uint32_t status() const { return status_; }
  // Whether its request id had been spent or declined. The reply then says only that.
  bool repeated() const { return repeated_; }
  bool lacked_memory() const { return gave_up_ == TESSERA_UNAVAILABLE; }
  Bytes replies() const { return replies_; }
  // Moves the replies to the output, whose owner counts their memory from then on.
  void retire(Output& out);
  void drop_replies();

  Bytes key() const { return *key_; }
  bool writes() const { return writes_; }
  bool is_guarded() const { return sending_.fingerprint.writes; }
  size_t reply_capacity() const { return replies_.capacity(); }

 private:
  static tessera_action update(void* self, tessera_item* item);
  bool make_blind(tessera_request& request) const;
  tessera_action run(tessera_item& item);
  void run_commands(const tessera_item& item);
  void release_cell();
  Unsynced::Write as_unsynced(uint64_t loss_mark) const;
  bool may_repeat_in_vain() const;

  Session* session_ = nullptr;
  Sending sending_;
  std::string request_id_;
  Form form_ = Form::kLone;
  bool writes_ = false;
  bool is_aborted_ = false;  // Its watched key has been written.
  std::vector<Call> calls_;
  std::optional<Bytes> key_;
  std::optional<tessera_version> watched_;
  Cell cell_;
  Charge cell_charge_;

  uint32_t op_ = TESSERA_GET;
  uint32_t gave_up_ = TESSERA_OK;  // Why the last run ended without replies. `replies_` then has the error.
  uint32_t status_ = TESSERA_OK;
  bool changes_key_ = false;  // The last run asked for that.
  bool repeated_ = false;
  std::string replies_;
  Charge replies_charge_;
};

}  // namespace tessera::gateway
