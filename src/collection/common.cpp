#include "collection/common.h"

#include <charconv>
#include <set>

namespace tessera::collection {
namespace {

// Draws that may repeat are not bounded by the collection's size.
constexpr int64_t kMostDraws = 1'000'000;
// A scan's COUNT is a hint.
constexpr int64_t kLeastScanned = 256;
constexpr int64_t kMostScanned = 65'536;

// A command that runs again on a slightly other size then needs the pages that it has just had fetched.
size_t position_below(size_t size, Random& random) {
  return static_cast<size_t>((static_cast<__uint128_t>(random.next()) * size) >> 64);
}

}  // namespace

int64_t at_least(int64_t least, Bytes word, const char* refusal) {
  const std::optional<int64_t> value = parse_integer(word);
  if (!value || *value < least) throw Refusal(refusal);
  return *value;
}

std::optional<size_t> pop_count(Args args) {
  if (args.size() > 2) throw Refusal(kSyntaxError);
  if (args.size() == 1) return std::nullopt;
  return at_least(0, args[1], "ERR value is out of range, must be positive");
}

Span between(int64_t first, int64_t last, size_t size) {
  const auto length = static_cast<int64_t>(size);
  first = first < 0 ? std::max<int64_t>(0, first + length) : first;
  last = last < 0 ? last + length : std::min(last, length - 1);
  return first > last ? Span{} : Span{static_cast<size_t>(first), static_cast<size_t>(last + 1)};
}

KeyPlaces first_two(Args /*args*/) { return {0, 2}; }

KeyPlaces keys_to_pop(Args args) {
  const size_t count = at_least(1, args[0], "ERR numkeys should be greater than 0");
  if (count >= args.size() - 1) throw Refusal(kSyntaxError);
  return {1, count};
}

PopOfMany pop_of_many(const Call& call, Bytes front, Bytes back) {
  const Args options = call.args.from(1 + call.keys.size());
  if (!is(options[0], front) && !is(options[0], back)) throw Refusal(kSyntaxError);
  const bool counts = options.size() >= 3 && is(options[1], "count");
  const size_t count = counts ? at_least(1, options[2], "ERR count should be greater than 0") : 1;
  if (options.size() != (counts ? 3 : 1)) throw Refusal(kSyntaxError);
  return {is(options[0], front), count};
}

Span end_of(const Entries& entries, bool front, size_t count) {
  count = std::min(count, entries.size());
  return front ? Span{0, count} : Span{entries.size() - count, entries.size()};
}

EntryList pop_from(Holder& key, const Entries& entries, bool front, size_t count) {
  const Span span = end_of(entries, front, count);
  remove_span(key, entries, span);
  EntryList popped = entries.slice(span);
  if (!front) std::ranges::reverse(popped);
  return popped;
}

void remove_span(Holder& key, const Entries& entries, Span span) {
  Editor editor(entries);
  editor.drop(span);
  key.store(editor);
}

size_t limit_of_count(Args options) {
  size_t limit = 0;
  for (size_t i = 0; i < options.size(); i += 2) {
    if (!is(options[i], "limit") || i + 1 == options.size()) throw Refusal(kSyntaxError);
    limit = at_least(0, options[i + 1], "ERR LIMIT can't be negative");
  }
  return limit == 0 ? SIZE_MAX : limit;
}

EntryList listed(Args words) {
  EntryList all(words.size());
  for (size_t i = 0; i < words.size(); ++i) all[i] = words[i];
  return all;
}

EntryList sorted(EntryList names) {
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

void remove_names(const Call& call, tessera_type type) {
  const Entries entries = call.key().open(type);
  Editor editor(entries);
  size_t removed = 0;
  for (const std::optional<Bytes>& entry : entries.find(sorted(listed(call.args.from(1))))) {
    if (entry) editor.remove(*entry);
    removed += entry ? 1 : 0;
  }
  call.key().store(editor);
  call.reply.count(removed);
}

std::vector<size_t> draw(size_t count, size_t size, Random& random) {
  if (std::min(count, size) > kMostDraws)
    throw Overrun("ERR value is out of range: at most 1000000 entries may be drawn");
  if (count < size / 8) {
    std::set<size_t> drawn;
    while (drawn.size() < count) drawn.insert(position_below(size, random));
    return {drawn.begin(), drawn.end()};
  }
  std::vector<size_t> positions;
  for (size_t position = 0; position < size && positions.size() < count; ++position) {
    if (random.below(size - position) < count - positions.size()) positions.push_back(position);
  }
  return positions;
}

void reply_at_random(const Call& call, const Showing& showing) {
  const auto& [args, keys, reply, random] = call;
  if (args.size() == 1) {
    const Entries entries = call.key().open(showing.type);
    if (entries.empty()) return reply.null();
    return reply.bulk(name_of(showing.type, entries[position_below(entries.size(), random)]));
  }
  if (args.size() > 2 && showing.with_values.empty()) throw Refusal(kSyntaxError);
  const int64_t count = integer_argument(args[1]);
  const bool with_values = args.size() == 3 && is(args[2], showing.with_values);
  if (args.size() > 2 && !with_values) throw Refusal(kSyntaxError);
  if (count < -kMostDraws) throw Overrun("ERR value is out of range: at most 1000000 draws may repeat");
  const Entries entries = call.key().open(showing.type);
  std::vector<size_t> positions = draw(std::max<int64_t>(count, 0), entries.size(), random);
  for (int64_t left = count; left < 0 && !entries.empty(); ++left)
    positions.push_back(position_below(entries.size(), random));
  const EntryList drawn = entries.pick(positions);
  size_t bytes = 0;
  for (const Bytes entry : drawn) bytes += entry.size();
  if (bytes > kMaxReplyBytes) throw Overrun(kReplyTooLarge);
  with_values ? reply.pairs(drawn.size()) : reply.array(drawn.size());
  for (const Bytes entry : drawn) {
    if (with_values) reply.pair();
    reply.bulk(name_of(showing.type, entry));
    if (with_values) showing.reply_with_value(entry, reply);
  }
}

void scan(const Call& call, const Showing& showing) {
  const auto& [args, keys, reply, random] = call;
  uint64_t cursor = 0;
  const auto [stop, error] = std::from_chars(args[1].begin(), args[1].end(), cursor);
  if (error != std::errc{} || stop != args[1].end()) throw Refusal("ERR invalid cursor");
  const Entries entries = call.key().open(showing.type);
  int64_t count = 0;
  Bytes pattern = "*";
  bool with_values = showing.reply_with_text != nullptr;
  for (size_t i = 2; i < args.size() && !entries.empty(); ++i) {
    const bool has_operand = i + 1 < args.size();
    if (has_operand && is(args[i], "match")) {
      pattern = pattern_argument(args[++i]);
    } else if (!showing.no_values.empty() && is(args[i], showing.no_values)) {
      with_values = false;
    } else if (!has_operand || !is(args[i], "count") || integer_argument(args[i + 1]) < 1) {
      throw Refusal(kSyntaxError);
    } else {
      count = integer_argument(args[++i]);
    }
  }
  std::vector<Bytes> matches;
  for (const Bytes entry : entries.scan(cursor, std::clamp(count, kLeastScanned, kMostScanned))) {
    if (glob_matches(pattern, name_of(showing.type, entry))) matches.push_back(entry);
  }
  reply.array(2);
  reply.bulk(std::to_string(cursor));
  reply.array(matches.size() * (with_values ? 2 : 1));
  for (const Bytes entry : matches) {
    reply.bulk(name_of(showing.type, entry));
    if (with_values) showing.reply_with_text(entry, reply);
  }
}

}  // namespace tessera::collection
