// The commands on hashes.
#include <array>
#include <cmath>

#include "collection/common.h"

namespace tessera::collection {
namespace {

void put(Editor& editor, Bytes field, Bytes value, std::optional<Bytes> old) {
  editor.put({bytes_of(static_cast<FieldLength>(field.size())), field, value}, old);
}

// The field that a command names first.
class Field {
 public:
  explicit Field(const Call& call)
      : call_(call), hash_(call.key().open(TESSERA_HASH)), entry_(hash_.find(call.args[1])) {}

  bool exists() const { return entry_.has_value(); }
  Bytes value_or(Bytes absent) const { return entry_ ? value_of(*entry_) : absent; }
  void set(Bytes value) const {
    Editor editor(hash_);
    put(editor, call_.args[1], value, entry_);
    call_.key().store(editor);
  }

 private:
  const Call& call_;
  Entries hash_;
  std::optional<Bytes> entry_;
};

size_t put_all(const Call& call, Bytes name) {
  const Args args = call.args;
  if (args.size() % 2 == 0) throw wrong_arity(name);
  const Entries hash = call.key().open(TESSERA_HASH);
  boost::container::small_vector<std::pair<Bytes, size_t>, 4> given;
  for (size_t i = 1; i < args.size(); i += 2) given.emplace_back(args[i], i + 1);
  std::ranges::sort(given);
  EntryList fields;
  for (const auto& [field, value_at] : given) fields.push_back(field);
  const Findings old = hash.find(fields);
  Editor editor(hash);
  size_t added = 0;
  for (size_t i = 0; i < fields.size(); ++i) {
    if (i + 1 < fields.size() && fields[i + 1] == fields[i]) continue;
    put(editor, fields[i], args[given[i].second], old[i]);
    added += old[i] ? 0 : 1;
  }
  call.key().store(editor);
  return added;
}

void hset(const Call& call) { call.reply.count(put_all(call, "hset")); }

void hmset(const Call& call) {
  put_all(call, "hmset");
  call.reply.ok();
}

void hsetnx(const Call& call) {
  const Field field(call);
  if (!field.exists()) field.set(call.args[2]);
  call.reply.integer(field.exists() ? 0 : 1);
}

void hincrby(const Call& call) {
  const int64_t delta = integer_argument(call.args[2]);
  const Field field(call);
  const std::optional<int64_t> current = parse_integer(field.value_or("0"));
  if (!current) throw Refusal("ERR hash value is not an integer");
  int64_t sum = 0;
  if (__builtin_add_overflow(*current, delta, &sum))
    throw Refusal("ERR increment or decrement would overflow");
  field.set(std::to_string(sum));
  call.reply.integer(sum);
}

void hincrbyfloat(const Call& call) {
  const std::optional<long double> delta = parse_float(call.args[2]);
  if (!delta) throw Refusal(kNoFloat);
  if (std::isinf(*delta)) throw Refusal("ERR value is NaN or Infinity");
  const Field field(call);
  const std::optional<long double> current = parse_float(field.value_or("0"));
  if (!current) throw Refusal("ERR hash value is not a float");
  if (!std::isfinite(*current + *delta)) throw Refusal("ERR increment would produce NaN or Infinity");
  const std::string sum = format_float(*current + *delta);
  field.set(sum);
  call.reply.bulk(sum);
}

void hdel(const Call& call) { remove_names(call, TESSERA_HASH); }

template <bool Several>
void hget(const Call& call) {
  const Findings found = call.key().open(TESSERA_HASH).find(listed(call.args.from(1)));
  if (Several) call.reply.array(found.size());
  for (const std::optional<Bytes>& entry : found)
    entry ? call.reply.bulk(value_of(*entry)) : call.reply.null();
}

void hexists(const Call& call) { call.reply.integer(Field(call).exists() ? 1 : 0); }
void hstrlen(const Call& call) { call.reply.count(Field(call).value_or("").size()); }

template <bool Fields, bool Values>
void list(const Call& call) {
  const EntryList entries = call.key().open(TESSERA_HASH).all();
  Fields&& Values ? call.reply.map(entries.size()) : call.reply.array(entries.size());
  for (const Bytes entry : entries) {
    if (Fields) call.reply.bulk(field_of(entry));
    if (Values) call.reply.bulk(value_of(entry));
  }
}

void show_value(Bytes entry, Sink& reply) { reply.bulk(value_of(entry)); }
constexpr Showing kShowing{TESSERA_HASH, show_value, show_value, "withvalues", "novalues"};

constexpr auto kCommands = std::to_array<Command>({
    {"hset", -4, hset, kWrites},
    {"hmset", -4, hmset, kWrites},
    {"hsetnx", 4, hsetnx, kWrites},
    {"hincrby", 4, hincrby, kAccumulates},
    {"hincrbyfloat", 4, hincrbyfloat, kAccumulates},
    {"hdel", -3, hdel, kWrites},
    {"hget", 3, hget<false>},
    {"hmget", -3, hget<true>},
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
