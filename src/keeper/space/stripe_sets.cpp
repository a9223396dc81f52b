#include "keeper/space/stripe_sets.h"

#include <cmath>
#include <tuple>

#include "keeper/space/berths.h"

namespace tessera {
namespace {

// Two servers may share a quarter more sets than the mean. A closer bound spreads a crash little better, and
// changes many more sets when a server is added.
constexpr double kMostSharing = 1.25;

size_t width_of_a_set(const Geometry& geometry, size_t servers, size_t shards) {
  return std::max<size_t>(geometry.columns(), divide_up(servers, shards));
}

// Servers go by their position in Group::listed here.
class Dealer {
 public:
  Dealer(const Geometry& geometry, const Group& group, std::span<const ShardId> shards, uint32_t homes)
      : geometry_(geometry),
        servers_(group.listed),
        width_(width_of_a_set(geometry, servers_.size(), shards.size())),
        data_width_(width_ - (width_ * geometry.m / geometry.columns())),
        most_shared_(most_shared_sets(geometry, servers_.size(), shards.size())),
        held_(servers_.size()),
        shared_(servers_.size() * servers_.size()),
        in_rack_(group.places) {
    const Group whole = with_all_up(group);
    for (const ShardId shard : shards) {
      Hand hand{.shard = shard,
                .copies = rank_servers(whole, geometry.m, homes, hands_.size()),
                .seats = std::vector(width_, kEmpty)};
      hand.copies.resize(geometry.m + 1);
      hands_.push_back(std::move(hand));
    }
  }

  // The shards take turns, a server each. Data comes first, so that it is even by itself.
  void fill(const auto& may_take, std::span<const uint32_t> heirs) {
    std::vector<uint32_t> takers;
    uint64_t extents = 0;
    for (uint32_t server = 0; server < servers_.size(); ++server) {
      if (!may_take(servers_[server])) continue;
      takers.push_back(server);
      extents += servers_[server].extents;
    }
    for (size_t seat = 0; seat < width_; ++seat) {
      const uint64_t seats = hands_.size() * (seat < data_width_ ? data_width_ : width_);
      for (Hand& hand : hands_) {
        if (hand.seats[seat] != kEmpty || takers.empty()) continue;
        std::ranges::fill(in_rack_, 0);
        for (const uint32_t other : hand.seats) {
          if (other != kEmpty) ++in_rack_[servers_[other].domain];
        }
        const uint32_t best = least_costly(takers, [&](uint32_t server) {
          const uint64_t share = seats * servers_[server].extents / std::max<uint64_t>(extents, 1);
          const uint64_t held = seat < data_width_ ? held_[server].data : held_[server].all;
          return std::tuple(std::ranges::count(hand.seats, server), in_rack_[servers_[server].domain],
                            std::ranges::count(heirs, servers_[server].member),
                            std::max(held + 1, share) - share, misfit(hand, seat, server),
                            oversharing(hand, server), mix(servers_[server].name + mix(hand.shard)));
        });
        if (std::ranges::count(hand.seats, best) == 0) take(hand, seat, best);
      }
    }
  }

  void unseat_the_dead() {
    for (Hand& hand : hands_) {
      std::ranges::replace_if(
          hand.seats, [&](uint32_t server) { return servers_[server].member == 0; }, kEmpty);
    }
  }

  std::vector<StripeSet> sets() const {
    std::vector<StripeSet> sets(hands_.size());
    for (size_t i = 0; i < sets.size(); ++i) {
      for (size_t seat = 0; seat < width_; ++seat) {
        if (const uint32_t server = hands_[i].seats[seat]; server != kEmpty)
          (seat < data_width_ ? sets[i].data : sets[i].parity).push_back(servers_[server].member);
      }
    }
    return sets;
  }

 private:
  static constexpr uint32_t kEmpty = ~0U;
  struct Hand {
    ShardId shard;
    std::vector<uint32_t> copies;  // Where they belong while no server is down, the home first.
    std::vector<uint32_t> seats;   // Those of data first.
  };
  struct Held {
    uint32_t data = 0;
    uint32_t all = 0;
  };

  // Its members are positions, and those that are down are the most junior.
  static Group with_all_up(Group group) {
    std::ranges::copy_if(group.listed, std::back_inserter(group.servers),
                         [](const Group::Server& server) { return server.member == 0; });
    for (Group::Server& server : group.servers)
      server.member =
          std::ranges::find(group.listed, server.place, &Group::Server::place) - group.listed.begin();
    return group;
  }

  static uint32_t least_costly(std::span<const uint32_t> servers, const auto& cost) {
    auto least = std::pair(cost(servers.front()), servers.front());
    for (const uint32_t server : servers.subspan(1)) least = std::min(least, std::pair(cost(server), server));
    return least.second;
  }

  // A batch visits the servers of the copies anyway.
  int misfit(const Hand& hand, size_t seat, uint32_t server) const {
    if (std::ranges::count(hand.copies, server) == 0) return 0;
    const bool is_for_data = server == hand.copies.front() || standbys_hold_data(geometry_);
    return is_for_data || seat >= data_width_ ? -1 : 1;
  }

  uint32_t oversharing(const Hand& hand, uint32_t server) const {
    uint32_t excess = 0;
    for (const uint32_t other : hand.seats) {
      if (other != kEmpty)
        excess += std::max(shared_[(server * servers_.size()) + other] + 1, most_shared_) - most_shared_;
    }
    return excess;
  }

  void take(Hand& hand, size_t seat, uint32_t server) {
    for (const uint32_t other : hand.seats) {
      if (other == kEmpty) continue;
      ++shared_[(server * servers_.size()) + other];
      ++shared_[(other * servers_.size()) + server];
    }
    hand.seats[seat] = server;
    held_[server].data += seat < data_width_ ? 1 : 0;
    ++held_[server].all;
  }

  const Geometry& geometry_;
  const std::vector<Group::Server>& servers_;
  const size_t width_;
  const size_t data_width_;
  const uint32_t most_shared_;
  std::vector<Hand> hands_;
  std::vector<Held> held_;
  std::vector<uint32_t> shared_;   // By pairs of servers, the sets that have both.
  std::vector<uint32_t> in_rack_;  // Of the set whose turn it is.
};

}  // namespace

uint32_t most_shared_sets(const Geometry& geometry, size_t servers, size_t shards) {
  if (!is_wide(geometry, servers)) return shards;
  const size_t width = width_of_a_set(geometry, servers, shards);
  return static_cast<uint32_t>(std::ceil(kMostSharing * static_cast<double>(shards * width * (width - 1)) /
                                         static_cast<double>(servers * (servers - 1))));
}

std::vector<StripeSet> deal_sets(const Geometry& geometry, const Group& group,
                                 std::span<const ShardId> shards, uint32_t homes,
                                 std::span<const uint32_t> heirs) {
  Dealer dealer(geometry, group, shards, homes);
  dealer.fill([](const Group::Server&) { return true; }, {});
  dealer.unseat_the_dead();
  dealer.fill([](const Group::Server& server) { return server.member != 0; }, heirs);
  return dealer.sets();
}

}  // namespace tessera
