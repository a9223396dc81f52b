// What a connection remembers between WATCH, MULTI and EXEC.
#pragma once

#include <set>

#include "gateway/command/command_list.h"
#include "gateway/command/footprint.h"

namespace tessera::gateway {

// The keys that a transaction watches or names, by their hashes.
class KeySet {
 public:
  // Returns false if no transaction can hold them all.
  bool add(const KeyList& keys);
  // Some of them are not known.
  void leave_open() { is_open_ = true; }
  bool may_equal(const KeySet& other) const { return is_open_ || other.is_open_ || hashes_ == other.hashes_; }
  bool meets(const KeySet& other) const;

 private:
  std::set<size_t> hashes_;
  bool is_open_ = false;
};

struct Watch {
  OwnedArgs keys;                         // Of the WATCHes that have succeeded.
  std::vector<tessera_version> versions;  // Of each key's value, or of its mark if it was absent.
  bool failed = false;                    // A WATCH has failed, so EXEC must not run.
  // The keys of the commands whose EXEC has failed, and may be sent again. A pooled connection may go on to
  // other work first or instead, so only a transaction on the same keys, or a new WATCH, ends this one.
  std::optional<KeySet> left_over;
  bool is_passed_over = false;  // Another transaction has come since.
};

struct Multi {
  // If it throws, the caller must call spoil().
  void queue(const Command& command, Args args, Reply& reply);
  // A command has been refused. `temporary` means that its client may send the transaction again. It has no
  // words if it was too large to be read.
  void spoil(Args words, bool temporary);
  // Ends the transaction and the watch. An assignment would leave the strings their memory.
  void clear() { std::exchange(*this, {}); }
  // No transaction has a MULTI or a WATCH in it, so either shows that the client has given a refused one up.
  void leave_if_refused();
  // Keeps the watch of a transaction that has ended for its next attempt.
  void keep_watch_of(Multi ended);
  // That of an EXEC.
  Footprint footprint() const;
  // Of a command that is not queued.
  Footprint footprint_of(Call call) const {
    return open && call.command->name == "exec" ? footprint() : Footprint(call);
  }
  // A watch that is left over counts, because its transaction would run unguarded on another connection.
  bool is_under_way() const { return open || !watch.versions.empty(); }
  size_t held_bytes() const { return queued.bytes() + watch.keys.bytes(); }

  Watch watch;
  bool open = false;
  bool refused =
      false;  // The MULTI itself was. Nobody knows whether the commands behind it were meant for it.
  bool spoiled = false;      // A command was refused inside MULTI, so EXEC must not run.
  bool interrupted = false;  // That refusal was temporary.
  KeySet keys;               // Watched or named.
  KeySet named;              // By its commands.
  CommandList queued;
};

}  // namespace tessera::gateway
