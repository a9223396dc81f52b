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
Span end_of(const Entries& entries, bool front, size_t count);
// Removes them, and returns them from that end inwards.
EntryList pop_from(Holder& key, const Entries& entries, bool front, size_t count);
void remove_span(Holder& key, const Entries& entries, Span span);

// The LIMIT of SINTERCARD and ZINTERCARD.
size_t limit_of_count(Args options);

// ---- Fields and members ----

EntryList listed(Args words);
// Sorted, and each once.
EntryList sorted(EntryList names);

// ---- Whole commands ----

template <tessera_type Type>
void count_entries(const Call& call) {
  call.reply.count(call.key().open(Type).size());
}

// HDEL, SREM and ZREM.
void remove_names(const Call& call, tessera_type type);

// So many different positions, or all, in their order.
std::vector<size_t> draw(size_t count, size_t size, Random& random);

// How a type shows its entries.
struct Showing {
  tessera_type type;
  void (*reply_with_value)(Bytes entry, Sink& reply) = nullptr;  // Null for a set.
  void (*reply_with_text)(Bytes entry, Sink& reply) = nullptr;   // The same, as a scan gives it.
  Bytes with_values;  // The options that ask for that, and against.
  Bytes no_values;
};
// HRANDFIELD, SRANDMEMBER and ZRANDMEMBER.
void reply_at_random(const Call& call, const Showing& showing);
// HSCAN, SSCAN and ZSCAN. A whole head gives everything in the first page, as a small collection does in
// Redis.
void scan(const Call& call, const Showing& showing);

}  // namespace tessera::collection
