// The commands on sets.
#include <array>

#include "gateway/command/collections.h"
#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

const Collection& set_in(Cell& cell) { return cell.collection(ValueType::kSet); }

void reply_with(const Collection& set, Reply& reply) {
  reply.set(set.size());
  for (const auto& entry : set) reply.bulk(entry.first);
}

void sadd(Args args, Cell& cell, Reply& reply) {
  reply.integer(static_cast<int64_t>(cell.put_all(set_of(args.from(1)))));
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
  cell.erase_all(ValueType::kSet, Collection::of(ValueType::kSet, popped));
}

void smove(Args args, Cells& cells, Reply& reply) {
  Cell& source = cells[args[0]];
  Cell& target = cells[args[1]];
  if (source.present()) target.expect(ValueType::kSet);
  const bool found = set_in(source).find(args[2]).has_value();
  if (found && &source != &target) {
    target.put_all(set_of(args.from(2)));  // First, because it may be refused.
    source.erase_all(ValueType::kSet, set_of(args.from(2)));
  }
  reply.integer(found ? 1 : 0);
}

enum class Algebra : uint8_t { kUnion, kIntersection, kDifference };

Collection combine(Algebra algebra, Args keys, Cells& cells) {
  for (size_t i = 0; i < keys.size(); ++i) cells[keys[i]].expect(ValueType::kSet);
  Collection result = set_in(cells[keys[0]]);
  for (size_t i = 1; i < keys.size(); ++i) {
    const Collection& other = set_in(cells[keys[i]]);
    if (algebra == Algebra::kUnion) result.put_all(other);
    if (algebra == Algebra::kDifference) result.erase_all(other);
    if (algebra == Algebra::kIntersection) result.keep_only(other);
    if (result.encoded().size() > kMaxReplyBytes) throw Overrun(kReplyTooLarge);
    cells.check_memory(2 * result.held_bytes());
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
  fresh.put_all(result);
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

void sscan(Args args, Cell& cell, Reply& reply) { scan_entries(args, cell, reply, ValueType::kSet); }

using enum Algebra;

constexpr auto kCommands = std::to_array<Command>({
    reads("smembers", 2, smembers),
    reads("scard", 2, count_entries<ValueType::kSet>),
    reads("sismember", 3, has_entry<ValueType::kSet>),
    reads("smismember", -3, smismember),
    reads("srandmember", -2, srandmember),
    reads("sscan", -3, sscan),
    writes("sadd", -3, sadd),
    writes("srem", -3, erase_entries<ValueType::kSet>),
    accumulates("spop", -2, spop),
    relates("smove", 4, smove, Keys::kFirstTwo, Command::kWrites),
    relates("sunion", -2, show<kUnion>, Keys::kAll),
    relates("sinter", -2, show<kIntersection>, Keys::kAll),
    relates("sdiff", -2, show<kDifference>, Keys::kAll),
    relates("sintercard", -3, sintercard, Keys::kCounted),
    relates("sunionstore", -3, keep<kUnion>, Keys::kAll, Command::kWrites),
    relates("sinterstore", -3, keep<kIntersection>, Keys::kAll, Command::kWrites),
    relates("sdiffstore", -3, keep<kDifference>, Keys::kAll, Command::kWrites),
});

}  // namespace

std::span<const Command> set_commands() { return kCommands; }

}  // namespace tessera::gateway
