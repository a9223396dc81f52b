#include "keeper/crew_list.h"

#include "base/check.h"

namespace tessera {
namespace {

constexpr int kConnectionBits = 64 - kWordCheckBits;

}  // namespace

void CrewList::set(size_t place, uint64_t connection) {
  Word& word = words_.at(place / 2);
  word = with_word_check(place % 2 == 0 ? Word{connection, low_bits(word.high, kConnectionBits)}
                                        : Word{word.low, connection});
}

Task<bool> CrewList::cut_all(Link& link) const {
  Round round;
  for (const Word stored : words_) {
    const Word word = nearest_intact(stored, passes_word_check).value_or(stored);
    for (const uint64_t half : {word.low, word.high}) {
      const uint64_t connection = low_bits(half, kConnectionBits);
      if (connection != 0 && connection != link.welcome().connection && !TESSERA_MUTANT(no_crew_cut))
        round.cut(link, connection);
    }
  }
  co_return co_await round;
}

}  // namespace tessera
