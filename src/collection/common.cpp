#include "collection/common.h"

#include <charconv>

namespace tessera::collection {
namespace {

// Draws that may repeat are not bounded by the collection's size.
constexpr int64_t kMostDraws = 1'000'000;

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

Span end_of(Run run, bool front, size_t count) {
  count = std::min(count, run.size());
  return front ? Span{0, count} : Span{run.size() - count, run.size()};
}

size_t limit_of_count(Args options) {
  size_t limit = 0;
  for (size_t i = 0; i < options.size(); i += 2) {
    if (!is(options[i], "limit") || i + 1 == options.size()) throw Refusal(kSyntaxError);
    limit = at_least(0, options[i + 1], "ERR LIMIT can't be negative");
  }
  return limit == 0 ? SIZE_MAX : limit;
}

std::vector<Bytes> sorted(std::vector<Bytes> names) {
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

std::vector<Bytes> sorted(Args names) {
  std::vector<Bytes> all(names.size());
  for (size_t i = 0; i < names.size(); ++i) all[i] = names[i];
  return sorted(std::move(all));
}

void remove_names(const Call& call, tessera_type type, NameOf name_of) {
  const Run run = call.key().open(type);
  Editor editor(run);
  size_t removed = 0;
  for (const Bytes name : sorted(call.args.from(1))) {
    const auto [position, found] = find_name(run, name_of, name);
    if (found) editor.drop({position, position + 1});
    removed += found ? 1 : 0;
  }
  if (removed > 0) call.key().store(type, std::move(editor));
  call.reply.count(removed);
}

std::vector<size_t> draw(size_t count, size_t size, Random& random) {
  if (count == 1 && size > 0) return {random.below(size)};
  std::vector<size_t> positions;
  for (size_t position = 0; position < size && positions.size() < count; ++position) {
    if (random.below(size - position) < count - positions.size()) positions.push_back(position);
  }
  return positions;
}

void reply_at_random(const Call& call, const Showing& showing) {
  const auto& [args, keys, reply, random] = call;
  if (args.size() == 1) {
    const Run run = call.key().open(showing.type);
    return run.empty() ? reply.null() : reply.bulk(showing.name_of(run[random.below(run.size())]));
  }
  if (args.size() > 2 && showing.with_values.empty()) throw Refusal(kSyntaxError);
  const int64_t count = integer_argument(args[1]);
  const bool with_values = args.size() == 3 && is(args[2], showing.with_values);
  if (args.size() > 2 && !with_values) throw Refusal(kSyntaxError);
  if (count < -kMostDraws) throw Lack("ERR value is out of range: at most 1000000 draws may repeat");
  const Run run = call.key().open(showing.type);
  std::vector<size_t> positions = draw(std::max<int64_t>(count, 0), run.size(), random);
  size_t bytes = 0;
  for (int64_t left = count; left < 0 && !run.empty(); ++left) {
    bytes += run[positions.emplace_back(random.below(run.size()))].size();
    if (bytes > kMaxReplyBytes) throw Lack(kReplyTooLarge);
  }
  with_values ? reply.pairs(positions.size()) : reply.array(positions.size());
  for (const size_t position : positions) {
    if (with_values) reply.pair();
    reply.bulk(showing.name_of(run[position]));
    if (with_values) showing.reply_with_value(run[position], reply);
  }
}

void scan(const Call& call, const Showing& showing) {
  const auto& [args, keys, reply, random] = call;
  uint64_t cursor = 0;
  const auto [stop, error] = std::from_chars(args[1].begin(), args[1].end(), cursor);
  if (error != std::errc{} || stop != args[1].end()) throw Refusal("ERR invalid cursor");
  const Run run = call.key().open(showing.type);
  Bytes pattern = "*";
  bool with_values = showing.reply_with_text != nullptr;
  for (size_t i = 2; i < args.size() && !run.empty(); ++i) {
    const bool has_operand = i + 1 < args.size();
    if (has_operand && is(args[i], "match")) {
      pattern = pattern_argument(args[++i]);
    } else if (!showing.no_values.empty() && is(args[i], showing.no_values)) {
      with_values = false;
    } else if (!has_operand || !is(args[i], "count") || integer_argument(args[i + 1]) < 1) {
      throw Refusal(kSyntaxError);
    } else {
      ++i;
    }
  }
  std::vector<Bytes> matches;
  for (size_t position = 0; position < run.size(); ++position) {
    if (glob_matches(pattern, showing.name_of(run[position]))) matches.push_back(run[position]);
  }
  reply.array(2);
  reply.bulk("0");
  reply.array(matches.size() * (with_values ? 2 : 1));
  for (const Bytes entry : matches) {
    reply.bulk(showing.name_of(entry));
    if (with_values) showing.reply_with_text(entry, reply);
  }
}

}  // namespace tessera::collection
