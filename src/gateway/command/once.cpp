// ONCE, which gives another command a request id.
#include <array>

#include "gateway/command/command.h"
#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

constexpr const char* kNotForOnce = "ERR ONCE takes a command on one key, a script or EXEC";

// The connection opens each envelope, and resolve() refuses a second one inside it. The entry is for COMMAND,
// and for an envelope that is too short.
void once(Args /*args*/, Session& /*session*/, Reply& /*reply*/) { throw Refusal(kNotForOnce); }

constexpr auto kCommands = std::to_array<Command>({{.name = "once", .arity = -3, .run = once}});

}  // namespace

Envelope::Envelope(Args sent) : words(sent) {
  if (sent.size() < 3 || !is(sent[0], "once")) return;
  id = sent[1];
  words = sent.from(2);
}

const Command& resolve(const Envelope& envelope, bool in_multi) {
  const Command& command = resolve(envelope.words);
  if (!envelope.id) return command;
  if (envelope.id->empty() || envelope.id->size() > TESSERA_MAX_REQUEST_ID_BYTES)
    throw Refusal("ERR a request id has 1 to " + std::to_string(TESSERA_MAX_REQUEST_ID_BYTES) + " bytes");
  if (command.name == "exec") return command;
  if (in_multi) throw Refusal("ERR ONCE goes around EXEC, and not around a command inside MULTI");
  // Each key has its own ids, so the repeat of a command that had changed only some would change the others.
  const Args args = envelope.words.from(1);
  if (!(command.on_keys() || command.is_script()) || command.stride(args) != args.size())
    throw Refusal(kNotForOnce);
  return command;
}

std::span<const Command> once_commands() { return kCommands; }

}  // namespace tessera::gateway
