#include "collection/scores.h"

#include <cmath>

namespace tessera::collection {

double score_argument(Bytes word, const char* refusal) {
  const std::optional<double> score = parse_double(word);
  if (!score) throw Refusal(refusal);
  return *score;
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

size_t Range::count_before(const Entries& set, const Bound& bound, bool through) const {
  if (bound.beyond != 0 || set.empty()) return bound.beyond < 0 ? 0 : set.size();
  if (by_ == By::kScore) return set.count_before({number_of_score(bound.at.score) + (through ? 1 : 0)});
  const double least = scored(set[0]).score;
  if (least == scored(set[set.size() - 1]).score)
    return set.count_before({number_of_score(least), bound.at.member}, through);
  // Redis leaves this case open. The answer is right if the members happen to rise with their scores.
  return count_leading(set.size(), [&](size_t rank) {
    const Bytes member = scored(set[rank]).member;
    return through ? member <= bound.at.member : member < bound.at.member;
  });
}

Span Range::in(const Entries& set) const {
  if (by_ == By::kRank) {
    const Span span = between(start_.rank, stop_.rank, set.size());
    return reverse_ ? Span{set.size() - span.end, set.size() - span.first} : span;
  }
  const Bound& least = reverse_ ? stop_ : start_;
  const Bound& most = reverse_ ? start_ : stop_;
  const size_t first = count_before(set, least, least.excluded);
  return {first, std::max(first, count_before(set, most, !most.excluded))};
}

void reply_with_entry(const Scored& entry, bool with_score, Sink& reply) {
  if (with_score) reply.pair();
  reply.bulk(entry.member);
  if (with_score) reply.score(entry.score);
}

void reply_with_entries(const EntryList& entries, bool with_scores, Sink& reply) {
  with_scores ? reply.pairs(entries.size()) : reply.array(entries.size());
  for (const Bytes entry : entries) reply_with_entry(scored(entry), with_scores, reply);
}

}  // namespace tessera::collection
