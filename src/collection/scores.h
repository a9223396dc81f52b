// A sorted set's entries, and their ranges. An entry is a score, as a double, and then a member. They are
// sorted by those two, so an entry's position is its rank.
#pragma once

#include "collection/common.h"

namespace tessera::collection {

struct Scored {
  double score = 0;
  Bytes member;

  friend auto operator<=>(const Scored&, const Scored&) = default;
};

inline Scored scored(Bytes entry) {
  if (entry.size() < sizeof(double)) return {};
  return {load<double>(entry.data()), entry.substr(sizeof(double))};
}

inline void insert(Editor& editor, size_t position, const Scored& entry) {
  editor.insert(position, {bytes_of(entry.score), entry.member});
}

// Throws `refusal` for what is no number.
double score_argument(Bytes word, const char* refusal = kNoFloat);

constexpr size_t kNoRank = SIZE_MAX;
// Of each of these members, which are sorted and different. It takes one pass, however many they are.
std::vector<size_t> ranks_of(std::span<const Bytes> members, Run run);

// The entries between two ranks, two scores, or two members of one score.
class Range {
 public:
  enum class By : uint8_t { kRank, kScore, kName };

  // In reverse, the ranks count from the highest score, and the greater bound comes first.
  Range(By by, Bytes start, Bytes stop, bool reverse = false);

  Span in(Run run) const;

 private:
  struct Bound {
    int64_t rank = 0;
    Scored at;
    bool excluded = false;
    int beyond = 0;  // -1 or 1 if it lies before or behind every member.
  };

  Bound parse(Bytes word) const;
  // How many entries lie before the bound, with those at it if `through`.
  size_t count_before(Run run, const Bound& bound, bool through) const;

  By by_;
  bool reverse_;
  Bound start_;
  Bound stop_;
};

// The members, alone or in pairs with their scores.
void reply_with_entry(const Scored& entry, bool with_score, Sink& reply);
void reply_with_entries(Run run, Span span, bool reverse, bool with_scores, Sink& reply);

}  // namespace tessera::collection
