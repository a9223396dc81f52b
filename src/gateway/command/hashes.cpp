// The commands on hashes.
#include <array>
#include <unordered_set>

#include "gateway/command/collections.h"
#include "gateway/command/numbers.h"

namespace tessera::gateway {
namespace {

const Collection& hash_in(Cell& cell) { return cell.collection(ValueType::kHash); }

void put_field(Cell& cell, Bytes field, Bytes value) {
  cell.put_all(Collection::of(ValueType::kHash, {{field, value}}));
}

size_t put_pairs(Bytes name, Args args, Cell& cell) {
  if (args.size() % 2 == 0) throw wrong_arity(name);
  Collection::Entries pairs;
  for (size_t i = 1; i < args.size(); i += 2) pairs.emplace_back(args[i], args[i + 1]);
  return cell.put_all(Collection::of(ValueType::kHash, pairs));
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

void hgetdel(Args args, Cell& cell, Reply& reply) {
  if (!is(args[1], "fields")) throw Refusal(kSyntaxError);
  const Args fields = args.from(3);
  if (std::cmp_not_equal(integer_argument(args[2]), fields.size()))
    throw Refusal("ERR numfields should be greater than 0 and match the provided number of fields");
  const Collection& hash = hash_in(cell);
  std::unordered_set<Bytes> taken;
  reply.array(fields.size());
  for (size_t i = 0; i < fields.size(); ++i) {
    const std::optional<Bytes> value = hash.find(fields[i]);
    reply.bulk_or_null(value && taken.insert(fields[i]).second ? value : std::nullopt);
  }
  cell.erase_all(ValueType::kHash, set_of(fields));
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

void hscan(Args args, Cell& cell, Reply& reply) { scan_entries(args, cell, reply, ValueType::kHash); }

constexpr auto kCommands = std::to_array<Command>({
    reads("hget", 3, hget),
    reads("hmget", -3, hmget),
    reads("hgetall", 2, list<true, true>),
    reads("hkeys", 2, list<true, false>),
    reads("hvals", 2, list<false, true>),
    reads("hlen", 2, count_entries<ValueType::kHash>),
    reads("hexists", 3, has_entry<ValueType::kHash>),
    reads("hstrlen", 3, hstrlen),
    reads("hrandfield", -2, hrandfield),
    reads("hscan", -3, hscan),
    writes("hset", -4, hset),
    writes("hmset", -4, hmset),
    writes("hgetdel", -5, hgetdel),
    writes("hsetnx", 4, hsetnx),
    writes("hdel", -3, erase_entries<ValueType::kHash>),
    accumulates("hincrby", 4, hincrby),
    accumulates("hincrbyfloat", 4, hincrbyfloat),
});

}  // namespace

std::span<const Command> hash_commands() { return kCommands; }

}  // namespace tessera::gateway
