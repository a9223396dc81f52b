#include "keeper/membership/division.h"

#include <algorithm>

namespace tessera {

std::vector<uint32_t> divide_shards(uint32_t shards, const std::set<uint32_t>& seats) {
  // Pretend that the seats were taken one by one, and that each newcomer took shards from whoever had most.
  std::vector<std::vector<uint32_t>> shares(1);
  for (uint32_t shard = 0; shard < shards; ++shard) shares[0].push_back(shard);
  const auto size = [](const auto& share) { return share.size(); };
  while (shares.size() <= *seats.rbegin()) {
    std::vector<uint32_t> taken;
    for (;;) {
      std::vector<uint32_t>& largest = *std::ranges::max_element(shares, {}, size);
      if (largest.size() <= taken.size() + 1) break;
      taken.push_back(largest.back());
      largest.pop_back();
    }
    shares.push_back(std::move(taken));
  }
  // Then the shards of each empty seat go to whoever has fewest.
  for (uint32_t seat = 0; seat < shares.size(); ++seat) {
    if (seats.contains(seat)) continue;
    for (const uint32_t shard : shares[seat])
      shares[*std::ranges::min_element(seats, {}, [&](uint32_t taker) { return shares[taker].size(); })]
          .push_back(shard);
  }
  std::vector<uint32_t> owners(shards);
  for (const uint32_t seat : seats) {
    for (const uint32_t shard : shares[seat]) owners[shard] = seat;
  }
  return owners;
}

}  // namespace tessera
