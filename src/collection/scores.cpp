#include "collection/scores.h"

#include <cmath>

namespace tessera::collection {

double score_argument(Bytes word, const char* refusal) {
  const std::optional<double> score = parse_double(word);
  if (!score) throw Refusal(refusal);
  return *score;
}

std::vector<size_t> ranks_of(std::span<const Bytes> members, Run run) {
  std::vector<size_t> ranks(members.size(), kNoRank);
  if (members.size() == 1) {
    // Members tend to share their first bytes, so the last spares most comparisons.
    const Bytes wanted = members.front();
    for (size_t rank = 0; rank < run.size(); ++rank) {
      const Bytes member = scored(run[rank]).member;
      if (member.size() == wanted.size() && (wanted.empty() || member.back() == wanted.back()) &&
          member == wanted)
        return {rank};
    }
    return ranks;
  }
  for (size_t rank = 0; rank < run.size(); ++rank) {
    const Bytes member = scored(run[rank]).member;
    const auto found = std::ranges::lower_bound(members, member);
    if (found != members.end() && *found == member) ranks[found - members.begin()] = rank;
  }
  return ranks;
}

Range::Range(By by, Bytes start, Bytes stop, bool reverse)
    : by_(by), reverse_(reverse), start_(parse(start)), stop_(parse(stop)) {}

Range::Bound Range::parse(Bytes word) const {
  if (by_ == By::kRank) return {.rank = integer_argument(word)};
  const bool excluded = word.starts_with('(');
  if (by_ == By::kScore) {
    // Redis takes more for a bound than for a score: spaces may lead, and too much is infinite.
    const std::string digits(word.substr(excluded ? 1 : 0));
    char* stop = nullptr;
    const double score = std::strtod(digits.c_str(), &stop);
    if (digits.empty() || stop != digits.data() + digits.size() || std::isnan(score))
      throw Refusal("ERR min or max is not a float");
    return {.at = {score}, .excluded = excluded};
  }
  if (word == "-" || word == "+") return {.beyond = word == "-" ? -1 : 1};
  if (!excluded && !word.starts_with('[')) throw Refusal("ERR min or max not valid string range item");
  return {.at = {.member = word.substr(1)}, .excluded = excluded};
}

size_t Range::count_before(Run run, const Bound& bound, bool through) const {
  if (bound.beyond != 0) return bound.beyond < 0 ? 0 : run.size();
  return run.count_leading([&](Bytes entry) {
    const auto [score, member] = scored(entry);
    const std::partial_ordering order =
        by_ == By::kScore ? score <=> bound.at.score : member <=> bound.at.member;
    return through ? std::is_lteq(order) : std::is_lt(order);
  });
}

Span Range::in(Run run) const {
  if (by_ == By::kRank) {
    const Span span = between(start_.rank, stop_.rank, run.size());
    return reverse_ ? Span{run.size() - span.end, run.size() - span.first} : span;
  }
  const Bound& least = reverse_ ? stop_ : start_;
  const Bound& most = reverse_ ? start_ : stop_;
  const size_t first = count_before(run, least, least.excluded);
  return {first, std::max(first, count_before(run, most, !most.excluded))};
}

void reply_with_entry(const Scored& entry, bool with_score, Sink& reply) {
  if (with_score) reply.pair();
  reply.bulk(entry.member);
  if (with_score) reply.score(entry.score);
}

void reply_with_entries(Run run, Span span, bool reverse, bool with_scores, Sink& reply) {
  with_scores ? reply.pairs(span.size()) : reply.array(span.size());
  for (size_t i = 0; i < span.size(); ++i)
    reply_with_entry(scored(run[reverse ? span.end - 1 - i : span.first + i]), with_scores, reply);
}

}  // namespace tessera::collection
