// BLPOP and its kin. Their entries in the table never wait, which is what MULTI and scripts need. A
// connection gives any other to its Blocker, which runs it whenever it may find something.
#pragma once

#include <optional>

#include "gateway/command/command.h"
#include "verbs/env.h"

namespace tessera::gateway {

std::span<const Command> blocking_commands();
bool blocks(const Command& command);

// What such a command waits for.
struct Wish {
  // Throws a Refusal if the timeout is wrong.
  Wish(const Command& command, Args its_args);

  // The arguments of the same command on only the first of its sources.
  OwnedArgs for_first_source() const;

  Args args;
  Args sources;
  tessera_type type;
  std::optional<Duration> timeout;

 private:
  size_t first_source_;
};

}  // namespace tessera::gateway
