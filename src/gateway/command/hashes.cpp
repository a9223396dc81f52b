// The commands on hashes.
#include <array>

#include "gateway/command/collections.h"
#include "gateway/command/numbers.h"

namespace tessera::gateway {
namespace {

const Collection& hash_in(Cell& cell) { return cell.collection(TESSERA_HASH); }

void put_field(Cell& cell, Bytes field, Bytes value) {
  cell.put_all(TESSERA_HASH, Collection::of(Collection::Kind::kHash, {{field, value}}));
}

size_t put_pairs(Bytes name, Args args, Cell& cell) {
  if (args.size() % 2 == 0) throw wrong_arity(name);
  Collection::Entries pairs;
  for (size_t i = 1; i < args.size(); i += 2) pairs.emplace_back(args[i], args[i + 1]);
  return cell.put_all(TESSERA_HASH, Collection::of(Collection::Kind::kHash, pairs));
}

void hset(Args args, Cell& cell, Reply& reply) {
  reply.integer(static_cast<int64_t>(put_pairs("hset", args, cell)));
}

void hmset(Args args, Cell& cell, Reply& reply) {
  put_pairs("hmset", args, cell);
  reply.ok();
}

void hsetnx(Args args, Cell& cell, Reply& reply) {
  const bool is_new = !hash_in(cell).find(args[1]);
  if (is_new) put_field(cell, args[1], args[2]);
  reply.integer(is_new ? 1 : 0);
}

void hget(Args args, Cell& cell, Reply& reply) { reply.bulk_or_null(hash_in(cell).find(args[1])); }

void hmget(Args args, Cell& cell, Reply& reply) {
  const Collection& hash = hash_in(cell);
  reply.array(args.size() - 1);
  for (size_t i = 1; i < args.size(); ++i) reply.bulk_or_null(hash.find(args[i]));
}

void hstrlen(Args args, Cell& cell, Reply& reply) {
  reply.integer(static_cast<int64_t>(hash_in(cell).find(args[1]).value_or("").size()));
}

template <bool Fields, bool Values>
void list(Args /*args*/, Cell& cell, Reply& reply) {
  const Collection& hash = hash_in(cell);
  Fields&& Values ? reply.map(hash.size()) : reply.array(hash.size());
  for (const auto& [field, value] : hash) {
    if (Fields) reply.bulk(field);
    if (Values) reply.bulk(value);
  }
}

void hincrby(Args args, Cell& cell, Reply& reply) {
  const int64_t delta = integer_argument(args[2]);
  const std::optional<int64_t> current = parse_integer(hash_in(cell).find(args[1]).value_or("0"));
  if (!current) throw Refusal("ERR hash value is not an integer");
  const int64_t sum = integer_sum(*current, delta);
  put_field(cell, args[1], std::to_string(sum));
  reply.integer(sum);
}

void hincrbyfloat(Args args, Cell& cell, Reply& reply) {
  const long double delta = float_argument(args[2]);
  if (!std::isfinite(delta)) throw Refusal("ERR value is NaN or Infinity");
  const std::optional<long double> current = parse_float(hash_in(cell).find(args[1]).value_or("0"));
  if (!current) throw Refusal("ERR hash value is not a float");
  const std::string sum = float_sum(*current, delta);
  put_field(cell, args[1], sum);
  reply.bulk(sum);
}

void hrandfield(Args args, Cell& cell, Reply& reply) {
  const int64_t count = args.size() > 1 ? integer_argument(args[1]) : 1;
  const bool with_values = args.size() > 2;
  if (args.size() > 3 || (with_values && !is(args[2], "withvalues"))) throw Refusal(kSyntaxError);
  const Collection& hash = hash_in(cell);
  const Picks picks = pick_at_random(hash, count);
  if (args.size() == 1) return picks.empty() ? reply.null() : reply.bulk(hash[picks[0]].first);
  const bool nested = with_values && reply.protocol() == Protocol::kResp3;
  reply.array(with_values && !nested ? 2 * picks.size() : picks.size());
  for (const uint32_t pick : picks) {
    if (nested) reply.array(2);
    reply.bulk(hash[pick].first);
    if (with_values) reply.bulk(hash[pick].second);
  }
}

void hscan(Args args, Cell& cell, Reply& reply) { scan_entries(args, cell, reply, TESSERA_HASH); }

constexpr auto kCommands = std::to_array<Command>({
    reads("hget", 3, hget, TESSERA_HASH),
    reads("hmget", -3, hmget, TESSERA_HASH),
    reads("hgetall", 2, list<true, true>, TESSERA_HASH),
    reads("hkeys", 2, list<true, false>, TESSERA_HASH),
    reads("hvals", 2, list<false, true>, TESSERA_HASH),
    reads("hlen", 2, count_entries<TESSERA_HASH>, TESSERA_HASH),
    reads("hexists", 3, has_entry<TESSERA_HASH>, TESSERA_HASH),
    reads("hstrlen", 3, hstrlen, TESSERA_HASH),
    reads("hrandfield", -2, hrandfield, TESSERA_HASH),
    reads("hscan", -3, hscan, TESSERA_HASH),
    writes("hset", -4, hset, TESSERA_HASH),
    writes("hmset", -4, hmset, TESSERA_HASH),
    writes("hsetnx", 4, hsetnx, TESSERA_HASH),
    writes("hdel", -3, erase_entries<TESSERA_HASH>, TESSERA_HASH),
    accumulates("hincrby", 4, hincrby, TESSERA_HASH),
    accumulates("hincrbyfloat", 4, hincrbyfloat, TESSERA_HASH),
});

}  // namespace

std::span<const Command> hash_commands() { return kCommands; }

}  // namespace tessera::gateway
