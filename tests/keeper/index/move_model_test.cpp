// Searches every order of the steps of two writers, folding, two moves of parts of an index, and a failover.
//
// Each of two keys has a part to itself, of one slot. The first move takes key 0 to a spare number, and the
// second takes key 1 to the number that key 0 has left. A part that has been left keeps its bytes. Each
// writer increments one key once, and may crash at any step.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <set>
#include <utility>

namespace tessera {
namespace {

enum class Rule : uint8_t {
  kAll,
  // Each of these takes one out.
  kSealBeforeTheLastLook,
  kFoldsAreNoted,
  kReplaySkipsFramesOfEarlierParts,
  kReplayKeepsFramesOfOtherParts,
  kDoubtOutlastsOtherMoves,
  kDoubtFollowsItsKey,
  kHintsNeedALivePart,
};

struct Cell {
  int8_t key = -1;
  int8_t version = 0;
  int8_t claims = 0;
  int8_t writers = 0;  // A bit for each whose increment the value holds.

  friend auto operator<=>(const Cell&, const Cell&) = default;
};
struct Frame {
  int8_t number, epoch;
  Cell record;

  friend auto operator<=>(const Frame&, const Frame&) = default;
};
struct Part {
  int8_t number, epoch;

  friend auto operator<=>(const Part&, const Part&) = default;
};
struct Writer {
  enum Step : uint8_t { kIdle, kClaimed, kLogged, kInDoubt, kApplied, kNotApplied } step = kIdle;
  int8_t key = 0;
  int8_t epoch = 0;
  Part part{};
  Cell claimed;
  bool cut = false;

  friend auto operator<=>(const Writer&, const Writer&) = default;
};
struct State {
  std::array<Cell, 3> home{{{0, 40}, {1, 10}}};
  std::array<Cell, 3> checkpoint = home;
  std::array<Part, 2> parts{{{0, 0}, {1, 0}}};  // By key.
  std::set<Frame> log;
  std::array<Writer, 2> writers;
  enum Phase : uint8_t { kServing, kFenced, kSealed } phase = kServing;
  int8_t epoch = 0;
  int8_t moves = 0;
  std::optional<Cell> image;
  bool noted = false;
  bool failed_over = false;

  friend auto operator<=>(const State&, const State&) = default;
};

class Model {
 public:
  explicit Model(Rule without) : without_(without) {}

  bool goes_wrong() {
    for (const auto& [one, other] : {std::pair<int8_t, int8_t>(0, 0), {0, 1}, {1, 1}})
      reach({.writers = {{{.key = one}, {.key = other}}}});
    for (; !queue_.empty(); queue_.pop_front()) {
      const State& state = *queue_.front();
      if (state.phase == State::kServing && !is_right(state)) return true;
      for (const int writer : {0, 1}) write(state, writer);
      for (const Frame& frame : state.log) fold(state, frame);
      pause(state);
      move(state);
      fail_over(state);
    }
    return false;
  }
  size_t states() const { return seen_.size(); }

 private:
  bool has(Rule rule) const { return rule != without_; }
  void reach(State state) {
    if (const auto [place, is_new] = seen_.insert(std::move(state)); is_new) queue_.push_back(&*place);
  }
  static bool names_a_slot(const State& state, const Frame& frame) {
    return std::ranges::any_of(
        state.parts, [&](Part part) { return part.number == frame.number && part.epoch <= frame.epoch; });
  }

  // What a get finds, by the key's buckets or by a hint of the number that the key had at first.
  bool is_right(const State& state) const {
    for (const int key : {0, 1}) {
      const Cell found = state.home[state.parts[key].number];
      const bool is_live = std::ranges::count(state.parts, key, &Part::number) != 0;
      const Cell hinted = state.home[key];
      if (found.key != key) return false;
      if ((is_live || !has(Rule::kHintsNeedALivePart)) && hinted.key == key &&
          hinted.writers != found.writers)
        return false;
      for (const int i : {0, 1}) {
        const bool holds = (found.writers >> i & 1) != 0;
        const Writer& writer = state.writers[i];
        if (writer.key == key && writer.step == (holds ? Writer::kNotApplied : Writer::kApplied))
          return false;
      }
    }
    return true;
  }

  void write(State state, int i) {
    Writer& writer = state.writers[i];
    const Cell record{writer.key, static_cast<int8_t>(writer.claimed.version + 1 + writer.claimed.claims), 0,
                      static_cast<int8_t>(writer.claimed.writers | 1 << i)};
    if (writer.step == Writer::kIdle && state.phase == State::kServing) {
      writer = {Writer::kClaimed, writer.key, state.epoch, state.parts[writer.key]};
      ++state.home[writer.part.number].claims;
      writer.claimed = state.home[writer.part.number];
    } else if (writer.step == Writer::kClaimed) {
      if (!writer.cut) state.log.insert({writer.part.number, writer.epoch, record});
      writer.step = writer.epoch == state.epoch ? Writer::kLogged : Writer::kInDoubt;
    } else if (writer.step == Writer::kLogged) {
      Cell& slot = state.home[writer.part.number];
      const bool swaps = !writer.cut && slot == writer.claimed;
      if (swaps) slot = record;
      writer.step = Writer::kInDoubt;
      reach(state);  // The answer is lost.
      if (swaps) writer.step = Writer::kApplied;
    } else if (writer.step == Writer::kInDoubt && state.phase == State::kServing) {
      settle_doubt(state, i);
    }
    reach(state);
  }

  // A record that a replay may still apply settles nothing. The real writer then logs another above it.
  void settle_doubt(State& state, int i) const {
    Writer& writer = state.writers[i];
    const bool moved = state.parts[writer.key] != writer.part;
    const Cell slot = state.home[state.parts[writer.key].number];
    const bool shard_has_moved = std::max(state.parts[0].epoch, state.parts[1].epoch) > writer.epoch;
    if ((slot.writers >> i & 1) != 0) {
      writer.step = moved && !has(Rule::kDoubtFollowsItsKey) ? Writer::kNotApplied : Writer::kApplied;
    } else if (moved || slot.version != writer.claimed.version ||
               (shard_has_moved && !has(Rule::kDoubtOutlastsOtherMoves))) {
      writer.step = Writer::kNotApplied;
    }
  }

  // Only once its writer can no longer publish it.
  void fold(State state, Frame frame) {
    if (state.phase != State::kServing) return;
    for (const int i : {0, 1}) {
      if ((frame.record.writers >> i & 1) != 0 && state.writers[i].step == Writer::kLogged) return;
    }
    const int8_t number = state.parts[frame.record.key].number;
    Cell live = state.home[number];
    live.claims = 0;
    if (live == frame.record) {
      state.checkpoint[number] = live;
      state.noted = state.noted || (state.image && live.key == state.moves && has(Rule::kFoldsAreNoted));
    }
    state.log.erase(frame);
    reach(state);
  }

  void pause(State state) {
    if (state.phase == State::kServing && (state.image || !state.failed_over)) {
      ++state.epoch;
      state.phase = State::kFenced;
    } else if (state.phase == State::kFenced) {
      for (Writer& writer : state.writers) writer.cut = writer.step != Writer::kIdle;
      state.phase = State::kSealed;
    }
    reach(state);
  }

  void move(State state) {
    if (state.moves == 2) return;
    Part& part = state.parts[state.moves];
    const bool may_finish = state.phase == State::kSealed ||
                            (state.phase == State::kFenced && !has(Rule::kSealBeforeTheLastLook));
    if (state.phase == State::kServing) {
      state.image = state.home[part.number];
      state.noted = false;
    } else if (state.image && may_finish) {
      if (state.noted || std::ranges::count(state.log, part.number, &Frame::number) != 0)
        state.image = state.home[part.number];
      state.image->claims = 0;
      part = {static_cast<int8_t>(state.moves++ == 0 ? 2 : 0), state.epoch};
      state.home[part.number] = state.checkpoint[part.number] = *std::exchange(state.image, std::nullopt);
      state.phase = State::kServing;
    }
    reach(state);
  }

  void fail_over(State state) {
    if (state.phase != State::kSealed || std::exchange(state.failed_over, true)) return;
    const int8_t last_move = std::max(state.parts[0].epoch, state.parts[1].epoch);
    for (const Frame& frame : state.log) {
      if (!names_a_slot(state, frame) && has(Rule::kReplaySkipsFramesOfEarlierParts)) continue;
      if (frame.epoch < last_move && !has(Rule::kReplayKeepsFramesOfOtherParts)) continue;
      Cell& saved = state.checkpoint[frame.number];
      if (frame.record.version > saved.version) saved = frame.record;
    }
    state.home = state.checkpoint;
    state.image.reset();
    state.phase = State::kServing;
    reach(state);
  }

  Rule without_;
  std::set<State> seen_;
  std::deque<const State*> queue_;
};

TEST(MoveModel, NoOrderOfStepsGivesAWrongAnswer) {
  Model model(Rule::kAll);
  EXPECT_FALSE(model.goes_wrong());
  EXPECT_GT(model.states(), 10'000U);
  RecordProperty("states", std::to_string(model.states()));
}

TEST(MoveModel, EachRuleIsNeeded) {
  for (auto rule = static_cast<int>(Rule::kAll) + 1; rule <= static_cast<int>(Rule::kHintsNeedALivePart);
       ++rule)
    EXPECT_TRUE(Model(static_cast<Rule>(rule)).goes_wrong()) << rule;
}

}  // namespace
}  // namespace tessera
