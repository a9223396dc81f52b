#include "store/priorities.h"

namespace tessera {
namespace {

// Far less than a writer waits before it asks for priority.
constexpr Duration kBetweenRefreshes = 5ms;
// A look that takes longer met a fault, and tells nothing of the network.
constexpr Duration kSlowestRoundTrip = 250ms;

}  // namespace

void Priorities::swap(const Route& route, uint32_t key, PriorityWord from, PriorityWord to) const {
  Link& home = route.home().peer->link();
  home.cas(address_of(key), as_word(from), as_word(to));
  home.flush();
}

void Priorities::refresh(const Route& route) {
  const Time now = env_.now();
  if (now < refresh_at_) return;
  refresh_at_ = now + kBetweenRefreshes;
  reads_.spawn(read_all(route.home().peer->shared_link()));
}

Task<> Priorities::read_all(std::shared_ptr<Link> home) {
  std::array<PriorityWord, kPriorityWords> words;
  Round round(Round::kUntilIdle);
  round.read(*home, address_, mutable_bytes_in(words));
  if (!co_await round) co_return;
  for (uint32_t key = 0; key < kPriorityWords; ++key) note(key, words[key]);
}

void Priorities::read(Round& round, const Route& route, uint32_t key, PriorityWord& into) const {
  round.read(route.home().peer->link(), address_of(key), mutable_bytes_of(into));
}

void Priorities::note(uint32_t key, PriorityWord word) {
  Seen& seen = seen_[key % kPriorityWords];
  if (word.ticket != seen.word.ticket) seen.since = env_.now();
  seen.word = word;
}

void Priorities::note_round_trip(Duration time) {
  round_trip_ = std::max(std::min(time, kSlowestRoundTrip), round_trip_ * 3 / 4);
}

}  // namespace tessera
