// What a connection remembers between WATCH, MULTI and EXEC.
#pragma once

#include <map>

#include "gateway/command/command_list.h"
#include "gateway/resends.h"

namespace tessera::gateway {

struct Multi {
  // Throws a Refusal, after which the caller must set `spoiled`.
  void queue(const Command& command, Args args);
  // An assignment would leave the strings their memory.
  void clear() { std::exchange(*this, {}); }
  size_t held_bytes() const { return queued.bytes() + watched.size() * TESSERA_MAX_KEY_BYTES; }

  // The version of each key's value, or of its mark if it was absent.
  std::map<std::string, tessera_version, std::less<>> watched;
  bool open = false;
  bool spoiled = false;  // A WATCH or a queued command failed, so EXEC must not run.
  CommandList queued;
  Fingerprint fingerprint;  // Of the queued commands.
};

}  // namespace tessera::gateway
