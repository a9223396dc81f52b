// One connection's side of the rule that orders the writes of closed connections:
//
//   A write enters its keys in the table, waits for its round, and then looks at its own socket.
//
// A client that gives up may close, and write again over another connection. If the old write entered first,
// the new one waits for it, or else shares its round. In that case, and if the old one entered second, its
// look comes after the new one's arrival and so finds the close. It then goes on only if nobody else has
// entered its keys since its connection was last seen open. See journal/closed-connections.md.
#pragma once

#include <memory>
#include <set>
#include <unordered_set>

#include "gateway/execute/write_table.h"
#include "gateway/memory.h"

namespace tessera::gateway {

class Writer {
 public:
  using Tick = WriteTable::Tick;

  enum class Admission : uint8_t {
    kGranted,
    kLater,
    kAtCall,    // The same, but the bell will tell when.
    kGaveWay,   // It has yielded, and a later command has passed it.
    kOvertaken  // It could undo what its client has stored since it closed the connection.
  };

  class Socket {
   public:
    // Calls note_open() or note_closed(), unless input must first be read to tell.
    virtual void look_for_close() = 0;

   protected:
    ~Socket() = default;
  };

  // It must not outlast its writer.
  struct Write : ListHook {
    Write(Writer& writer, std::span<const Bytes> keys) : entry(writer.table_, writer.owner_, keys) {}

    WriteTable::Entry entry;
    bool is_granted = false;
  };

  // The charge is for the keys that others enter after the close.
  Writer(WriteTable& table, uint64_t id, WriteTable::Bell& bell, Socket* socket, Charge charge = {})
      : table_(table), owner_{id, bell}, socket_(socket), charge_(std::move(charge)) {}

  WriteTable::Owner& owner() { return owner_; }

  // The connection was open at some moment after the table had reached that tick.
  void note_open(Tick tick) { open_at_ = is_closed_ ? open_at_ : std::max(open_at_, tick); }
  // Its client has closed at least its sending side.
  void note_closed();
  bool is_closed() const { return is_closed_; }
  // Whether the guard would take an equal write of another connection for a resend.
  void note_resendable(bool may_be_resent) {
    owner_.may_be_resent.store(may_be_resent, std::memory_order_release);
  }
  // Makes reads wait for the writes that have entered, or the client would miss one and send it again.
  void bar_reads();

  // For a write that takes its place some time before it asks to begin.
  void enter(Write& write);
  // Enters it if need be. Once it is granted, it stays so.
  Admission admit(Write& write);

 private:
  void note_entered(Write& write);
  bool is_overtaken(const WriteTable::Entry& entry, Tick through);

  WriteTable& table_;
  WriteTable::Owner owner_;
  Socket* const socket_;
  Tick open_at_ = 0;
  bool is_closed_ = false;
  List<Write> unbarred_;  // Those that have entered, and that reads pass.

  // What others have entered from `open_at_` to `recalled_through_`.
  Tick recalled_through_ = 0;
  std::unordered_set<WriteTable::Hash> rival_keys_;
  std::set<std::string> rival_prefixes_;
  Charge charge_;
};

}  // namespace tessera::gateway
