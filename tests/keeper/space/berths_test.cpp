#include "keeper/space/berths.h"

#include "groups.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// Copies in a group whose blocks have left nothing but the berths.
class Berths {
 public:
  Berths(const View& view, std::mt19937& random)
      : group_(group_of(view)),
        most_(berths_for(view.geometry(), group_, view.geometry().shards)),
        random_(random),
        copies_(view.geometry().shards) {
    std::erase_if(group_.servers, [](const Group::Server& server) { return !server.has_berths; });
    for (size_t shard = 0; shard < copies_.size(); ++shard) complete(shard, view.geometry().m + 1);
  }

  const std::vector<Group::Server>& servers() const { return group_.servers; }
  size_t copies(size_t shard) const { return copies_[shard].size(); }
  size_t racks(size_t shard) const {
    std::set<uint32_t> domains;
    for (const Group::Server& server : copies_[shard]) domains.insert(server.domain);
    return domains.size();
  }

  void lose(auto is_lost) {
    std::erase_if(group_.servers, is_lost);
    for (auto& copies : copies_) std::erase_if(copies, is_lost);
  }

  // As a failover does, it prefers a rack to itself. Otherwise it takes the fullest server, which is the
  // worst for the other shards.
  void complete(size_t shard, size_t wanted) {
    std::vector<Group::Server>& own = copies_[shard];
    while (own.size() < wanted) {
      std::vector<Group::Server> open = group_.servers;
      std::erase_if(open, [&](const Group::Server& server) {
        return held_[server.member] == most_ ||
               std::ranges::count(own, server.member, &Group::Server::member) > 0;
      });
      if (open.empty()) return;
      std::ranges::shuffle(open, random_);
      own.push_back(std::ranges::max(open, {}, [&](const Group::Server& server) {
        return std::pair(std::ranges::count(own, server.domain, &Group::Server::domain) == 0,
                         held_[server.member]);
      }));
      ++held_[own.back().member];
    }
  }

 private:
  Group group_;
  uint32_t most_;
  std::mt19937& random_;
  std::vector<std::vector<Group::Server>> copies_;
  std::map<uint32_t, uint32_t> held_;
};

size_t count_racks(const std::vector<Group::Server>& servers) {
  std::set<uint32_t> domains;
  for (const Group::Server& server : servers) domains.insert(server.domain);
  return domains.size();
}

TEST(Berths, AfterOneLossEveryShardGetsAllItsCopiesInRacksApart) {
  for_many_groups(3000, [](const View& view, std::mt19937& random) {
    const size_t wanted = view.geometry().m + 1;
    Berths berths(view, random);
    const uint32_t lost = berths.servers()[random() % berths.servers().size()].member;
    berths.lose([&](const Group::Server& server) { return server.member == lost; });
    for (size_t shard = 0; shard < view.geometry().shards; ++shard) {
      berths.complete(shard, wanted);
      EXPECT_EQ(berths.copies(shard), wanted);
      EXPECT_EQ(berths.racks(shard), std::min(wanted, count_racks(berths.servers())));
    }
  });
}

TEST(Berths, AfterAllTheLossesThatTheDataSurvivesEveryShardGetsASecondCopy) {
  for_many_groups(3000, [](const View& view, std::mt19937& random) {
    Berths berths(view, random);
    const bool whole_racks = random() % 2 == 0;
    int losses = whole_racks ? planned_can_lose(view) : static_cast<int>(view.geometry().m);
    for (; losses > 0 && !berths.servers().empty(); --losses) {
      const Group::Server lost = berths.servers()[random() % berths.servers().size()];
      berths.lose([&](const Group::Server& server) {
        return whole_racks ? server.domain == lost.domain : server.member == lost.member;
      });
    }
    for (size_t shard = 0; shard < view.geometry().shards; ++shard) {
      berths.complete(shard, view.geometry().m + 1);
      EXPECT_GE(berths.copies(shard), std::min<size_t>(2, berths.servers().size()));
    }
  });
}

TEST(Berths, AreFewInLargeGroups) {
  const auto berths = [](const View& view) {
    return berths_for(view.geometry(), group_of(view), view.geometry().shards);
  };
  EXPECT_EQ(berths(view_of(4, 1, std::vector<uint64_t>(6, 256), "", 2)), 1U);
  EXPECT_EQ(berths(view_of(8, 1, std::vector<uint64_t>(10, 200'000), "", 8)), 2U);
  EXPECT_EQ(berths(view_of(8, 2, std::vector<uint64_t>(12, 200'000), "", 8)), 3U);
  EXPECT_EQ(berths(view_of(4, 2, std::vector<uint64_t>(9, 200'000), "aaabbbccc", 4)), 2U);
}

// Ten servers that are all homes, of which the fourth is dead.
View after_a_death(uint32_t shards) {
  View view = without(view_of(8, 1, std::vector<uint64_t>(10, 4096), "", shards), 4);
  view.spec.tuning.homes = 10;
  return view;
}

TEST(Berths, EachShardOfADeadHomeHasAnotherHeir) {
  const View view = after_a_death(40);
  EXPECT_EQ(overloaded_homes(view.geometry(), group_of(view), 40, 10).size(), 4U);
}

TEST(Berths, AnHeirWithTwoHomesIsNoStandbyAndTakesNoNewData) {
  View view = after_a_death(10);
  const auto placement = place_copies(view.geometry(), group_of(view), 10, 10);
  const uint32_t heir = placement[3].front();
  for (; view.shard < placement.size(); ++view.shard) {
    view.copies = {{.member = placement[view.shard][0]}, {.member = placement[view.shard][1]}};
    EXPECT_NE(view.copies[1].member, heir);
    std::map<uint32_t, uint64_t> free;
    for (const Member& member : view.members) free[member.id] = 100;
    EXPECT_EQ(place_segment(view, 8, free, Roles(view)).value().columns.back().member, heir);
  }
}

TEST(Berths, ADeathMovesNoCopyThatItHasSpared) {
  for (const uint32_t shards : {8, 10, 16, 20, 32, 40}) {
    const View before = view_of(8, 1, std::vector<uint64_t>(10, 4096), "", shards);
    const auto was = place_copies(before.geometry(), group_of(before), shards, 10);
    for (uint32_t dead = 1; dead <= 10; ++dead) {
      const auto now = place_copies(before.geometry(), group_of(without(before, dead)), shards, 10);
      for (size_t shard = 0; shard < was.size(); ++shard) {
        for (const uint32_t member : was[shard])
          EXPECT_EQ(std::ranges::count(now[shard], member), member == dead ? 0 : 1) << shards << " " << dead;
      }
    }
  }
}

TEST(Berths, ALogThatStartsAsLargeAsOneCanGrowKeepsTheHomes) {
  View view = view_of(8, 1, std::vector<uint64_t>(10, 4096));
  const uint64_t grown = view.geometry().most_log_bytes();
  view.spec.geometry = plan_geometry(8, 1, 10, 1, 4096 * kMiB, 4, grown);
  EXPECT_EQ(homes_for(view), 1);
  view.spec.geometry = plan_geometry(8, 1, 10, 1, 4096 * kMiB, 4, 2 * grown);
  EXPECT_GT(homes_for(view), 1) << "no server could hold them all";
}

TEST(Berths, TheHomesDoNotDependOnTheSizeOfAnIndex) {
  for_many_groups(100, [](const View& view, std::mt19937&) {
    View grown = view;
    grown.index_slots = 64 * view.slots();
    EXPECT_EQ(rank_sites(grown, view.shard, homes_for(grown)), rank_sites(view, view.shard, homes_for(view)));
  });
}

}  // namespace
}  // namespace tessera
