// Some commands that take effect at one instant: a lone command, or the body of a MULTI. A batch makes one
// request of them, which is a transaction if they have several keys. It runs them on the values that the
// store shows it, and has their changes stored only if the keys have not changed meanwhile.
#pragma once

#include "gateway/command/footprint.h"
#include "gateway/guard/guard.h"
#include "gateway/pubsub/posts.h"
#include "gateway/resp/output.h"

namespace tessera::gateway {

class Batch {
 public:
  enum class Form : uint8_t {
    kOneKey,  // One command on one of its keys. The reply may have to be joined with those for the others.
    kWhole,   // One command on all its keys.
    kExec,    // The replies form one array, and a failure is one error.
    kRun,     // The replies follow each other. After a failure they are of no use.
  };

  // A transaction writes each key's old and new values again, all within one timeout.
  static constexpr size_t kMaxTransactionBytes = 8 * kMiB;
  static constexpr const char* kTooLarge =
      "not applied: a write of several keys takes at most 8 MiB, with their old and new values together";

  // Adds the reply to the session's output.
  static void run_without_key(Call call, Session& session);

  // Each makes the batch that of the command that the session is starting. The words must last until the
  // next.
  void reset(Session& session, Form form, Call call);
  void reset(Session& session, const Footprint& footprint, Form form = Form::kExec);

  // The request lasts until the next call. finish() may be given a get's result again.
  tessera_request request();
  // Replies to a read that pass `room` are not made, and the batch has then lacked memory.
  void finish(const tessera_result& result, size_t room = kMaxReplyBytes);

  // Whether it is a write whose request touches nothing of its session, so that any thread may submit it.
  bool may_travel() const { return writes() && is_on_one_cell(); }
  // Between request() and finish() it may so pass from thread to thread. Each has its own account.
  void leave_thread();
  void enter_thread(Account& memory);
  void return_to_session();

  // Of the last finish(). A command that has replied with an error of its own has not failed.
  uint32_t status() const { return status_; }
  // Whether its request id had been spent or declined. The reply then says only that.
  bool repeated() const { return repeated_; }
  bool lacked_memory() const { return gave_up_ == TESSERA_UNAVAILABLE; }
  // Whether a read's answer needs pages that were not at hand. The next request() waits for those.
  bool lacked_pages() const { return lacked_pages_; }
  // Runs a read on its one key, only so that the pages which it misses are fetched.
  void rehearse(tessera_item& item);
  // Whether no transaction could hold its command's keys, and the command does as well on each by itself.
  bool may_go_key_by_key() const;
  Bytes replies() const { return replies_; }
  // Moves the replies to the output, whose owner counts their memory from then on. If the commands have
  // published, the replies go by way of the session's outbox.
  void retire(Output& out);
  void drop_replies();

  const Footprint& footprint() const { return footprint_; }
  size_t key_count() const { return cells_.size(); }
  Bytes key(size_t index = 0) const { return cells_.key(index); }
  bool writes() const { return footprint_.writes(); }
  bool is_guarded() const { return sending_.fingerprint.writes; }
  size_t reply_capacity() const { return replies_.capacity(); }

 private:
  // How the request carries the commands out.
  enum class Way : uint8_t {
    kRead,      // They run on its answer.
    kBlind,     // It has a put or a delete for each key, and their replies depend on no value.
    kFunction,  // The library runs them.
  };

  static tessera_action update(void* self, tessera_item* item);
  static tessera_action transact(void* self, tessera_item* const* items, size_t count);

  void begin(Session& session, Form form);
  bool is_on_one_cell() const {
    return form_ == Form::kOneKey && footprint_.parts()[0].call.command->on_each_key();
  }
  bool make_blind(std::span<tessera_request> steps) const;
  tessera_action run(Cells::Items items);
  bool has_lost_watch(Cells::Items items) const;
  bool is_blocking_pop() const;
  bool awaits_its_fate() const;
  bool pops_for_nobody() const;
  // These two are of the last run. Messages spend a request id, as a change does.
  bool publishes_once() const { return !posts_.empty() && !request_id_.empty(); }
  bool has_effect() const { return changed_key_ || publishes_once(); }
  void run_commands(Cells::Items items);
  void store(Cells::Items items);
  void run_on_answer(const tessera_result& result);

  // What every answer looks at comes first, since hundreds of batches wait at once and leave the cache.
  Session* session_ = nullptr;
  Account* memory_ = nullptr;
  std::string replies_;
  uint32_t status_ = TESSERA_OK;
  // Why the last run ended without replies. `replies_` then has the error's text.
  uint32_t gave_up_ = TESSERA_OK;
  Form form_ = Form::kOneKey;
  Way way_ = Way::kRead;
  bool is_put_ = false;
  bool repeats_in_vain_ = false;
  bool lacked_pages_ = false;
  bool is_aborted_ = false;  // The last run has found that a watched key has been written.
  bool repeated_ = false;

  Charge replies_charge_;
  size_t room_ = kMaxReplyBytes;
  uint64_t draws_ = 0;  // The seed of each run.
  Sending sending_;
  std::string request_id_;
  Footprint footprint_;
  Cells cells_;

  // Of the last run.
  std::optional<Bytes> changed_key_;
  Posts posts_;

  std::vector<tessera_request> steps_;  // Of a transaction.
};

}  // namespace tessera::gateway
