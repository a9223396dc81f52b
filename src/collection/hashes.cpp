// The commands on hashes. An entry is a field's length in 4 bytes, the field and its value. They are sorted
// by field.
#include <array>
#include <cmath>

#include "collection/common.h"

namespace tessera::collection {
namespace {

using Length = uint32_t;

Bytes field_of(Bytes entry) {
  return entry.size() < sizeof(Length) ? entry : entry.substr(sizeof(Length), load<Length>(entry.data()));
}
Bytes value_of(Bytes entry) { return {field_of(entry).end(), entry.end()}; }

std::optional<Bytes> look_up(Run run, Bytes field) {
  const auto [position, found] = find_name(run, field_of, field);
  return found ? std::optional(value_of(run[position])) : std::nullopt;
}

// Fields must come in their order. Returns whether this one is new.
bool put(Run run, Editor& editor, Bytes field, Bytes value) {
  const auto [position, found] = find_name(run, field_of, field);
  const auto length = static_cast<Length>(field.size());
  if (found) editor.drop({position, position + 1});
  editor.insert(position, {bytes_of(length), field, value});
  return !found;
}

void put_one(const Call& call, Run run, Bytes value) {
  Editor editor(run);
  put(run, editor, call.args[1], value);
  call.key().store(TESSERA_HASH, std::move(editor));
}

size_t put_all(const Call& call, Bytes name) {
  const Args args = call.args;
  if (args.size() % 2 == 0) throw wrong_arity(name);
  const Run run = call.key().open(TESSERA_HASH);
  std::vector<std::pair<Bytes, size_t>> fields;
  for (size_t i = 1; i < args.size(); i += 2) fields.emplace_back(args[i], i + 1);
  std::ranges::sort(fields);
  Editor editor(run);
  size_t added = 0;
  for (size_t i = 0; i < fields.size(); ++i) {
    const auto [field, value_at] = fields[i];
    const bool comes_again = i + 1 < fields.size() && fields[i + 1].first == field;
    if (!comes_again && put(run, editor, field, args[value_at])) ++added;
  }
  call.key().store(TESSERA_HASH, std::move(editor));
  return added;
}

void hset(const Call& call) { call.reply.count(put_all(call, "hset")); }

void hmset(const Call& call) {
  put_all(call, "hmset");
  call.reply.ok();
}

void hsetnx(const Call& call) {
  const Run run = call.key().open(TESSERA_HASH);
  const bool is_new = !look_up(run, call.args[1]);
  if (is_new) put_one(call, run, call.args[2]);
  call.reply.integer(is_new ? 1 : 0);
}

void hincrby(const Call& call) {
  const int64_t delta = integer_argument(call.args[2]);
  const Run run = call.key().open(TESSERA_HASH);
  const std::optional<int64_t> current = parse_integer(look_up(run, call.args[1]).value_or("0"));
  if (!current) throw Refusal("ERR hash value is not an integer");
  int64_t sum = 0;
  if (__builtin_add_overflow(*current, delta, &sum))
    throw Refusal("ERR increment or decrement would overflow");
  put_one(call, run, std::to_string(sum));
  call.reply.integer(sum);
}

void hincrbyfloat(const Call& call) {
  const std::optional<long double> delta = parse_float(call.args[2]);
  if (!delta) throw Refusal(kNoFloat);
  if (std::isinf(*delta)) throw Refusal("ERR value is NaN or Infinity");
  const Run run = call.key().open(TESSERA_HASH);
  const std::optional<long double> current = parse_float(look_up(run, call.args[1]).value_or("0"));
  if (!current) throw Refusal("ERR hash value is not a float");
  if (!std::isfinite(*current + *delta)) throw Refusal("ERR increment would produce NaN or Infinity");
  const std::string sum = format_float(*current + *delta);
  put_one(call, run, sum);
  call.reply.bulk(sum);
}

void hdel(const Call& call) { remove_names(call, TESSERA_HASH, field_of); }

void reply_with_values(const Call& call, Run run) {
  for (size_t i = 1; i < call.args.size(); ++i) {
    const std::optional<Bytes> value = look_up(run, call.args[i]);
    value ? call.reply.bulk(*value) : call.reply.null();
  }
}

void hget(const Call& call) { reply_with_values(call, call.key().open(TESSERA_HASH)); }

void hmget(const Call& call) {
  const Run run = call.key().open(TESSERA_HASH);
  call.reply.array(call.args.size() - 1);
  reply_with_values(call, run);
}

void hexists(const Call& call) {
  call.reply.integer(look_up(call.key().open(TESSERA_HASH), call.args[1]) ? 1 : 0);
}

void hstrlen(const Call& call) {
  call.reply.count(look_up(call.key().open(TESSERA_HASH), call.args[1]).value_or("").size());
}

template <bool Fields, bool Values>
void list(const Call& call) {
  const Run run = call.key().open(TESSERA_HASH);
  Fields&& Values ? call.reply.map(run.size()) : call.reply.array(run.size());
  for (size_t position = 0; position < run.size(); ++position) {
    if (Fields) call.reply.bulk(field_of(run[position]));
    if (Values) call.reply.bulk(value_of(run[position]));
  }
}

void show_value(Bytes entry, Sink& reply) { reply.bulk(value_of(entry)); }
constexpr Showing kShowing{TESSERA_HASH, field_of, show_value, show_value, "withvalues", "novalues"};

constexpr auto kCommands = std::to_array<Command>({
    {"hset", -4, hset, kWrites},
    {"hmset", -4, hmset, kWrites},
    {"hsetnx", 4, hsetnx, kWrites},
    {"hincrby", 4, hincrby, kAccumulates},
    {"hincrbyfloat", 4, hincrbyfloat, kAccumulates},
    {"hdel", -3, hdel, kWrites},
    {"hget", 3, hget},
    {"hmget", -3, hmget},
    {"hexists", 3, hexists},
    {"hstrlen", 3, hstrlen},
    {"hlen", 2, count_entries<TESSERA_HASH>},
    {"hkeys", 2, list<true, false>},
    {"hvals", 2, list<false, true>},
    {"hgetall", 2, list<true, true>},
    {"hrandfield", -2, [](const Call& call) { reply_at_random(call, kShowing); }},
    {"hscan", -3, [](const Call& call) { scan(call, kShowing); }},
});

}  // namespace

std::span<const Command> hash_commands() { return kCommands; }

}  // namespace tessera::collection
