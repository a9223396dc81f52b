// What a connection remembers between WATCH, MULTI and EXEC.
#pragma once

#include <map>
#include <set>

#include "gateway/command/command_list.h"

namespace tessera::gateway {

struct Watch {
  // Notes the keys of a command in the transaction that the watch guards.
  void cover(KeyList keys);
  // Whether these commands have keys, and none that the watch or its transaction had.
  bool is_foreign_to(const CommandList& commands) const;

  // The version of each key's value, or of its mark if it was absent.
  std::map<std::string, tessera_version, std::less<>> versions;
  bool failed = false;  // A WATCH has failed, so EXEC must not run.
  // Its EXEC has failed, and may be sent again. A pooled connection may go on to other work instead, so a new
  // WATCH, or a transaction on other keys, drops it.
  bool left_over = false;
  std::set<size_t> covered;  // Hashes of keys.
  bool covers_all = false;   // Some of the transaction's keys are unknown.
};

struct Multi {
  // Throws a Refusal, after which the caller must call spoil().
  void queue(const Command& command, Args args);
  // A command has been refused. `temporary` means that its client may send the transaction again. A command
  // without words was too large to be read.
  void spoil(Args words, bool temporary);
  // Ends the transaction and the watch. An assignment would leave the strings their memory.
  void clear() { std::exchange(*this, {}); }
  // Ends the transaction, and keeps its guard for the next attempt.
  void interrupt(Watch guard);
  bool is_under_way() const { return open || (!watch.versions.empty() && !watch.left_over); }
  size_t held_bytes() const { return queued.bytes() + (watch.versions.size() * TESSERA_MAX_KEY_BYTES); }

  Watch watch;
  bool open = false;
  bool spoiled = false;      // A command was refused inside MULTI, so EXEC must not run.
  bool interrupted = false;  // That refusal was temporary.
  CommandList queued;
};

}  // namespace tessera::gateway
