// Orders a shard's views in a way that an old copy of etcd cannot confuse.
//
// Each change to a view raises its generation by one, and draws a new stamp. A keeper announces the pair to a
// quorum of the voters before it publishes the view, acts on it or commits another. An etcd that has gone
// back can hand out one generation twice, but only one of the two can reach a quorum.
#pragma once

#include "format/directory.h"

namespace tessera {

struct Generation {
  uint64_t number = 0;
  uint64_t stamp = 0;

  Generation next(uint64_t random) const { return {number + 1, low_bits(random, 64 - kWordCheckBits)}; }
  Word promise() const { return with_word_check(as_word(PromiseWord{number, stamp})); }
  void fields(auto& io) { io(number, stamp); }
};

// The term and the revision at which a view got its generation. It orders drafts, which etcd has not seen.
// See keeper/failover/drafts.h.
struct Origin {
  uint64_t term = 0;
  uint64_t revision = 0;

  Word word() const { return with_word_check(as_word(DraftWord{term, revision})); }
  friend auto operator<=>(const Origin&, const Origin&) = default;
  void fields(auto& io) { io(term, revision); }
};

// A word that is damaged beyond repair tells of no draft.
inline Origin origin_in(DraftWord stored) {
  const DraftWord word = corrected(stored);
  return passes_word_check(as_word(word)) ? Origin{word.term, word.revision} : Origin{};
}

// The generation in a server's promise word. A word that is damaged beyond repair tells of none.
inline Generation generation_in(PromiseWord stored) {
  const PromiseWord word = corrected(stored);
  return passes_word_check(as_word(word)) ? Generation{word.generation, word.stamp} : Generation{};
}

// Whether a server has heard of a view that is neither this one nor an ancestor of it.
inline bool contradicts(PromiseWord stored, Generation mine) {
  const Generation heard = generation_in(stored);
  return heard.number > mine.number || (heard.number == mine.number && heard.stamp != mine.stamp);
}

}  // namespace tessera
