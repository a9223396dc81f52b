// The commands on lists. An entry is an element, and they lie from left to right.
#include <array>

#include "collection/common.h"

namespace tessera::collection {
namespace {

bool is_left(Bytes side) {
  if (!is(side, "left") && !is(side, "right")) throw Refusal(kSyntaxError);
  return is(side, "left");
}

std::optional<size_t> position_at(Run run, Bytes word) {
  const int64_t index = integer_argument(word);
  const Span span = between(index, index, run.size());
  return span.size() == 1 ? std::optional(span.first) : std::nullopt;
}

template <bool Left, bool Creates>
void push(const Call& call) {
  const Run run = call.key().open(TESSERA_LIST);
  if (run.empty() && !Creates) return call.reply.integer(0);
  const Args elements = call.args.from(1);
  Editor editor(run);
  for (size_t i = 0; i < elements.size(); ++i)
    editor.insert(Left ? 0 : run.size(), {elements[Left ? elements.size() - 1 - i : i]});
  call.key().store(TESSERA_LIST, std::move(editor));
  call.reply.count(run.size() + elements.size());
}

void remove(Holder& key, Run run, Span span) {
  Editor editor(run);
  editor.drop(span);
  if (span.size() > 0) key.store(TESSERA_LIST, std::move(editor));
}

void reply_with(Run run, Span span, bool forwards, Sink& reply) {
  reply.array(span.size());
  for (size_t i = 0; i < span.size(); ++i) reply.bulk(run[forwards ? span.first + i : span.end - 1 - i]);
}

template <bool Left>
void pop(const Call& call) {
  if (call.args.size() > 2) throw wrong_arity(Left ? "lpop" : "rpop");
  const std::optional<size_t> count = pop_count(call.args);
  const Run run = call.key().open(TESSERA_LIST);
  if (run.empty()) return count ? call.reply.null_array() : call.reply.null();
  const Span span = end_of(run, Left, count.value_or(1));
  remove(call.key(), run, span);
  count ? reply_with(run, span, Left, call.reply) : call.reply.bulk(run[span.first]);
}

void lmpop(const Call& call) {
  const auto [left, count] = pop_of_many(call, "left", "right");
  for (size_t i = 0; i < call.keys.size(); ++i) {
    const Run run = call.keys[i].open(TESSERA_LIST);
    if (run.empty()) continue;
    const Span span = end_of(run, left, count);
    remove(call.keys[i], run, span);
    call.reply.array(2);
    call.reply.bulk(call.args[1 + i]);
    return reply_with(run, span, left, call.reply);
  }
  call.reply.null_array();
}

void move_one(const Call& call, bool from_left, bool to_left) {
  const Run source = call.key().open(TESSERA_LIST);
  if (source.empty()) return call.reply.null();
  const Run target = call.target().open(TESSERA_LIST);
  const Span taken = end_of(source, from_left, 1);
  const Bytes element = source[taken.first];
  Editor editor(target);
  if (to_left) editor.insert(0, {element});
  call.args[0] == call.args[1] ? editor.drop(taken) : remove(call.key(), source, taken);
  if (!to_left) editor.insert(target.size(), {element});
  call.target().store(TESSERA_LIST, std::move(editor));
  call.reply.bulk(element);
}

void lmove(const Call& call) { move_one(call, is_left(call.args[2]), is_left(call.args[3])); }
void rpoplpush(const Call& call) { move_one(call, false, true); }

void lindex(const Call& call) {
  const Run run = call.key().open(TESSERA_LIST);
  const std::optional<size_t> position = run.empty() ? std::nullopt : position_at(run, call.args[1]);
  position ? call.reply.bulk(run[*position]) : call.reply.null();
}

void lset(const Call& call) {
  const Run run = call.key().open(TESSERA_LIST);
  if (run.empty()) throw Refusal("ERR no such key");
  const std::optional<size_t> position = position_at(run, call.args[1]);
  if (!position) throw Refusal("ERR index out of range");
  Editor editor(run);
  editor.replace(*position, {call.args[2]});
  call.key().store(TESSERA_LIST, std::move(editor));
  call.reply.ok();
}

std::pair<Run, Span> open_range(const Call& call) {
  const int64_t first = integer_argument(call.args[1]);
  const int64_t last = integer_argument(call.args[2]);
  const Run run = call.key().open(TESSERA_LIST);
  return {run, between(first, last, run.size())};
}

void lrange(const Call& call) {
  const auto [run, span] = open_range(call);
  reply_with(run, span, true, call.reply);
}

void ltrim(const Call& call) {
  const auto [run, kept] = open_range(call);
  Editor editor(run);
  editor.drop({0, kept.first});
  editor.drop({kept.end, run.size()});
  if (!run.empty()) call.key().store(TESSERA_LIST, std::move(editor));
  call.reply.ok();
}

struct Search {
  bool forwards = true;
  size_t skipped = 0;  // Of the first matches.
  size_t most = SIZE_MAX;
  size_t reach = SIZE_MAX;

  std::vector<size_t> positions_of(Bytes element, Run run) const {
    std::vector<size_t> positions;
    for (size_t i = 0, seen = 0; i < std::min(run.size(), reach) && positions.size() < most; ++i) {
      const size_t position = forwards ? i : run.size() - 1 - i;
      if (run[position] == element && seen++ >= skipped) positions.push_back(position);
    }
    return positions;
  }
};

size_t magnitude(int64_t number) { return number < 0 ? -static_cast<size_t>(number) : number; }
size_t unless_zero(size_t limit) { return limit == 0 ? SIZE_MAX : limit; }

void lrem(const Call& call) {
  const int64_t count = integer_argument(call.args[1]);
  const Run run = call.key().open(TESSERA_LIST);
  std::vector<size_t> positions =
      Search{.forwards = count >= 0, .most = unless_zero(magnitude(count))}.positions_of(call.args[2], run);
  std::ranges::sort(positions);
  Editor editor(run);
  for (const size_t position : positions) editor.drop({position, position + 1});
  if (!positions.empty()) call.key().store(TESSERA_LIST, std::move(editor));
  call.reply.count(positions.size());
}

void linsert(const Call& call) {
  const bool after = is(call.args[1], "after");
  if (!after && !is(call.args[1], "before")) throw Refusal(kSyntaxError);
  const Run run = call.key().open(TESSERA_LIST);
  const std::vector<size_t> pivots = Search{.most = 1}.positions_of(call.args[2], run);
  if (pivots.empty()) return call.reply.integer(run.empty() ? 0 : -1);
  Editor editor(run);
  editor.insert(pivots.front() + (after ? 1 : 0), {call.args[3]});
  call.key().store(TESSERA_LIST, std::move(editor));
  call.reply.count(run.size() + 1);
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
