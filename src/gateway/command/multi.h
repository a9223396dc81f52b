// What a connection remembers between WATCH, MULTI and EXEC.
#pragma once

#include <optional>

#include "gateway/command/command_list.h"
#include "gateway/resends.h"

namespace tessera::gateway {

struct Multi {
  // Throws a Refusal, after which the caller must set `spoiled`.
  void queue(const Command& command, Args args);
  // Throws a Refusal if the transaction has another key.
  void bind(Bytes wanted);
  // An assignment would leave the strings their memory.
  void clear() { std::exchange(*this, {}); }
  size_t held_bytes() const { return queued.bytes(); }

  std::optional<std::string> key;
  std::optional<tessera_version> watched;  // Of the key's value, or of its mark if it was absent.
  bool open = false;
  bool spoiled = false;  // A WATCH or a queued command failed, so EXEC must not run.
  CommandList queued;
  Fingerprint fingerprint;  // Of the queued commands.
};

}  // namespace tessera::gateway
