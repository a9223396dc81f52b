#include "remote/expiry_horizon.h"

#include "format/directory.h"

namespace tessera {
namespace {

constexpr int64_t kMostAheadMs = std::chrono::milliseconds(1h).count();

}  // namespace

int64_t horizon_ms(Word word, int64_t now_ms) {
  const auto time = static_cast<int64_t>(word.low);
  return passes_word_check(word) && time <= now_ms + kMostAheadMs ? time : 0;
}

Task<bool> raise_horizon(std::vector<Link*> links, int64_t to_ms, int64_t now_ms) {
  const Word wanted = with_word_check({static_cast<uint64_t>(to_ms), 0});
  // The first CAS usually fails, and serves as the READ.
  std::vector<Word> expected(links.size());
  for (bool done = false; !done;) {
    std::vector<Word> found = expected;
    Round round;
    for (size_t i = 0; i < links.size(); ++i) {
      if (horizon_ms(expected[i], now_ms) < to_ms)
        round.cas(*links[i], kExpiryHorizonAt, expected[i], wanted, found[i]);
    }
    if (!co_await round) co_return false;
    done = true;
    for (size_t i = 0; i < links.size(); ++i) {
      const bool swapped = found[i] == expected[i] && horizon_ms(found[i], now_ms) < to_ms;
      expected[i] = swapped ? wanted : found[i];
      done = done && horizon_ms(expected[i], now_ms) >= to_ms;
    }
  }
  co_return true;
}

}  // namespace tessera
