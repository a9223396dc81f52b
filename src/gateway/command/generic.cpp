// The commands on keys of any type.
#include <array>

#include "gateway/command/command.h"

namespace tessera::gateway {
namespace {

void type(Args /*args*/, Cell& cell, Reply& reply) {
  reply.status(cell.present() ? type_name(cell.type()) : "none");
}

template <bool Remove>
void count_present(Args args, Cells& cells, Reply& reply) {
  int64_t count = 0;
  for (size_t i = 0; i < args.size(); ++i) {
    Cell& cell = cells[args[i]];
    count += cell.present() ? 1 : 0;
    if (Remove) cell.remove();
  }
  reply.integer(count);
}

bool blind_del(Args args, int64_t /*now_ms*/, tessera_request& request) {
  request.op = TESSERA_DELETE;
  return args.size() == 1;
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

constexpr Command counts(Bytes name) {
  return {.name = name, .arity = -2, .run = count_present<false>, .keys = Keys::kAll};
}

constexpr Command deletes(Bytes name) {
  return {name, -2, count_present<true>, Command::kWrites, {}, Keys::kAll, blind_del};
}

template <bool Replace>
constexpr Command renames(Bytes name) {
  return {name, 3, rename<Replace>, Command::kWrites | Command::kAccumulates, {}, Keys::kFirstTwo};
}

constexpr auto kCommands = std::to_array<Command>({
    reads("type", 2, type),
    counts("exists"),
    counts("touch"),
    deletes("del"),
    deletes("unlink"),
    renames<true>("rename"),
    renames<false>("renamenx"),
});

}  // namespace

std::span<const Command> generic_commands() { return kCommands; }

}  // namespace tessera::gateway
