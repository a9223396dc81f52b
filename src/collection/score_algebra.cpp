// Unions, intersections and differences of sorted sets. A set counts as one whose scores are all 1.
#include <array>
#include <cmath>

#include "collection/scores.h"

namespace tessera::collection {
namespace {

enum class Algebra : uint8_t { kUnion, kIntersection, kDifference };
enum class Result : uint8_t { kListed, kStored, kCounted };
enum class Aggregate : uint8_t { kSum, kMin, kMax };

double or_zero(double score) { return std::isnan(score) ? 0 : score; }

struct Source {  // NOLINT(bugprone-exception-escape): see PagedHead.
  Entries set;
  double weight = 1;

  std::vector<Scored> by_member(const EntryList& some) const {
    std::vector<Scored> entries(some.size());
    for (size_t i = 0; i < some.size(); ++i) {
      entries[i] = set.type() == TESSERA_SORTED_SET ? scored(some[i]) : Scored{1, some[i]};
      entries[i].score = or_zero(entries[i].score * weight);
    }
    std::ranges::sort(entries, {}, &Scored::member);
    return entries;
  }
  std::vector<Scored> all() const { return by_member(set.all()); }
  // So a few friends are ranked without reading a board of millions.
  std::vector<Scored> among(std::span<const Scored> others) const {
    EntryList members;
    for (const Scored& other : others) members.push_back(other.member);
    EntryList found;
    for (const std::optional<Bytes>& entry : set.find(members)) {
      if (entry) found.push_back(*entry);
    }
    return by_member(found);
  }
};

struct Terms {
  std::vector<Source> sources;
  Aggregate aggregate = Aggregate::kSum;
  bool with_scores = false;

  void take(Args options, bool weighs, bool lists) {
    for (size_t i = 0; i < options.size(); ++i) {
      const size_t operands = options.size() - i - 1;
      if (weighs && is(options[i], "weights") && operands >= sources.size()) {
        for (Source& source : sources)
          source.weight = score_argument(options[++i], "ERR weight value is not a float");
      } else if (weighs && is(options[i], "aggregate") && operands >= 1) {
        const Bytes name = options[++i];
        if (!is(name, "sum") && !is(name, "min") && !is(name, "max")) throw Refusal(kSyntaxError);
        aggregate = is(name, "sum") ? Aggregate::kSum : is(name, "min") ? Aggregate::kMin : Aggregate::kMax;
      } else if (lists && is(options[i], "withscores")) {
        with_scores = true;
      } else {
        throw Refusal(kSyntaxError);
      }
    }
  }

  double joined(double one, double other) const {
    if (aggregate == Aggregate::kSum) return or_zero(one + other);
    return aggregate == Aggregate::kMin ? std::min(one, other) : std::max(one, other);
  }

  // Both are sorted by member, and so is the result.
  std::vector<Scored> merge(Algebra algebra, std::span<const Scored> left,
                            std::span<const Scored> right) const {
    std::vector<Scored> merged;
    auto other = right.begin();
    for (const Scored& entry : left) {
      for (; other != right.end() && other->member < entry.member; ++other) {
        if (algebra == Algebra::kUnion) merged.push_back(*other);
      }
      if (other == right.end() || other->member != entry.member) {
        if (algebra != Algebra::kIntersection) merged.push_back(entry);
        continue;
      }
      if (algebra != Algebra::kDifference)
        merged.push_back({joined(entry.score, other->score), entry.member});
      ++other;
    }
    if (algebra == Algebra::kUnion) merged.insert(merged.end(), other, right.end());
    return merged;
  }
};

void combine(const Call& call, Algebra algebra, Result result) {
  const size_t count = call.keys.size() - (result == Result::kStored ? 1 : 0);
  Terms terms;
  for (const Holder& key : call.keys.first(count)) {
    const bool is_set = key.holds(TESSERA_SET);
    terms.sources.push_back({key.open(is_set ? TESSERA_SET : TESSERA_SORTED_SET)});
  }
  const Args options = call.args.from(1 + call.keys.size());
  const size_t limit = result == Result::kCounted ? limit_of_count(options) : SIZE_MAX;
  if (result != Result::kCounted)
    terms.take(options, algebra != Algebra::kDifference, result == Result::kListed);
  // Sums round as in Redis, which begins with the smallest.
  if (algebra != Algebra::kDifference)
    std::ranges::sort(terms.sources, {}, [](const Source& source) { return source.set.size(); });
  std::vector<Scored> entries = terms.sources.front().all();
  for (const Source& source : std::span(terms.sources).subspan(1))
    entries =
        terms.merge(algebra, entries, algebra == Algebra::kUnion ? source.all() : source.among(entries));
  if (result != Result::kCounted) std::ranges::sort(entries, std::less());

  if (result == Result::kStored) {
    WholeHead head;
    for (const Scored& entry : entries) head.add({bytes_of(entry.score), entry.member});
    call.target().overwrite(TESSERA_SORTED_SET, head);
  }
  if (result != Result::kListed) return call.reply.count(std::min(entries.size(), limit));
  terms.with_scores ? call.reply.pairs(entries.size()) : call.reply.array(entries.size());
  for (const Scored& entry : entries) reply_with_entry(entry, terms.with_scores, call.reply);
}

constexpr Bytes name_of(Algebra algebra, Result result) {
  constexpr std::array<std::array<Bytes, 3>, 3> kNames{
      {{"zunion", "zunionstore"}, {"zinter", "zinterstore", "zintercard"}, {"zdiff", "zdiffstore"}}};
  return kNames[static_cast<size_t>(algebra)][static_cast<size_t>(result)];
}

KeyPlaces find_sources(Args args, Bytes name, bool stores) {
  const size_t first = stores ? 2 : 1;
  const int64_t count = integer_argument(args[first - 1]);
  if (count < 1) throw Refusal("ERR at least 1 input key is needed for '" + std::string(name) + "' command");
  if (std::cmp_greater(count, args.size() - first)) throw Refusal(kSyntaxError);
  return {first, static_cast<size_t>(count), stores};
}

template <Algebra Kind, Result Fate>
constexpr Command combining() {
  constexpr bool kStores = Fate == Result::kStored;
  return {name_of(Kind, Fate), kStores ? -4 : -3, [](const Call& call) { combine(call, Kind, Fate); },
          kStores ? kAccumulates : kReads,
          [](Args args) { return find_sources(args, name_of(Kind, Fate), kStores); }};
}

constexpr std::array kCommands{
    combining<Algebra::kUnion, Result::kListed>(),
    combining<Algebra::kUnion, Result::kStored>(),
    combining<Algebra::kIntersection, Result::kListed>(),
    combining<Algebra::kIntersection, Result::kStored>(),
    combining<Algebra::kIntersection, Result::kCounted>(),
    combining<Algebra::kDifference, Result::kListed>(),
    combining<Algebra::kDifference, Result::kStored>(),
};

}  // namespace

std::span<const Command> score_algebra_commands() { return kCommands; }

}  // namespace tessera::collection
