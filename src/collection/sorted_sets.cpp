// The commands on one sorted set.
#include <array>
#include <cmath>

#include "collection/scores.h"

namespace tessera::collection {
namespace {

using By = Range::By;

// A new score writes a member three times, which must fit a head.
constexpr size_t kMaxMemberBytes = 256 * kKiB;

std::optional<double> score_of(const std::optional<Bytes>& entry) {
  return entry ? std::optional(scored(*entry).score) : std::nullopt;
}

// ---- Adding ----

struct Adding {
  bool only_new = false;
  bool only_old = false;
  bool only_up = false;
  bool only_down = false;
  bool counts_changes = false;
  bool increments = false;
  Args pairs;

  explicit Adding(Args args) {
    const std::array options{std::pair{"nx", &only_new},       std::pair{"xx", &only_old},
                             std::pair{"gt", &only_up},        std::pair{"lt", &only_down},
                             std::pair{"ch", &counts_changes}, std::pair{"incr", &increments}};
    for (pairs = args.from(1); !pairs.empty(); pairs = pairs.from(1)) {
      const auto* option = std::ranges::find_if(options, [&](auto each) { return is(pairs[0], each.first); });
      if (option == options.end()) break;
      *option->second = true;
    }
  }

  void check() const {
    if (pairs.empty() || pairs.size() % 2 != 0) throw Refusal(kSyntaxError);
    if (only_new && only_old) throw Refusal("ERR XX and NX options at the same time are not compatible");
    if (((only_up || only_down) && only_new) || (only_up && only_down))
      throw Refusal("ERR GT, LT, and/or NX options at the same time are not compatible");
    if (increments && pairs.size() > 2)
      throw Refusal("ERR INCR option supports a single increment-element pair");
  }

  // Nothing if the options leave the member alone.
  std::optional<double> next_score(std::optional<double> old, double given) const {
    if (old ? only_new : only_old) return std::nullopt;
    if (!old) return given;
    const double next = increments ? *old + given : given;
    if (std::isnan(next)) throw Refusal("ERR resulting score is not a number (NaN)");
    return (only_up && next <= *old) || (only_down && next >= *old) ? std::nullopt : std::optional(next);
  }
};

void add(const Call& call, const Adding& adding) {
  adding.check();
  boost::container::small_vector<double, 4> given;
  EntryList members;
  for (size_t i = 0; i < adding.pairs.size(); i += 2) {
    given.push_back(score_argument(adding.pairs[i]));
    members.push_back(adding.pairs[i + 1]);
    if (members.back().size() > kMaxMemberBytes)
      throw Overrun("ERR a sorted set's member may have at most 256 KiB");
  }
  const Entries set = call.key().open(TESSERA_SORTED_SET);
  const EntryList names = sorted(members);
  const Findings stored = set.find(names);
  boost::container::small_vector<std::optional<double>, 4> changed(names.size());
  std::optional<double> next;
  size_t counted = 0;
  for (size_t i = 0; i < members.size(); ++i) {
    const size_t index = std::ranges::lower_bound(names, members[i]) - names.begin();
    const std::optional<double> old = changed[index] ? changed[index] : score_of(stored[index]);
    next = adding.next_score(old, given[i]);
    if (!next || next == old) continue;
    changed[index] = next;
    counted += !old || adding.counts_changes ? 1 : 0;
  }
  Editor editor(set);
  for (size_t index = 0; index < names.size(); ++index) {
    const std::optional<double> score = changed[index];
    if (score && score != score_of(stored[index]))
      editor.put({bytes_of(*score), names[index]}, stored[index]);
  }
  call.key().store(editor);
  if (!adding.increments) return call.reply.count(counted);
  next ? call.reply.score(*next) : call.reply.null();
}

void zadd(const Call& call) { add(call, Adding(call.args)); }

void zincrby(const Call& call) {
  Adding adding(call.args);
  adding.increments = true;
  add(call, adding);
}

// ---- Members by name ----

void zrem(const Call& call) { remove_names(call, TESSERA_SORTED_SET); }

template <bool Several>
void zscore(const Call& call) {
  const Findings found = call.key().open(TESSERA_SORTED_SET).find(listed(call.args.from(1)));
  if (Several) call.reply.array(found.size());
  for (const std::optional<Bytes>& entry : found)
    entry ? call.reply.score(scored(*entry).score) : call.reply.null();
}

template <bool Reverse>
void zrank(const Call& call) {
  if (call.args.size() > 3) throw wrong_arity(Reverse ? "zrevrank" : "zrank");
  const bool with_score = call.args.size() == 3;
  if (with_score && !is(call.args[2], "withscore")) throw Refusal(kSyntaxError);
  const Entries set = call.key().open(TESSERA_SORTED_SET);
  const std::optional<Bytes> entry = set.find(call.args[1]);
  if (!entry) return with_score ? call.reply.null_array() : call.reply.null();
  const size_t rank = set.count_before(key_of(Order::kScore, *entry));
  if (with_score) call.reply.array(2);
  call.reply.count(Reverse ? set.size() - 1 - rank : rank);
  if (with_score) call.reply.score(scored(*entry).score);
}

// ---- Ranges ----

template <By Kind>
void count_range(const Call& call) {
  const Range range(Kind, call.args[1], call.args[2]);
  call.reply.count(range.in(call.key().open(TESSERA_SORTED_SET)).size());
}

template <By Kind>
void remove_range(const Call& call) {
  const Range range(Kind, call.args[1], call.args[2]);
  const Entries set = call.key().open(TESSERA_SORTED_SET);
  const Span span = range.in(set);
  remove_span(call.key(), set, span);
  call.reply.count(span.size());
}

// Any form of ZRANGE. What the command's name leaves open, its options may choose.
struct Listing {
  std::optional<By> by;
  std::optional<bool> reverse;
  bool stores = false;
  bool with_scores = false;
  int64_t offset = 0;
  int64_t limit = -1;

  void take(Args options) {
    for (size_t i = 0; i < options.size(); ++i) {
      if (!stores && is(options[i], "withscores")) {
        with_scores = true;
      } else if (is(options[i], "limit") && i + 2 < options.size()) {
        offset = integer_argument(options[++i]);
        limit = integer_argument(options[++i]);
      } else if (!reverse && is(options[i], "rev")) {
        reverse = true;
      } else if (!by && (is(options[i], "byscore") || is(options[i], "bylex"))) {
        by = is(options[i], "byscore") ? By::kScore : By::kName;
      } else {
        throw Refusal(kSyntaxError);
      }
    }
    if (limit != -1 && by.value_or(By::kRank) == By::kRank)
      throw Refusal("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
    if (with_scores && by == By::kName)
      throw Refusal("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
  }

  Span limited(Span span) const {
    if (by.value_or(By::kRank) == By::kRank) return span;
    // A negative offset or limit stands for a huge one.
    const size_t skipped = std::min<size_t>(offset, span.size());
    const size_t count = std::min<size_t>(limit, span.size() - skipped);
    const size_t first = reverse == true ? span.end - skipped - count : span.first + skipped;
    return {first, first + count};
  }
};

void list(const Call& call, Listing listing) {
  const Args args = call.args.from(listing.stores ? 2 : 1);
  listing.take(args.from(2));
  const Range range(listing.by.value_or(By::kRank), args[0], args[1], listing.reverse == true);
  const Entries set = call.key().open(TESSERA_SORTED_SET);
  EntryList entries = set.slice(listing.limited(range.in(set)));
  if (listing.stores) {
    WholeHead head;
    for (const Bytes entry : entries) head.add({entry});
    call.target().overwrite(TESSERA_SORTED_SET, head);
    return call.reply.count(entries.size());
  }
  if (listing.reverse == true) std::ranges::reverse(entries);
  reply_with_entries(entries, listing.with_scores, call.reply);
}

template <By Kind, bool Reverse>
void list_by(const Call& call) {
  list(call, {Kind, Reverse});
}
void zrange(const Call& call) { list(call, {}); }
void zrangestore(const Call& call) { list(call, {.stores = true}); }

// ---- Pops ----

void reply_with_pair(Bytes entry, Sink& reply) {
  reply.array(2);
  reply.bulk(scored(entry).member);
  reply.score(scored(entry).score);
}

template <bool Lowest>
void pop(const Call& call) {
  const std::optional<size_t> count = pop_count(call.args);
  const Entries set = call.key().open(TESSERA_SORTED_SET);
  const EntryList popped = pop_from(call.key(), set, Lowest, count.value_or(1));
  if (count || popped.empty()) return reply_with_entries(popped, true, call.reply);
  reply_with_pair(popped.front(), call.reply);
}

void zmpop(const Call& call) {
  const auto [lowest, count] = pop_of_many(call, "min", "max");
  for (size_t i = 0; i < call.keys.size(); ++i) {
    const Entries set = call.keys[i].open(TESSERA_SORTED_SET);
    if (set.empty()) continue;
    const EntryList popped = pop_from(call.keys[i], set, lowest, count);
    call.reply.array(2);
    call.reply.bulk(call.args[1 + i]);
    call.reply.array(popped.size());
    for (const Bytes entry : popped) reply_with_pair(entry, call.reply);
    return;
  }
  call.reply.null_array();
}

constexpr Showing kShowing{TESSERA_SORTED_SET,
                           [](Bytes entry, Sink& reply) { reply.score(scored(entry).score); },
                           [](Bytes entry, Sink& reply) { reply.bulk(format_double(scored(entry).score)); },
                           "withscores", "noscores"};

constexpr auto kCommands = std::to_array<Command>({
    {"zadd", -4, zadd, kWrites, nullptr, [](Args args) { return Adding(args).increments; }},
    {"zincrby", 4, zincrby, kAccumulates},
    {"zrem", -3, zrem, kWrites},
    {"zremrangebyrank", 4, remove_range<By::kRank>, kAccumulates},
    {"zremrangebyscore", 4, remove_range<By::kScore>, kWrites},
    {"zremrangebylex", 4, remove_range<By::kName>, kWrites},
    {"zpopmin", -2, pop<true>, kAccumulates},
    {"zpopmax", -2, pop<false>, kAccumulates},
    {"zmpop", -4, zmpop, kAccumulates, keys_to_pop},
    {"zrangestore", -5, zrangestore, kAccumulates, [](Args) { return KeyPlaces{1, 1, true}; }},
    {"zcard", 2, count_entries<TESSERA_SORTED_SET>},
    {"zscore", 3, zscore<false>},
    {"zmscore", -3, zscore<true>},
    {"zrank", -3, zrank<false>},
    {"zrevrank", -3, zrank<true>},
    {"zcount", 4, count_range<By::kScore>},
    {"zlexcount", 4, count_range<By::kName>},
    {"zrange", -4, zrange},
    {"zrevrange", -4, list_by<By::kRank, true>},
    {"zrangebyscore", -4, list_by<By::kScore, false>},
    {"zrevrangebyscore", -4, list_by<By::kScore, true>},
    {"zrangebylex", -4, list_by<By::kName, false>},
    {"zrevrangebylex", -4, list_by<By::kName, true>},
    {"zrandmember", -2, [](const Call& call) { reply_at_random(call, kShowing); }},
    {"zscan", -3, [](const Call& call) { scan(call, kShowing); }},
});

}  // namespace

std::span<const Command> sorted_set_commands() { return kCommands; }

}  // namespace tessera::collection
