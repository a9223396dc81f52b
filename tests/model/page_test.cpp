// The rules that the pages of a large collection follow. In the code a claim does the work of both the floor
// and the life's id. See journal/pages.md.
//
// A head names one page. Two merges each write a page and try to put it in that one's place, and either may
// stall for ever. The key may be deleted or expire, and be created again. A sweeper collects pages, and a
// reader follows the head. The archive takes each key's latest state at any time, and the power may fail at
// any time.
#include <gtest/gtest.h>

#include <array>

#include "model/search.h"

namespace tessera::model {
namespace {

enum class Rule : uint8_t {
  kAll,
  // Each of these takes one out.
  kPageIsSyncedBeforeItIsNamed,
  kMergeSyncsTheHeadBeforeItDeletes,
  kMergeCommitsOnlyOnItsBase,
  kSweeperRaisesTheFloor,
  kSweeperSyncsTheHead,
  kReaderLooksAgain,
  kNewLifeHasANewId,
};

constexpr uint8_t kPages = 3;  // The first is there from the start, and each merge has the next.
constexpr uint8_t kNoPage = kPages;

struct Pages {
  struct Head {
    uint8_t life = 1;  // 0 if the key is absent.
    uint8_t page = 0;
    uint8_t floor = 0;  // No merge with a lower page may commit.

    bool operator==(const Head&) const = default;
  };
  struct Store {
    Head head;
    std::array<uint8_t, kPages> lives{1};  // Whose entries each page has, or 0 if it is absent.
  };
  struct Actor {
    enum Step : uint8_t { kIdle, kSecond, kThird, kFourth, kFifth, kDone } step = kIdle;
    Head seen;
    uint8_t page = 0;
  };
  struct State {
    Store memory, disk;
    std::array<Actor, 2> merges;
    Actor sweeper, reader;
    bool has_second_life = false;
    bool told_of_a_loss = false;
  };

  Rule without = Rule::kAll;

  bool keeps(Rule rule) const { return rule != without; }
  uint8_t id_of(uint8_t life) const {
    return keeps(Rule::kNewLifeHasANewId) ? life : std::min<uint8_t>(life, 1);
  }

  void merge(const State& now, uint8_t page, Successors<State>& next) const {
    const Actor& actor = now.merges[page - 1];
    const Head& head = now.memory.head;
    const auto step = [&](Actor::Step from, bool enabled, auto change) {
      next.add_if(actor.step == from && enabled, [&](State& state) {
        Actor& self = state.merges[page - 1];
        self.step = static_cast<Actor::Step>(from + 1);
        change(state.memory, self);
      });
    };
    step(Actor::kIdle, head.life != 0, [&](Store&, Actor& self) { self.seen = head; });
    step(Actor::kSecond, true, [&](Store& memory, Actor& self) { memory.lives[page] = self.seen.life; });
    // A sync ends once the disk has the key's latest state, even if a sweeper has deleted it.
    step(Actor::kThird,
         now.disk.lives[page] == now.memory.lives[page] || !keeps(Rule::kPageIsSyncedBeforeItIsNamed),
         [](Store&, Actor&) {});
    const bool has_base = head.page == actor.seen.page || !keeps(Rule::kMergeCommitsOnlyOnItsBase);
    step(Actor::kFourth, id_of(head.life) == id_of(actor.seen.life) && has_base && page >= head.floor,
         [&](Store& memory, Actor&) { memory.head.page = page; });
    step(Actor::kFifth,
         actor.seen.page != kNoPage &&
             (now.disk.head == head || !keeps(Rule::kMergeSyncsTheHeadBeforeItDeletes)),
         [](Store& memory, Actor& self) { memory.lives[self.seen.page] = 0; });
  }

  void sweep(const State& now, Successors<State>& next) const {
    const Actor& sweeper = now.sweeper;
    for (uint8_t page = 0; page < kPages; ++page) {
      next.add_if(sweeper.step == Actor::kIdle && now.memory.lives[page] != 0, [&](State& state) {
        state.sweeper = {Actor::kSecond, {.life = now.memory.lives[page]}, page};
      });
    }
    // This is one update of the head.
    next.add_if(sweeper.step == Actor::kSecond, [&](State& state) {
      Head& head = state.memory.head;
      if (id_of(head.life) == id_of(sweeper.seen.life) && keeps(Rule::kSweeperRaisesTheFloor))
        head.floor = std::max<uint8_t>(head.floor, sweeper.page + 1);
      state.sweeper = head.page == sweeper.page ? Actor{} : Actor{Actor::kThird, {}, sweeper.page};
    });
    next.add_if(sweeper.step == Actor::kThird &&
                    (now.disk.head == now.memory.head || !keeps(Rule::kSweeperSyncsTheHead)),
                [](State& state) { state.sweeper.step = Actor::kFourth; });
    next.add_if(sweeper.step == Actor::kFourth, [&](State& state) {
      state.memory.lives[sweeper.page] = 0;
      state.sweeper = {};
    });
  }

  void read(const State& now, Successors<State>& next) const {
    const Actor& reader = now.reader;
    const Head& head = now.memory.head;
    next.add_if(reader.step == Actor::kIdle && head.page != kNoPage,
                [&](State& state) { state.reader = {Actor::kSecond, {}, head.page}; });
    next.add_if(reader.step == Actor::kSecond && now.memory.lives[reader.page] == 0,
                [](State& state) { state.reader.step = Actor::kThird; });
    next.add_if(reader.step == Actor::kThird, [&](State& state) {
      state.told_of_a_loss = head.page == reader.page || !keeps(Rule::kReaderLooksAgain);
      state.reader = {};
    });
  }

  void steps(const State& now, Successors<State>& next) const {
    for (uint8_t page = 1; page < kPages; ++page) merge(now, page, next);
    sweep(now, next);
    read(now, next);
    // The first life may also begin whole.
    next.add_if(bytes_of(now) == bytes_of(State{}),
                [](State& state) { state.memory = state.disk = {{1, kNoPage}, {}}; });
    next.add_if(true, [](State& state) { state.memory.head = {0, kNoPage}; });
    next.add_if(now.memory.head.life == 0 && !now.has_second_life, [](State& state) {
      state.memory.head = {2, kNoPage};
      state.has_second_life = true;
    });
    next.add_if(true, [](State& state) { state.disk.head = state.memory.head; });
    for (uint8_t page = 0; page < kPages; ++page)
      next.add_if(true, [page](State& state) { state.disk.lives[page] = state.memory.lives[page]; });
  }

  static bool is_whole(const Store& store) {
    return store.head.page == kNoPage || store.lives[store.head.page] == store.head.life;
  }
  static bool is_good(const State& state) {
    const auto has_committed = [](const Actor& merge) { return merge.step >= Actor::kFifth; };
    const auto& [one, other] = state.merges;
    // The later of two merges of one base would drop the changes that the earlier took out of the head.
    const bool forks = has_committed(one) && has_committed(other) && one.seen.life == other.seen.life &&
                       one.seen.page == other.seen.page;
    return is_whole(state.memory) && is_whole(state.disk) && !state.told_of_a_loss && !forks;
  }
};

TEST(Pages, AHeadHasItsPagesInMemoryAndAfterAPowerCut) {
  const Finding finding = search(Pages{});
  EXPECT_TRUE(finding.holds);
  std::cout << finding.states << " states\n";
}

TEST(Pages, EachRuleIsNeeded) {
  for (auto rule = uint8_t{1}; rule <= static_cast<uint8_t>(Rule::kNewLifeHasANewId); ++rule)
    EXPECT_FALSE(search(Pages{static_cast<Rule>(rule)}).holds) << int{rule};
}

}  // namespace
}  // namespace tessera::model
