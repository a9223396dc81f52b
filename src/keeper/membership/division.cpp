#include "keeper/membership/division.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "base/check.h"

namespace tessera {
namespace {

constexpr uint32_t kPlacesLevel = 5;

// Which shards each seat has. Keepers of different releases must break ties in the same order.
class Deal {
 public:
  explicit Deal(std::span<const uint32_t> groups) : groups_(groups), shares_(1) {
    for (uint32_t shard = 0; shard < groups.size(); ++shard) {
      shares_[0].shards.push_back(shard);
      ++shares_[0].by_group[groups[shard]];
    }
  }

  size_t seats() const { return shares_.size(); }
  const std::vector<uint32_t>& shards_of(uint32_t seat) const { return shares_[seat].shards; }

  // The newcomer takes shards from whoever has most.
  void add_seat() {
    Share& taker = shares_.emplace_back();
    for (;;) {
      const size_t most = std::ranges::max_element(shares_, {}, &Share::size)->size();
      if (most <= taker.size() + 1) return;
      Move best;
      for (Share& giver : shares_) {
        if (giver.size() != most) continue;
        for (const uint32_t shard : std::views::reverse(giver.shards)) consider(shard, giver, taker, best);
      }
      make(best);
    }
  }

  // The shards of an empty seat, and those beyond a keeper's limit, go to whoever has fewest.
  void relieve(uint32_t seat, const Seats& seats) {
    const auto load = [&](const auto& each) {
      return std::pair(shares_[each.first].size() >= each.second, shares_[each.first].size());
    };
    Share& giver = shares_[seat];
    for (const size_t limit = seats.contains(seat) ? seats.at(seat) : 0; giver.size() > limit;) {
      const auto least = load(*std::ranges::min_element(seats, {}, load));
      if (seats.contains(seat) && least.first) return;
      Move best;
      for (const auto& taker : seats) {
        if (load(taker) != least) continue;
        for (const uint32_t shard : std::span(giver.shards).subspan(limit))
          consider(shard, giver, shares_[taker.first], best);
      }
      make(best);
    }
  }

 private:
  struct Share {
    std::vector<uint32_t> shards;
    std::map<uint32_t, int> by_group;

    size_t size() const { return shards.size(); }
  };
  struct Move {
    uint32_t shard = 0;
    Share* giver = nullptr;
    Share* taker = nullptr;
    int gain = 0;  // How many more of the shard's group the giver has.
  };

  void consider(uint32_t shard, Share& giver, Share& taker, Move& best) const {
    const int gain = giver.by_group[groups_[shard]] - taker.by_group[groups_[shard]];
    if (best.giver == nullptr || gain > best.gain) best = {shard, &giver, &taker, gain};
  }

  void make(const Move& move) const {
    TESSERA_CHECK(move.giver != nullptr, "a seat that is to give has a shard");
    std::erase(move.giver->shards, move.shard);
    move.taker->shards.push_back(move.shard);
    --move.giver->by_group[groups_[move.shard]];
    ++move.taker->by_group[groups_[move.shard]];
  }

  std::span<const uint32_t> groups_;
  std::vector<Share> shares_;
};

// As in a new cluster whose groups are alike, so that its division is that of level 4.
std::vector<uint32_t> even_groups(std::span<const uint32_t> actual) {
  const std::set<uint32_t> numbers(actual.begin(), actual.end());
  std::vector<uint32_t> even;
  for (size_t left = numbers.size(); const uint32_t number : numbers)
    even.insert(even.end(), divide_up(actual.size() - even.size(), left--), number);
  return even;
}

// A shard prefers the place of its own number in its own group, then any in that group, and then any at all.
std::vector<uint32_t> take_places(std::span<const uint32_t> actual, std::span<const uint32_t> even) {
  std::vector<uint32_t> taken(actual.size());
  std::iota(taken.begin(), taken.end(), 0);
  std::vector<uint32_t> vacant = taken;
  std::erase_if(vacant, [&](uint32_t place) { return actual[place] == even[place]; });
  std::vector<uint32_t> left;
  for (const uint32_t shard : std::vector(vacant)) {
    const auto place = std::ranges::find(vacant, actual[shard], [&](uint32_t each) { return even[each]; });
    if (place == vacant.end()) {
      left.push_back(shard);
      continue;
    }
    taken[shard] = *place;
    vacant.erase(place);
  }
  for (size_t i = 0; i < left.size(); ++i) taken[left[i]] = vacant[i];
  return taken;
}

}  // namespace

std::vector<uint32_t> divide_shards(std::span<const uint32_t> groups, const Seats& seats) {
  // Pretend that the seats were taken one by one, and that some were then left.
  Deal deal(groups);
  while (deal.seats() <= seats.rbegin()->first) deal.add_seat();
  for (uint32_t seat = 0; seat < deal.seats(); ++seat) deal.relieve(seat, seats);
  std::vector<uint32_t> owners(groups.size());
  for (const auto& [seat, limit] : seats) {
    for (const uint32_t shard : deal.shards_of(seat)) owners[shard] = seat;
  }
  return owners;
}

Places::Places(const Spec& spec) : groups(spec.shard_groups), of_shard(groups.size()) {
  std::iota(of_shard.begin(), of_shard.end(), 0);
  const size_t movable = spec.splits_from != 0 ? spec.splits_from : groups.size();
  if (spec.level >= kPlacesLevel) {
    const std::span actual = std::span(spec.shard_groups).first(movable);
    const std::vector<uint32_t> even = even_groups(actual);
    const std::vector<uint32_t> taken = take_places(actual, even);
    for (size_t shard = 0; shard < groups.size(); ++shard) {
      groups[shard] = even[shard % movable];
      of_shard[shard] = (shard / movable * movable) + taken[shard % movable];
    }
  }
  // The shards that a split has yet to make are no work, so the others must be dealt evenly by themselves.
  for (size_t shard = movable; shard < groups.size(); ++shard)
    groups[shard] += std::bit_width(shard / movable) * kMaxShards;
}

std::vector<uint32_t> divide_shards(const Places& places, const Seats& seats) {
  const std::vector<uint32_t> of_places = divide_shards(places.groups, seats);
  std::vector<uint32_t> owners = places.of_shard;
  for (uint32_t& owner : owners) owner = of_places[owner];
  return owners;
}

}  // namespace tessera
