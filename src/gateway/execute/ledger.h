// One connection's account of its commands on keys. Each request passes admit() before it goes to the store,
// and each result passes finish() before its client hears of it. So these rules hold for every command:
//
//   - A closed connection's write goes before later writes of its keys, or not at all.
//   - After an unknown outcome, commands on the write's keys wait until it can no longer be applied.
//   - A WAITAOF confirms no write that is not archived, or that a loss may have undone.
//
// It has no socket. The connection tells it what the client seems to be doing.
#pragma once

#include <set>

#include "gateway/command/footprint.h"
#include "gateway/execute/backend.h"
#include "gateway/execute/unarchived.h"
#include "gateway/execute/unsynced.h"
#include "gateway/execute/writer.h"
#include "gateway/shared.h"

namespace tessera::gateway {

class Ledger {
 public:
  using Admission = Writer::Admission;
  // Keeps a write's keys in the table. It must last until finish() has had the result.
  using Flight = std::shared_ptr<Writer::Write>;

  struct Ending {
    uint32_t status = TESSERA_OK;
    uint64_t loss_mark = 0;            // From before the write, if it stands and may be archived.
    std::optional<Bytes> changed_key;  // One of several.
  };

  // One that makes no write needs no socket.
  Ledger(Backend& backend, Shared& shared, uint64_t connection, Account& memory,
         Writer::Socket* socket = nullptr);

  Writer& writer() { return writer_; }

  // ---- The turn of the command that the connection is starting ----

  // The connection has received so many more bytes.
  void note_arrival(size_t bytes) { received_bytes_ += bytes; }
  // The next command is whole, and so many bytes have been received behind it.
  void note_command(size_t bytes_behind) { command_end_ = received_bytes_ - bytes_behind; }
  void begin_turn(const Footprint& footprint);
  bool is_in_turn() const { return is_in_turn_; }
  bool is_writes_turn() const { return is_writes_turn_; }
  // Enters the keys of a write that will read them before it asks to be admitted.
  void take_place(const Footprint& footprint);
  // The write has asked the store for one of its keys, and has had its answer.
  void note_asked(WriteTable::Hash key) { awaited_.push_back(key); }
  void note_answered(WriteTable::Hash key) { std::erase(awaited_, key); }
  // A write that has long waited for some of its keys must not keep the others from being written.
  void yield_if_stuck();
  // The write of the command's next key has gone to the library, and may outlast the turn.
  Flight follow();
  // The write has ended, or has to wait for something other than its keys.
  void leave_place() { next_.reset(); }
  // Whether the command writes, and may take those behind it along.
  bool may_share_turn() const;
  // The command has ended, or has given the library all of its keys.
  void end_turn();

  // ---- Requests ----

  // A request that had to wait is offered again as a retry. A write has the turn's place, unless it brings a
  // flight of its own.
  Admission admit(const Footprint& footprint, bool is_retry, Flight* own = nullptr);
  // For a request that changes no value.
  Admission admit(const tessera_request& read, bool is_retry);
  void finish(const Footprint& footprint, const Ending& ending);
  // Whether a write of this connection has ended as unknown, and may still be applied.
  bool has_unsettled_write();

  // ---- A flush, which lasts for the rest of its turn ----

  void begin_flush(Bytes prefix);
  // An earlier flush may be its first sending, which must not go on to delete what its client stores next.
  bool have_earlier_flushes_ended() const { return !flush_->follows_a_flush(); }
  // It has deleted every key. The mark is the lowest that its deletes were given.
  void finish_flush(uint64_t loss_mark) { unsynced_.add({.loss_mark = loss_mark}); }

  // ---- Losses ----

  // Whether the write must be refused, because a caller that repeated it until a WAITAOF succeeds would apply
  // it without end.
  bool may_repeat_in_vain(const Footprint& footprint) const;
  // It waits until the connection's writes are on disk.
  tessera_request sync_request() const;
  // Returns false if it must fail because a write is not archived.
  bool finish_sync(const tessera_result& result);

  size_t held_bytes() const { return next_ ? next_->entry.held_bytes() : 0; }

 private:
  Flight join_or_make(std::span<const Bytes> keys);
  Admission admit_read(std::span<const Bytes> keys, bool is_retry);
  void note_unsynced(const Footprint& footprint, uint64_t loss_mark);
  void forget_settled_keys();

  Backend& backend_;
  WriteTable& table_;
  Writer writer_;
  uint64_t received_bytes_ = 0;
  uint64_t command_end_ = 0;
  std::optional<WriteTable::Tick> read_came_at_;  // Of one that waits.

  bool is_in_turn_ = false;
  bool is_writes_turn_ = false;
  uint64_t doubts_before_turn_ = 0;
  Flight next_;
  std::optional<Time> reads_since_;  // Until `next_` has asked to be admitted.
  std::vector<WriteTable::Hash> awaited_;
  std::optional<WriteTable::Flush> flush_;

  std::weak_ptr<Writer::Write> leader_;  // The last write that was followed.
  uint64_t leaders_input_ = 0;           // What had been received when the last write entered.
  size_t followers_ = 0;

  std::set<WriteTable::Hash> unsettled_keys_;
  Unsynced unsynced_;
  Unarchived unarchived_{backend_};
  std::optional<std::string> last_written_;
};

}  // namespace tessera::gateway
