#include "keeper/membership/division.h"

#include <algorithm>

namespace tessera {

std::vector<uint32_t> divide_shards(uint32_t shards, const Seats& seats) {
  // Pretend that the seats were taken one by one, and that each newcomer took shards from whoever had most.
  std::vector<std::vector<uint32_t>> shares(1);
  for (uint32_t shard = 0; shard < shards; ++shard) shares[0].push_back(shard);
  const auto size = [](const auto& share) { return share.size(); };
  while (shares.size() <= seats.rbegin()->first) {
    std::vector<uint32_t> taken;
    for (;;) {
      std::vector<uint32_t>& largest = *std::ranges::max_element(shares, {}, size);
      if (largest.size() <= taken.size() + 1) break;
      taken.push_back(largest.back());
      largest.pop_back();
    }
    shares.push_back(std::move(taken));
  }
  // Then the shards of each empty seat, and those beyond a keeper's limit, go to whoever has fewest.
  const auto load = [&](const auto& seat) {
    return std::pair(shares[seat.first].size() >= seat.second, shares[seat.first].size());
  };
  for (uint32_t seat = 0; seat < shares.size(); ++seat) {
    const auto found = seats.find(seat);
    std::vector<uint32_t>& share = shares[seat];
    for (const size_t limit = found == seats.end() ? 0 : found->second; share.size() > limit;) {
      const auto taker = std::ranges::min_element(seats, {}, load);
      if (found != seats.end() && load(*taker).first) break;
      shares[taker->first].push_back(share[limit]);
      share.erase(share.begin() + static_cast<std::ptrdiff_t>(limit));
    }
  }
  std::vector<uint32_t> owners(shards);
  for (const auto& [seat, limit] : seats) {
    for (const uint32_t shard : shares[seat]) owners[shard] = seat;
  }
  return owners;
}

}  // namespace tessera
