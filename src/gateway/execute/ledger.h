// One connection's account of its commands on keys. Each request passes admit() before it goes to the store,
// and each result passes finish() before its client hears of it. So these rules hold for every command:
//
//   - A write that its client may have given up on goes before later commands on its keys.
//   - After an unknown outcome, commands on the write's keys wait until it can no longer be applied.
//   - A WAITAOF confirms no write that is not archived, or that a loss may have undone.
//
// It has no socket. The connection tells it what the client seems to be doing.
#pragma once

#include <set>

#include "gateway/command/footprint.h"
#include "gateway/execute/turn.h"
#include "gateway/execute/unarchived.h"
#include "gateway/execute/unsynced.h"

namespace tessera::gateway {

class Ledger {
 public:
  using Admission = Turn::Admission;

  // A write of one key that is in the library, and may outlast its command's turn.
  class Flight : public ListHook {
   public:
    void end() {
      unlink();
      hold_.reset();
    }

   private:
    friend Ledger;

    const Footprint* footprint_ = nullptr;
    Time turn_;
    std::optional<UnsettledKeys::Hold> hold_;
  };

  struct Ending {
    uint32_t status = TESSERA_OK;
    uint64_t loss_mark = 0;            // From before the write, if it stands and may be archived.
    std::optional<Bytes> changed_key;  // One of several.
  };

  Ledger(Backend& backend, Shared& shared, uint64_t connection, Charge charge = {});

  // ---- The turn of the command that the connection is starting ----

  void note_arrival() { turn_.note_arrival(); }
  // The command is next. Its words need not last.
  void begin_turn(const Footprint& footprint);
  bool is_in_turn() const { return is_in_turn_; }
  bool is_writes_turn() const { return !keys_.empty(); }
  // The command writes, and waits for no other of its connection.
  void take_place() { turn_.take(); }
  bool has_place() const { return turn_.time().has_value(); }
  // The command had reached this machine by then, whenever it was read.
  void date_back(Time arrived_by) { turn_.take_by(arrived_by); }
  // The command has asked the store for one of its keys before it writes any, and has had its answer.
  void note_asked(UnsettledKeys::Key key) { awaited_.push_back(key); }
  void note_answered(UnsettledKeys::Key key) { std::erase(awaited_, key); }
  // The write of the command's next key has gone to the library. The footprint must last until its end.
  void follow(Flight& flight, const Footprint& footprint);
  // Whether the command writes, has its place, and may take all that has arrived behind it along.
  bool may_share_turn();
  // It has gone to the library with those. The footprint is that of them all.
  void share_turn(const Footprint& footprint) { set_keys(footprint); }
  // None of them has been applied, and the first goes on alone.
  void keep_turn_for(const Footprint& first) {
    set_keys(first);
    turn_.begin_again();
  }
  Duration patience() const { return Turn::patience(backend_.best_round_trip()); }
  // The command has ended, or has given the library all of its keys.
  void end_turn();

  // ---- Requests ----

  Admission admit(const Footprint& footprint, Time first_tried_at);
  // For a request that changes no value.
  Admission admit(const tessera_request& read, Time first_tried_at);
  void finish(const Footprint& footprint, const Ending& ending);
  // Whether a write of this connection has ended as unknown, and may still be applied.
  bool has_unsettled_write();

  // ---- A client that may have given up ----

  // Holds the keys of the writes that are in flight or next. The client had sent them all by `arrived_by`.
  void doubt_writes(Doubt doubt, Time arrived_by);
  void doubt_writes_in_flight(Doubt doubt, Time arrived_by = Time::max());
  // A command that has long waited for some of its keys must not keep the others from being written.
  void yield_if_stuck() { turn_.yield_if_stuck(awaited_); }

  // ---- A flush, which is a write of every key for the rest of its turn ----

  void begin_flush();
  // An earlier flush may be its first sending, which must not go on to delete what its client stores next.
  bool have_earlier_flushes_ended() const;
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

  size_t held_bytes() const { return turn_.held_bytes() + std::span(keys_).size_bytes(); }

 private:
  void set_keys(const Footprint& footprint);
  void note_unsynced(const Footprint& footprint, uint64_t loss_mark);
  void forget_settled_keys();

  Backend& backend_;
  UnsettledKeys& unsettled_;
  const uint64_t connection_;

  Turn turn_;
  bool is_in_turn_ = false;
  UnsettledKeys::Keys keys_;  // Of that command, if it writes.
  UnsettledKeys::Keys awaited_;
  size_t followed_keys_ = 0;
  std::optional<UnsettledKeys::Hold> flush_;

  List<Flight> flights_;
  std::set<UnsettledKeys::Key> unsettled_keys_;
  Unsynced unsynced_;
  Unarchived unarchived_{backend_};
  std::optional<std::string> last_written_;
};

}  // namespace tessera::gateway
