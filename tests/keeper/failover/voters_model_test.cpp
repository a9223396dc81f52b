// Searches every way in which keepers can commit and announce a few views while etcd is restored from old
// copies, with the election's own code. Nothing tells such a copy from the etcd that it was taken of.
//
// A keeper may pause at any step, so any view that was ever committed may be announced at any later time, to
// any set of servers. An announcement is one step here. One that falls short of a quorum is left out, and so
// are terms, since both can only stop a keeper. A search may end with servers that restart or are given up.
#include <gtest/gtest.h>

#include <deque>

#include "format/archive.h"
#include "keeper/failover/election_fixture.h"

namespace tessera {
namespace {

struct Rules {
  size_t commits = 3;
  size_t restores = 1;
  // Each of these takes one rule out, or adds a fault that no rule covers.
  bool without_former_voters = false;
  bool etcd_votes = false;
  bool servers_are_lost = false;
  bool proof_only_if_most_restart = false;
};

bool suffices_with_etcd(const View& view, uint32_t present) {
  const auto counts = [&](uint32_t id) { return id == kRetiredVoter || (present >> (id - 1) & 1) != 0; };
  return Tally(view.voters, counts).is_quorum() &&
         (view.former_voters.empty() || Tally(view.former_voters, counts).is_quorum());
}

class Model {
 public:
  Model(View first, Rules rules) : rules_(rules) { views_.push_back({std::move(first)}); }

  // Whether two views that are neither ancestor nor descendant of each other can both be acted on.
  bool can_split() {
    std::deque<State> queue{{.heard = std::vector<int>(views_[0].view.members.size()), .etcds = {0}}};
    std::set<State> seen;
    const auto reach = [&](State state) {
      if (seen.insert(state).second) queue.push_back(std::move(state));
    };
    for (; !queue.empty() && !split_; queue.pop_front()) {
      if (rules_.servers_are_lost) lose_servers(queue.front());
      for (const int view : queue.front().unannounced) announce(queue.front(), view, reach);
      for (size_t etcd = 0; etcd < queue.front().etcds.size(); ++etcd) {
        commit(queue.front(), etcd, reach);
        restore(queue.front(), etcd, reach);
      }
    }
    return split_;
  }

 private:
  struct Node {
    View view;
    int parent = -1;
  };
  struct State {
    std::vector<int> heard;  // By each server: the view that was last announced to it.
    std::vector<int> etcds;  // The view that each has. One that was restored from another may run beside it.
    std::set<int> unannounced;
    int latest = 0;  // That was announced.
    size_t commits = 0;

    friend auto operator<=>(const State&, const State&) = default;
  };

  bool descends(int view, int from) const {
    return view == from || (view > 0 && descends(views_[view].parent, from));
  }

  // The sets of servers to which the view can be announced now, and that are a quorum but only just.
  std::vector<uint32_t> quorums(const State& state, int id) {
    const auto [known, is_new] = quorums_.try_emplace(id);
    const View& view = views_[id].view;
    for (uint32_t set = 0; is_new && set <= everyone(view); ++set) {
      const auto is_within = [&](uint32_t other) { return (other & ~set) == 0; };
      if (std::ranges::none_of(known->second, is_within) &&
          (suffices(view, set) || (rules_.etcd_votes && suffices_with_etcd(view, set))))
        known->second.push_back(set);
    }
    std::vector<uint32_t> sets = known->second;
    for (size_t server = 0; server < state.heard.size(); ++server) {
      const Word promise = views_[state.heard[server]].view.generation.promise();
      if (contradicts(std::bit_cast<PromiseWord>(promise), view.generation))
        std::erase_if(sets, [&](uint32_t set) { return (set >> server & 1) != 0; });
    }
    return sets;
  }

  void announce(const State& state, int view, const auto& reach) {
    for (const uint32_t set : quorums(state, view)) {
      split_ = split_ || !descends(view, state.latest);
      State next = state;
      for (size_t server = 0; server < next.heard.size(); ++server) {
        if ((set >> server & 1) != 0) next.heard[server] = view;
      }
      next.unannounced.erase(view);
      next.latest = view;
      reach(std::move(next));
    }
  }

  // etcd goes back to an earlier view, and the servers that know better are lost. One of those
  // had a copy, or else the copies would still be current.
  void lose_servers(const State& state) {
    for (int old = views_[state.latest].parent; old >= 0; old = views_[old].parent) {
      uint32_t knowing = 0;
      for (size_t server = 0; server < state.heard.size(); ++server) {
        const Word promise = views_[state.heard[server]].view.generation.promise();
        if (contradicts(std::bit_cast<PromiseWord>(promise), views_[old].view.generation))
          knowing |= 1U << server;
      }
      const auto knows = [&](const Copy& copy) { return (knowing >> (copy.member - 1) & 1) != 0; };
      if (std::ranges::any_of(views_[old].view.copies, knows) && tried_losses_.emplace(old, knowing).second)
        split_ = split_ || goes_on_without(views_[old].view, knowing);
    }
  }

  // Each server is present, has restarted, has been given up, or is only silent.
  bool goes_on_without(const View& view, uint32_t knowing) const {
    enum Fate : uint8_t { kThere, kRestarted, kGivenUp };
    for (uint32_t fates = 0; fates < 1U << (2 * view.members.size()); ++fates) {
      const auto fate = [&](uint32_t member) { return fates >> (2 * (member - 1)) & 3; };
      const auto presence = [&](const Member& member) {
        if (fate(member.id) == kThere) return Presence::kPresent;
        return fate(member.id) == kRestarted ? Presence::kReplaced : Presence::kMissing;
      };
      Loss loss{.number = 1, .switched_off = true, .last_member = view.last_member};
      uint32_t there = 0;
      for (const Member& member : view.members) {
        if (fate(member.id) != kGivenUp) loss.present.push_back(member.id);
        if (fate(member.id) == kThere) there |= 1U << (member.id - 1);
      }
      ClusterHealth health{.spec = view.spec};
      health.spec.losses = {loss};
      const auto has_restarted = [&](uint32_t member) {
        return member != kRetiredVoter && fate(member) == kRestarted;
      };
      const bool is_unproven = rules_.proof_only_if_most_restart
                                   ? Tally(view.voters, has_restarted).is_quorum()
                                   : may_have_gone_on(view, presence);
      if ((there & knowing) == 0 && is_quorum(view, health, presence) && !is_unproven) return true;
    }
    return false;
  }

  // Keepers may take any servers for down. Views that different etcds have taken differ in their stamps.
  const std::set<int>& successors(int parent, size_t etcd) {
    const auto [known, is_new] = successors_.try_emplace({parent, etcd});
    const View before = is_new ? views_[parent].view : View();
    std::map<std::string, View> distinct;
    for (uint32_t up = 1; is_new && up <= everyone(before); ++up) {
      for (const bool spread : {false, true}) {
        View next = before;
        for (Member& member : next.members) member.up = (up >> (member.id - 1) & 1) != 0;
        pass_on_votes(before, spread, {}, next);
        if (rules_.without_former_voters) next.former_voters.clear();
        next.members = before.members;
        distinct.emplace(archive::encode(next), next);
      }
    }
    for (auto& [bytes, view] : distinct) {
      view.generation = before.generation.next(views_.size());
      known->second.insert(static_cast<int>(views_.size()));
      views_.push_back({std::move(view), parent});
    }
    return known->second;
  }

  // It follows a view that some keeper has announced, however long ago.
  void commit(const State& state, size_t etcd, const auto& reach) {
    const int before = state.etcds[etcd];
    if (state.commits == rules_.commits || state.unannounced.contains(before)) return;
    for (const int view : successors(before, etcd)) {
      State next = state;
      next.etcds[etcd] = view;
      next.unannounced.insert(view);
      ++next.commits;
      reach(std::move(next));
    }
  }

  void restore(const State& state, size_t etcd, const auto& reach) {
    if (state.etcds.size() > rules_.restores) return;
    for (int view = state.etcds[etcd]; view >= 0; view = views_[view].parent) {
      State next = state;
      next.etcds.push_back(view);
      reach(std::move(next));
    }
  }

  const Rules rules_;
  std::deque<Node> views_;
  std::map<int, std::vector<uint32_t>> quorums_;
  std::map<std::pair<int, size_t>, std::set<int>> successors_;
  std::set<std::pair<int, uint32_t>> tried_losses_;
  bool split_ = false;
};

TEST(VotersModel, NoOldCopyOfEtcdGivesAShardTwoHistories) {
  for (const auto& [view, rules] :
       std::vector<std::pair<View, Rules>>{{view_of(2, 1, "..."), {.commits = 5, .restores = 2}},
                                           {view_of(2, 1, "aabc"), {}},
                                           {view_of(2, 1, "....."), {.commits = 2}},
                                           {view_of(2, 2, "...."), {}},
                                           {view_of(1, 1, "aabb"), {}},
                                           {view_of(2, 2, "aabcd"), {.commits = 2}}}) {
    EXPECT_FALSE(Model(view, rules).can_split())
        << view.members.size() << " servers at m = " << view.geometry().m;
  }
}

TEST(VotersModel, FindsTheSplitWhenARuleIsTakenOut) {
  EXPECT_TRUE(Model(view_of(2, 1, "....."), {.without_former_voters = true}).can_split());
  EXPECT_TRUE(Model(with_etcds_vote(view_of(2, 2, "....")), {.etcd_votes = true}).can_split());
}

TEST(VotersModel, NoOldViewServesOnceThoseThatKnewBetterAreLost) {
  for (const View& view :
       {view_of(1, 1, ".."), view_of(2, 1, "..."), view_of(2, 1, "aabc"), view_of(2, 2, "...."),
        view_of(1, 1, "aabb"), view_of(2, 1, "....."), view_of(2, 2, "aabcd"), view_of(2, 2, "....+"),
        view_of(1, 1, "abbC"), with_etcds_vote(view_of(2, 2, "...."))}) {
    Rules rules{.commits = view.members.size() < 5 ? 3U : 2U, .restores = 0, .servers_are_lost = true};
    EXPECT_FALSE(Model(view, rules).can_split()) << view.members.size() << " at m = " << view.geometry().m;
    rules.proof_only_if_most_restart = true;
    EXPECT_TRUE(Model(view, rules).can_split()) << view.members.size() << " at m = " << view.geometry().m;
  }
}

TEST(VotersModel, ASmallGroupHasOneHistoryWithItsVoterAndOnTheWayToIt) {
  // The last server has just been added as a voter to a group in which etcd has a vote.
  const auto upgraded = [](uint32_t k, uint32_t m, std::string_view racks) {
    View view = view_of(k, m, racks);
    view.voters = with_etcds_vote(view_of(k, m, racks.substr(0, racks.size() - 1))).voters;
    return view;
  };
  for (const View& view :
       {view_of(2, 2, "....+"), view_of(1, 1, "abbC"), view_of(2, 2, "aabbC"), view_of(4, 2, "aabbcc"),
        with_etcds_vote(view_of(2, 2, "....")), with_etcds_vote(view_of(1, 1, "aabb")),
        upgraded(2, 2, "....+"), upgraded(1, 1, "abbC")}) {
    EXPECT_FALSE(Model(view, {.commits = view.members.size() < 5 ? 3U : 2U}).can_split())
        << view.members.size() << " at m = " << view.geometry().m;
  }
}

}  // namespace
}  // namespace tessera
