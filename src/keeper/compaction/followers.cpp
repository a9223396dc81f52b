#include "keeper/compaction/followers.h"

#include <ranges>

#include "base/check.h"

namespace tessera {

void Followers::read_seats(Round& round) {
  round.read(owner_.link(owner_.home()), owner_.directory().followers(owner_.shard()),
             mutable_bytes_of(seats_));
}

Task<bool> Followers::observe(const ChunkTable& table, std::span<const uint32_t> closed) {
  if (std::exchange(epoch_, owner_.view().epoch) != epoch_) closings_.clear();
  // A chunk with no count of its bytes was closed by the keeper, maybe after the seats were read.
  if (std::ranges::any_of(closed, [&](uint32_t head) { return !ChunkEntry(table[head]).used(); })) {
    Round round;
    read_seats(round);
    if (!co_await round) co_return false;
  }
  // A backup that takes a seat later scans the index, and so needs no chunk that is closed now.
  const bool any = std::ranges::any_of(seats_, [](FollowerSeat seat) { return seat.token != 0; });
  closings_.resize(any ? table.size() : 0);
  for (const uint32_t head : any ? closed : std::span<const uint32_t>()) {
    const uint64_t nonce = ChunkEntry(table[head]).nonce();
    if (closings_[head].nonce != nonce) closings_[head] = {nonce, seats_};
  }
  co_return true;
}

bool Followers::is_behind(uint32_t seat, uint32_t head) const {
  if (closings_.empty()) return false;
  const FollowerSeat& then = closings_[head].seats[seat];
  const FollowerSeat& now = seats_[seat];
  // The pass that was under way may have read the table while the chunk was still open.
  return now.token != 0 && now.token == then.token &&
         now.passes < then.passes + (TESSERA_MUTANT(one_pass_is_enough) ? 1 : 2);
}

bool Followers::may_not_have_read(uint32_t head) const {
  return std::ranges::any_of(std::views::iota(0U, kFollowerSeats),
                             [&](uint32_t seat) { return is_behind(seat, head); });
}

Task<> Followers::look_again(std::span<const uint32_t> heads) {
  if (std::ranges::none_of(heads, [this](uint32_t head) { return may_not_have_read(head); })) co_return;
  const FollowerSeats earlier = seats_;
  Round round;
  read_seats(round);
  if (!co_await round) seats_ = earlier;
}

void Followers::evict_those_behind(Round& round, std::span<const uint32_t> heads) {
  static constexpr FollowerSeat kFree;
  for (uint32_t seat = 0; seat < kFollowerSeats; ++seat) {
    if (std::ranges::none_of(heads, [&](uint32_t head) { return is_behind(seat, head); })) continue;
    TESSERA_PROBE("follower evicted");
    if (TESSERA_MUTANT(follower_not_evicted)) continue;
    round.write(owner_.link(owner_.home()),
                owner_.directory().followers(owner_.shard()) + (seat * sizeof kFree), bytes_of(kFree));
  }
}

}  // namespace tessera
