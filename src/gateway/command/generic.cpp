// The commands on keys of any type.
#include <array>

#include "gateway/command/command.h"
#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

void type(Args /*args*/, Cell& cell, Reply& reply) {
  reply.status(cell.present() ? type_name(cell.type()) : "none");
}

void exists(Args /*args*/, Cell& cell, Reply& reply) { reply.integer(cell.present() ? 1 : 0); }

void del(Args args, Cell& cell, Reply& reply) {
  exists(args, cell, reply);
  if (cell.present()) cell.remove();
}

bool blind_del(Args /*args*/, int64_t /*now_ms*/, tessera_request& request) {
  request.op = TESSERA_DELETE;
  return true;
}

template <bool Replace>
void rename(Args args, Cells& cells, Reply& reply) {
  Cell& source = cells[args[0]];
  Cell& target = cells[args[1]];
  if (!source.present()) throw Refusal("ERR no such key");
  const bool moves = &source != &target && (Replace || !target.present());
  if (moves) {
    target.copy_from(source);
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
      throw Refusal("ERR DB index is out of range");
    }
  }
  if (args[0] == args[1]) throw Refusal("ERR source and destination objects are the same");
  const Cell& source = cells[args[0]];
  Cell& target = cells[args[1]];
  const bool copies = source.present() && (replaces || !target.present());
  if (copies) target.copy_from(source);
  reply.integer(copies ? 1 : 0);
}

constexpr Command deletes(Bytes name) { return {name, -2, del, Command::kWrites, Join::kCount, blind_del}; }

constexpr auto kCommands = std::to_array<Command>({
    reads("type", 2, type),
    reads("exists", -2, exists, Join::kCount),
    reads("touch", -2, exists, Join::kCount),
    deletes("del"),
    deletes("unlink"),
    relates("rename", 3, rename<true>, Keys::kFirstTwo, Command::kWrites | Command::kAccumulates),
    relates("renamenx", 3, rename<false>, Keys::kFirstTwo, Command::kWrites | Command::kAccumulates),
    relates("copy", -3, copy, Keys::kFirstTwo, Command::kWrites),
});

}  // namespace

std::span<const Command> generic_commands() { return kCommands; }

}  // namespace tessera::gateway
