// The commands on sets.
#include <array>

#include "gateway/command/collections.h"
#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

const Collection& set_in(Cell& cell) { return cell.collection(TESSERA_SET); }

void reply_with(const Collection& set, Reply& reply) {
  reply.set(set.size());
  for (const auto& entry : set) reply.bulk(entry.first);
}

void sadd(Args args, Cell& cell, Reply& reply) {
  reply.integer(static_cast<int64_t>(cell.put_all(TESSERA_SET, set_of(args.from(1)))));
}

void smembers(Args /*args*/, Cell& cell, Reply& reply) { reply_with(set_in(cell), reply); }

void smismember(Args args, Cell& cell, Reply& reply) {
  const Collection& set = set_in(cell);
  reply.array(args.size() - 1);
  for (size_t i = 1; i < args.size(); ++i) reply.integer(set.find(args[i]) ? 1 : 0);
}

void srandmember(Args args, Cell& cell, Reply& reply) {
  if (args.size() > 2) throw Refusal(kSyntaxError);
  const Picks picks = pick_at_random(set_in(cell), args.size() == 2 ? integer_argument(args[1]) : 1);
  if (args.size() == 2) reply.array(picks.size());
  if (args.size() == 1 && picks.empty()) reply.null();
  for (const uint32_t pick : picks) reply.bulk(set_in(cell)[pick].first);
}

void spop(Args args, Cell& cell, Reply& reply) {
  if (args.size() > 2) throw Refusal(kSyntaxError);
  const int64_t count = args.size() == 2 ? parse_integer(args[1]).value_or(-1) : 1;
  if (count < 0) throw Refusal("ERR value is out of range, must be positive");
  const Picks picks = pick_at_random(set_in(cell), count);
  if (args.size() == 2) reply.set(picks.size());
  if (args.size() == 1 && picks.empty()) reply.null();
  Collection::Entries popped;
  for (const uint32_t pick : picks) reply.bulk(popped.emplace_back(set_in(cell)[pick]).first);
  cell.erase_all(TESSERA_SET, Collection::of(Collection::Kind::kSet, popped));
}

void smove(Args args, Cells& cells, Reply& reply) {
  Cell& source = cells[args[0]];
  Cell& target = cells[args[1]];
  if (source.present()) target.expect(TESSERA_SET);
  const bool found = set_in(source).find(args[2]).has_value();
  if (found && &source != &target) {
    target.put_all(TESSERA_SET, set_of(args.from(2)));  // First, because it may be refused.
    source.erase_all(TESSERA_SET, set_of(args.from(2)));
  }
  reply.integer(found ? 1 : 0);
}

enum class Algebra : uint8_t { kUnion, kIntersection, kDifference };

Collection combine(Algebra algebra, Args keys, Cells& cells) {
  for (size_t i = 0; i < keys.size(); ++i) cells[keys[i]].expect(TESSERA_SET);
  Collection result = set_in(cells[keys[0]]);
  for (size_t i = 1; i < keys.size(); ++i) {
    const Collection& other = set_in(cells[keys[i]]);
    if (algebra == Algebra::kUnion) result.put_all(other);
    if (algebra == Algebra::kDifference) result.erase_all(other);
    if (algebra == Algebra::kIntersection) result.keep_only(other);
    cells.check_memory(cells[keys[i]]);
  }
  return result;
}

template <Algebra Which>
void show(Args args, Cells& cells, Reply& reply) {
  reply_with(combine(Which, args, cells), reply);
}

template <Algebra Which>
void keep(Args args, Cells& cells, Reply& reply) {
  const Collection result = combine(Which, args.from(1), cells);
  Cell fresh;
  fresh.put_all(TESSERA_SET, result);
  fresh.present() ? cells[args[0]].copy_from(fresh) : cells[args[0]].remove();
  reply.integer(static_cast<int64_t>(result.size()));
}

void sintercard(Args args, Cells& cells, Reply& reply) {
  const Args keys = args.from(1, integer_argument(args[0]));
  int64_t limit = 0;
  for (size_t i = 1 + keys.size(); i < args.size(); i += 2) {
    if (i + 1 == args.size() || !is(args[i], "limit")) throw Refusal(kSyntaxError);
    limit = parse_integer(args[i + 1]).value_or(-1);
    if (limit < 0) throw Refusal("ERR LIMIT can't be negative");
  }
  const auto count = static_cast<int64_t>(combine(Algebra::kIntersection, keys, cells).size());
  reply.integer(limit == 0 ? count : std::min(count, limit));
}

void sscan(Args args, Cell& cell, Reply& reply) { scan_entries(args, cell, reply, TESSERA_SET); }

using enum Algebra;

constexpr auto kCommands = std::to_array<Command>({
    reads("smembers", 2, smembers, TESSERA_SET),
    reads("scard", 2, count_entries<TESSERA_SET>, TESSERA_SET),
    reads("sismember", 3, has_entry<TESSERA_SET>, TESSERA_SET),
    reads("smismember", -3, smismember, TESSERA_SET),
    reads("srandmember", -2, srandmember, TESSERA_SET),
    reads("sscan", -3, sscan, TESSERA_SET),
    writes("sadd", -3, sadd, TESSERA_SET),
    writes("srem", -3, erase_entries<TESSERA_SET>, TESSERA_SET),
    accumulates("spop", -2, spop, TESSERA_SET),
    {.name = "smove", .arity = 4, .run = smove, .flags = Command::kWrites, .keys = Keys::kFirstTwo},
    {.name = "sunion", .arity = -2, .run = show<kUnion>, .keys = Keys::kAll},
    {.name = "sinter", .arity = -2, .run = show<kIntersection>, .keys = Keys::kAll},
    {.name = "sdiff", .arity = -2, .run = show<kDifference>, .keys = Keys::kAll},
    {.name = "sintercard", .arity = -3, .run = sintercard, .keys = Keys::kCounted},
    {.name = "sunionstore", .arity = -3, .run = keep<kUnion>, .flags = Command::kWrites, .keys = Keys::kAll},
    {.name = "sinterstore",
     .arity = -3,
     .run = keep<kIntersection>,
     .flags = Command::kWrites,
     .keys = Keys::kAll},
    {.name = "sdiffstore",
     .arity = -3,
     .run = keep<kDifference>,
     .flags = Command::kWrites,
     .keys = Keys::kAll},
});

}  // namespace

std::span<const Command> set_commands() { return kCommands; }

}  // namespace tessera::gateway
