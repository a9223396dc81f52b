// What a connection remembers between WATCH, MULTI and EXEC.
#pragma once

#include <optional>

#include "gateway/command/command_list.h"
#include "gateway/command/footprint.h"

namespace tessera::gateway {

struct Watch {
  OwnedArgs keys;                         // Of the WATCHes that have succeeded.
  std::vector<tessera_version> versions;  // Of each key's value, or of its mark if it was absent.
  bool failed = false;                    // A WATCH has failed, so EXEC must not run.
  // Its EXEC has failed, and may be sent again. A pooled connection may go on to other work instead, so a new
  // WATCH, or a transaction on another key, drops it.
  bool left_over = false;
};

struct Multi {
  // Throws a Refusal, after which the caller must call spoil().
  void queue(const Command& command, Args args);
  // A command has been refused. `temporary` means that its client may send the transaction again.
  void spoil(bool temporary);
  // Ends the transaction and the watch. An assignment would leave the strings their memory.
  void clear() { std::exchange(*this, {}); }
  // Ends the transaction, and keeps its guard for the next attempt.
  void interrupt(Watch guard);
  // That of an EXEC.
  Footprint footprint() const;
  // Of a command that is not queued.
  Footprint footprint_of(Call call) const {
    return open && call.command->name == "exec" ? footprint() : Footprint(call);
  }
  // A watch that is left over counts, because its transaction would run unguarded on another connection.
  bool is_under_way() const { return open || !watch.versions.empty(); }
  size_t held_bytes() const { return queued.bytes(); }

  Watch watch;
  bool open = false;
  bool spoiled = false;            // A command was refused inside MULTI, so EXEC must not run.
  bool interrupted = false;        // That refusal was temporary.
  std::optional<std::string> key;  // Of the queued commands.
  CommandList queued;
};

}  // namespace tessera::gateway
