// The commands on lists.
#include <array>

#include "collection/common.h"

namespace tessera::collection {
namespace {

bool is_left(Bytes side) {
  if (!is(side, "left") && !is(side, "right")) throw Refusal(kSyntaxError);
  return is(side, "left");
}

std::optional<size_t> position_at(const Entries& list, Bytes word) {
  const int64_t index = integer_argument(word);
  const Span span = between(index, index, list.size());
  return span.size() == 1 ? std::optional(span.first) : std::nullopt;
}

template <bool Left, bool Creates>
void push(const Call& call) {
  const Entries list = call.key().open(TESSERA_LIST);
  if (list.empty() && !Creates) return call.reply.integer(0);
  const Args elements = call.args.from(1);
  Editor editor(list);
  for (size_t i = 0; i < elements.size(); ++i) editor.push(Left, elements[i]);
  call.key().store(editor);
  call.reply.count(list.size() + elements.size());
}

void reply_with(const EntryList& elements, Sink& reply) {
  reply.array(elements.size());
  for (const Bytes element : elements) reply.bulk(element);
}

template <bool Left>
void pop(const Call& call) {
  if (call.args.size() > 2) throw wrong_arity(Left ? "lpop" : "rpop");
  const std::optional<size_t> count = pop_count(call.args);
  const Entries list = call.key().open(TESSERA_LIST);
  if (list.empty()) return count ? call.reply.null_array() : call.reply.null();
  const EntryList popped = pop_from(call.key(), list, Left, count.value_or(1));
  count ? reply_with(popped, call.reply) : call.reply.bulk(popped.front());
}

void lmpop(const Call& call) {
  const auto [left, count] = pop_of_many(call, "left", "right");
  for (size_t i = 0; i < call.keys.size(); ++i) {
    const Entries list = call.keys[i].open(TESSERA_LIST);
    if (list.empty()) continue;
    const EntryList popped = pop_from(call.keys[i], list, left, count);
    call.reply.array(2);
    call.reply.bulk(call.args[1 + i]);
    return reply_with(popped, call.reply);
  }
  call.reply.null_array();
}

void move_one(const Call& call, bool from_left, bool to_left) {
  const Entries source = call.key().open(TESSERA_LIST);
  if (source.empty()) return call.reply.null();
  const Entries target = call.target().open(TESSERA_LIST);
  const Span taken = end_of(source, from_left, 1);
  const Bytes element = source[taken.first];
  Editor editor(target);
  call.args[0] == call.args[1] ? editor.drop(taken) : remove_span(call.key(), source, taken);
  editor.push(to_left, element);
  call.target().store(editor);
  call.reply.bulk(element);
}

void lmove(const Call& call) { move_one(call, is_left(call.args[2]), is_left(call.args[3])); }
void rpoplpush(const Call& call) { move_one(call, false, true); }

void lindex(const Call& call) {
  const Entries list = call.key().open(TESSERA_LIST);
  const std::optional<size_t> position = list.empty() ? std::nullopt : position_at(list, call.args[1]);
  position ? call.reply.bulk(list[*position]) : call.reply.null();
}

void lset(const Call& call) {
  const Entries list = call.key().open(TESSERA_LIST);
  if (list.empty()) throw Refusal("ERR no such key");
  const std::optional<size_t> position = position_at(list, call.args[1]);
  if (!position) throw Refusal("ERR index out of range");
  Editor editor(list);
  editor.replace(*position, call.args[2]);
  call.key().store(editor);
  call.reply.ok();
}

std::pair<Entries, Span> open_range(const Call& call) {
  const int64_t first = integer_argument(call.args[1]);
  const int64_t last = integer_argument(call.args[2]);
  const Entries list = call.key().open(TESSERA_LIST);
  return {list, between(first, last, list.size())};
}

void lrange(const Call& call) {
  const auto [list, span] = open_range(call);
  reply_with(list.slice(span), call.reply);
}

void ltrim(const Call& call) {
  const auto [list, kept] = open_range(call);
  Editor editor(list);
  editor.drop({0, kept.first});
  editor.drop({kept.end, list.size()});
  call.key().store(editor);
  call.reply.ok();
}

struct Search {
  bool forwards = true;
  size_t skipped = 0;  // Of the first matches.
  size_t most = SIZE_MAX;
  size_t reach = SIZE_MAX;

  // It takes ever longer slices, so that an early match needs few pages and a late one few fetches.
  std::vector<size_t> positions_of(Bytes element, const Entries& list) const {
    constexpr size_t kFirstSlice = 64;
    std::vector<size_t> positions;
    const size_t size = list.size();
    for (size_t i = 0, seen = 0; i < std::min(size, reach) && positions.size() < most;) {
      const size_t end = std::min({size, reach, (4 * i) + kFirstSlice});
      const Span span = forwards ? Span{i, end} : Span{size - end, size - i};
      const EntryList elements = list.slice(span);
      for (; i < end && positions.size() < most; ++i) {
        const size_t position = forwards ? i : size - 1 - i;
        if (elements[position - span.first] == element && seen++ >= skipped) positions.push_back(position);
      }
    }
    return positions;
  }
};

size_t magnitude(int64_t number) { return number < 0 ? -static_cast<size_t>(number) : number; }
size_t unless_zero(size_t limit) { return limit == 0 ? SIZE_MAX : limit; }

void lrem(const Call& call) {
  const int64_t count = integer_argument(call.args[1]);
  const Entries list = call.key().open(TESSERA_LIST);
  std::vector<size_t> positions =
      Search{.forwards = count >= 0, .most = unless_zero(magnitude(count))}.positions_of(call.args[2], list);
  std::ranges::sort(positions);
  Editor editor(list);
  for (const size_t position : positions) editor.drop({position, position + 1});
  call.key().store(editor);
  call.reply.count(positions.size());
}

void linsert(const Call& call) {
  const bool after = is(call.args[1], "after");
  if (!after && !is(call.args[1], "before")) throw Refusal(kSyntaxError);
  const Entries list = call.key().open(TESSERA_LIST);
  const std::vector<size_t> pivots = Search{.most = 1}.positions_of(call.args[2], list);
  if (pivots.empty()) return call.reply.integer(list.empty() ? 0 : -1);
  Editor editor(list);
  editor.insert(pivots.front() + (after ? 1 : 0), call.args[3]);
  call.key().store(editor);
  call.reply.count(list.size() + 1);
}

void lpos(const Call& call) {
  const Args args = call.args;
  Search search{.most = 1};
  bool counts = false;
  for (size_t i = 2; i < args.size(); i += 2) {
    if (i + 1 == args.size()) throw Refusal(kSyntaxError);
    if (is(args[i], "rank")) {
      const int64_t rank = integer_argument(args[i + 1]);
      if (rank == INT64_MIN) throw Refusal("ERR value is out of range");
      if (rank == 0) {
        throw Refusal(
            "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use "
            "negative to start from the end of the list");
      }
      search.forwards = rank > 0;
      search.skipped = magnitude(rank) - 1;
    } else if (is(args[i], "count")) {
      search.most = unless_zero(at_least(0, args[i + 1], "ERR COUNT can't be negative"));
      counts = true;
    } else if (is(args[i], "maxlen")) {
      search.reach = unless_zero(at_least(0, args[i + 1], "ERR MAXLEN can't be negative"));
    } else {
      throw Refusal(kSyntaxError);
    }
  }
  const std::vector<size_t> positions = search.positions_of(args[1], call.key().open(TESSERA_LIST));
  if (!counts && positions.empty()) return call.reply.null();
  if (counts) call.reply.array(positions.size());
  for (const size_t position : positions) call.reply.count(position);
}

constexpr auto kCommands = std::to_array<Command>({
    {"lpush", -3, push<true, true>, kAccumulates},
    {"rpush", -3, push<false, true>, kAccumulates},
    {"lpushx", -3, push<true, false>, kAccumulates},
    {"rpushx", -3, push<false, false>, kAccumulates},
    {"lpop", -2, pop<true>, kAccumulates},
    {"rpop", -2, pop<false>, kAccumulates},
    {"lmpop", -4, lmpop, kAccumulates, keys_to_pop},
    {"lmove", 5, lmove, kAccumulates, first_two},
    {"rpoplpush", 3, rpoplpush, kAccumulates, first_two},
    {"lset", 4, lset, kWrites},
    {"ltrim", 4, ltrim, kAccumulates},
    {"lrem", 4, lrem, kAccumulates},
    {"linsert", 5, linsert, kAccumulates},
    {"llen", 2, count_entries<TESSERA_LIST>},
    {"lindex", 3, lindex},
    {"lrange", 4, lrange},
    {"lpos", -3, lpos},
});

}  // namespace

std::span<const Command> list_commands() { return kCommands; }

}  // namespace tessera::collection
