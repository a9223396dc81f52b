// The commands that give one key another's value.
#include <array>

#include "gateway/command/command.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

template <bool Replace>
void rename(Args args, Cells& cells, Reply& reply) {
  Cell& source = cells[args[0]];
  Cell& target = cells[args[1]];
  if (!source.present()) throw Refusal("ERR no such key");
  const bool moves = &source != &target && (Replace || !target.present());
  if (moves) {
    target.copy_from(source, args[0], args[1]);
    source.remove();
  }
  Replace ? reply.ok() : reply.integer(moves ? 1 : 0);
}

void copy(Args args, Cells& cells, Reply& reply) {
  bool replaces = false;
  for (size_t i = 2; i < args.size(); ++i) {
    if (is(args[i], "replace")) {
      replaces = true;
    } else if (!is(args[i], "db") || i + 1 == args.size()) {
      throw Refusal(kSyntaxError);
    } else if (integer_argument(args[++i]) != 0) {
      throw Overrun("ERR DB index is out of range");
    }
  }
  if (args[0] == args[1]) throw Refusal("ERR source and destination objects are the same");
  const Cell& source = cells[args[0]];
  Cell& target = cells[args[1]];
  const bool copies = source.present() && (replaces || !target.present());
  if (copies) target.copy_from(source, args[0], args[1]);
  reply.integer(copies ? 1 : 0);
}

// A rename that is repeated moves whatever has been stored under the old name since.
constexpr unsigned kRenames = Command::kWrites | Command::kAccumulates;

constexpr auto kCommands = std::to_array<Command>({
    relates("rename", 3, rename<true>, Layout::kFirstTwo, kRenames),
    relates("renamenx", 3, rename<false>, Layout::kFirstTwo, kRenames),
    claims(relates("copy", -3, copy, Layout::kSourceAndTarget, Command::kWrites)),
});

}  // namespace

std::span<const Command> move_commands() { return kCommands; }

}  // namespace tessera::gateway
