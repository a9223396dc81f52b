#include "client/policy/priorities.h"

#include "client/log/chunk.h"

namespace tessera {
namespace {

constexpr Priorities::Words kNobody{};
constexpr uint32_t kPlacesForAKey = 8;
// Far less than a writer waits before it asks for priority.
constexpr Duration kBetweenRefreshes = 5ms;
constexpr Duration kWhileAnyWaits = 100us;
// A look that takes longer met a fault, and tells nothing of the network.
constexpr Duration kSlowestRoundTrip = 250ms;

}  // namespace

uint32_t Priorities::place_of(uint32_t key) const {
  std::optional<uint32_t> free;
  for (uint32_t step = 0; any_ && step < kPlacesForAKey; ++step) {
    const uint32_t place = (key + step) % kPriorityWords;
    if (words_[place].ticket == 0) {
      if (!free) free = place;
    } else if (words_[place].key == key) {
      return place;
    }
  }
  return free.value_or(key % kPriorityWords);
}

void Priorities::swap(const Route& route, uint32_t place, PriorityWord from, PriorityWord to) const {
  Link& home = route.home().peer->link();
  home.cas(address_ + (place * kWordBytes), as_word(from), as_word(to));
  home.flush();
}

void Priorities::start_refresh(const Route& route, Time now) {
  refresh_at_ = now + (any_ ? kWhileAnyWaits : kBetweenRefreshes);
  restart(kRideAlong);
  read_in_place(route.home().peer->link(), address_, sizeof(Words), refreshed_);
  then([](Round& round) { static_cast<Priorities&>(round).end_refresh(); });
}

void Priorities::end_refresh() {
  const Slice words = std::exchange(refreshed_, {});
  if (!failed() && (any_ || Bytes(words.data, sizeof(Words)) != bytes_of(kNobody)))
    note(load<Words>(words.data));
}

void Priorities::note(std::span<const PriorityWord> words) {
  any_ = false;
  for (uint32_t place = 0; place < kPriorityWords; ++place) {
    if (words[place].ticket != words_[place].ticket) since_[place] = env_.now();
    any_ = any_ || words[place].ticket != 0;
  }
  std::ranges::copy(words, words_.begin());
  if (any_) refresh_at_ = std::min(refresh_at_, env_.now() + kWhileAnyWaits);
}

void Priorities::note_round_trip(Duration time) {
  round_trip_ = std::max(std::min(time, kSlowestRoundTrip), round_trip_ * 3 / 4);
}

}  // namespace tessera
