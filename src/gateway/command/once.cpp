// ONCE, which gives another command a request id.
#include <array>

#include "gateway/blocking/commands.h"
#include "gateway/command/command.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

constexpr const char* kNotForOnce = "ERR ONCE takes a command on keys, a script or EXEC";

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
  if (!command.on_keys() && !command.is_script()) throw Refusal(kNotForOnce);
  // Its first try that found nothing would use the id up.
  if (blocks(command)) throw Refusal("ERR ONCE takes no blocking command");
  // One key remembers the id, so all must change together.
  check_key_count(command.keys_in(envelope.words.from(1)));
  return command;
}

std::span<const Command> once_commands() { return kCommands; }

}  // namespace tessera::gateway
