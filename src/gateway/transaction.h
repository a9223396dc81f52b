// WATCH, MULTI and EXEC on one key, run as one atomic update.
#pragma once

#include <optional>

#include "gateway/command.h"

namespace tessera::gateway {

struct Transaction {
  struct Queued {
    const Command* command;
    OwnedArgs args;
  };

  // Throws a Refusal, after which the caller must set `spoiled`.
  void queue(const Command& command, Args args);
  // Throws a Refusal if the transaction has another key.
  void bind(Bytes wanted);

  std::optional<std::string> key;
  std::optional<tessera_version> watched;  // Of the key's value, or of its mark if it was absent.
  bool open = false;
  bool spoiled = false;  // A WATCH or a queued command failed, so EXEC must not run.
  std::vector<Queued> queued;
  size_t queued_bytes = 0;
};

}  // namespace tessera::gateway
