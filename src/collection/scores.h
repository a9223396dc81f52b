// The ranges of a sorted set. Its entries are sorted by score and then by member, so a position is a rank.
#pragma once

#include "collection/common.h"

namespace tessera::collection {

// Throws `refusal` for what is no number.
double score_argument(Bytes word, const char* refusal = kNoFloat);

// The entries between two ranks, two scores, or two members of one score.
class Range {
 public:
  enum class By : uint8_t { kRank, kScore, kName };

  // In reverse, the ranks count from the highest score, and the greater bound comes first.
  Range(By by, Bytes start, Bytes stop, bool reverse = false);

  Span in(const Entries& set) const;

 private:
  struct Bound {
    int64_t rank = 0;
    Scored at;
    bool excluded = false;
    int beyond = 0;  // -1 or 1 if it lies before or behind every member.
  };

  Bound parse(Bytes word) const;
  // How many entries lie before the bound, with those at it if `through`.
  size_t count_before(const Entries& set, const Bound& bound, bool through) const;

  By by_;
  bool reverse_;
  Bound start_;
  Bound stop_;
};

// The members, alone or in pairs with their scores.
void reply_with_entry(const Scored& entry, bool with_score, Sink& reply);
void reply_with_entries(const EntryList& entries, bool with_scores, Sink& reply);

}  // namespace tessera::collection
