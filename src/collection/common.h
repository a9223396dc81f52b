// What the commands of several types share.
#pragma once

#include <functional>

#include "collection/command.h"

namespace tessera::collection {

constexpr auto kReads = Command::Effect::kReads;
constexpr auto kWrites = Command::Effect::kWrites;
constexpr auto kAccumulates = Command::Effect::kAccumulates;

// ---- Arguments ----

// Throws `refusal` unless the word is an integer of at least `least`.
int64_t at_least(int64_t least, Bytes word, const char* refusal);
// The count that may follow a pop's key.
std::optional<size_t> pop_count(Args args);
// Between two positions, both included, of which a negative one counts from the end.
Span between(int64_t first, int64_t last, size_t size);

KeyPlaces first_two(Args args);
// The keys of LMPOP and ZMPOP.
KeyPlaces keys_to_pop(Args args);

// What follows those keys.
struct PopOfMany {
  bool from_front;
  size_t count;
};
PopOfMany pop_of_many(const Call& call, Bytes front, Bytes back);
// So many entries at one end, or all.
Span end_of(Run run, bool front, size_t count);

// The LIMIT of SINTERCARD and ZINTERCARD.
size_t limit_of_count(Args options);

// ---- Entries that are sorted by name, as in a hash or a set ----

using NameOf = Bytes (*)(Bytes entry);

struct Place {
  size_t position;
  bool found;
};
inline Place find_name(Run run, NameOf name_of, Bytes name) {
  const size_t position = run.count_leading([&](Bytes entry) { return name_of(entry) < name; });
  return {position, position < run.size() && name_of(run[position]) == name};
}

// Sorted, and each once.
std::vector<Bytes> sorted(std::vector<Bytes> names);
std::vector<Bytes> sorted(Args names);
// HDEL and SREM.
void remove_names(const Call& call, tessera_type type, NameOf name_of);

// ---- Whole commands ----

template <tessera_type Type>
void count_entries(const Call& call) {
  call.reply.count(call.key().open(Type).size());
}

// So many different positions, or all, in their order.
std::vector<size_t> draw(size_t count, size_t size, Random& random);

// How a type shows its entries.
struct Showing {
  tessera_type type;
  NameOf name_of;
  void (*reply_with_value)(Bytes entry, Sink& reply) = nullptr;  // Null for a set.
  void (*reply_with_text)(Bytes entry, Sink& reply) = nullptr;   // The same, as a scan gives it.
  Bytes with_values;  // The options that ask for that, and against.
  Bytes no_values;
};
// HRANDFIELD, SRANDMEMBER and ZRANDMEMBER.
void reply_at_random(const Call& call, const Showing& showing);
// HSCAN, SSCAN and ZSCAN. The first page has everything, as it has in Redis for a small collection.
void scan(const Call& call, const Showing& showing);

}  // namespace tessera::collection
