#include "archive/cut_search.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

namespace tessera::archiver {
namespace {

using Step = CutProblem::Step;

// For each number that it remembers, so that the bound on its work bounds its memory too.
constexpr uint64_t kWorkOfANote = 64;

class Solver {
 public:
  Solver(const CutProblem& problem, bool at_any_price)
      : lives_(problem.lives),
        most_work_(problem.most_work),
        at_any_price_(at_any_price),
        states_(lives_.size()),
        notes_(lives_.size()) {
    for (size_t life = 0; life < lives_.size(); ++life) states_[life].kept = lives_[life].steps;
    for (const CutProblem::Need& need : problem.needs) {
      need.cause.index == Step{}.index ? orphans_.push_back(need.step)
                                       : notes_[need.cause.life].dependents.push_back(need);
    }
    for (Notes& notes : notes_) std::ranges::sort(notes.dependents, {}, index_of_cause);
  }

  bool run() {
    std::optional<Blame> failure = drop(orphans_);
    while (!failure || (work_ < most_work_ && back_up(*failure))) {
      if (!failure && !guess()) return true;
      failure = drop({{guesses_.back().dropped, 0}});
    }
    return false;
  }

  std::vector<size_t> kept() const {
    std::vector<size_t> kept(states_.size());
    std::ranges::transform(states_, kept.begin(), &State::kept);
    return kept;
  }

 private:
  // Guesses that cannot all be right. They count from 1, and 0 stands for what needs no guess.
  using Blame = std::set<size_t>;
  struct State {
    size_t kept = 0;
    size_t first_cut_by = 0;  // These two are guesses.
    size_t last_cut_by = 0;
  };
  struct Notes {
    std::vector<CutProblem::Need> dependents;
    std::vector<std::vector<size_t>> dead_ends;  // Lives, with this one, that cannot all be dropped.
  };
  struct Change {
    size_t life;
    State before;
  };
  struct Guess {
    size_t dropped;
    std::optional<size_t> untried;
    Blame why;  // What leaves it no other choice than those two.
    size_t changes;
    size_t checked;
  };

  static size_t index_of_cause(const CutProblem::Need& need) { return need.cause.index; }

  bool is_open(size_t life) const {
    return states_[life].kept > 0 && (states_[life].kept < lives_[life].steps || !lives_[life].ends);
  }

  // Drops these steps, with all that follow or need them.
  std::optional<Blame> drop(std::vector<Step> steps) {
    const size_t guess = guesses_.size();
    while (!steps.empty()) {
      const auto [life, index] = steps.back();
      steps.pop_back();
      ++work_;
      const State before = states_[life];
      if (index >= before.kept) continue;
      if (index < lives_[life].least) {
        if (!at_any_price_) return Blame{guess};
        if (guess == 0 || life != guesses_.back().dropped) continue;
      }
      changes_.push_back({life, before});
      states_[life] = {index, before.kept == lives_[life].steps ? guess : before.first_cut_by, guess};
      const auto& dependents = notes_[life].dependents;
      for (auto need = std::ranges::lower_bound(dependents, index, {}, index_of_cause);
           need != dependents.end() && need->cause.index < before.kept; ++need)
        steps.push_back(need->step);
      for (const std::vector<size_t>& dead_end : notes_[life].dead_ends) {
        work_ += dead_end.size();
        if (!std::ranges::all_of(dead_end, [&](size_t each) { return states_[each].kept == 0; })) continue;
        Blame blame;
        for (const size_t each : dead_end) blame.insert(states_[each].last_cut_by);
        return blame;
      }
    }
    return std::nullopt;
  }

  // Of two lives that are left open, one began after the instant that the line is sure of, and dropping that
  // one keeps all up to that instant. False if there are no such two.
  bool guess() {
    for (; checked_ < changes_.size(); ++checked_) {
      const size_t changed = changes_[checked_].life;
      if (!is_open(changed)) continue;
      size_t early = lives_[changed].key_from;
      size_t late = lives_[changed].key_to - 1;
      work_ += late - early;
      while (!is_open(early)) ++early;
      while (!is_open(late)) --late;
      if (early == late) continue;
      guesses_.push_back({late,
                          early,
                          {states_[early].first_cut_by, states_[late].first_cut_by},
                          changes_.size(),
                          checked_});
      return true;
    }
    return false;
  }

  // Turns the last guess that is to blame, and that has another choice, into that choice.
  bool back_up(Blame& blame) {
    for (blame.erase(0); !blame.empty(); blame.erase(0)) {
      std::vector<size_t> dead_end;
      for (const size_t number : blame) dead_end.push_back(guesses_[number - 1].dropped);
      for (const size_t life : dead_end) notes_[life].dead_ends.push_back(dead_end);
      work_ += kWorkOfANote * dead_end.size() * dead_end.size();
      guesses_.resize(blame.extract(std::prev(blame.end())).value());
      Guess& guess = guesses_.back();
      for (; changes_.size() > guess.changes; changes_.pop_back())
        states_[changes_.back().life] = changes_.back().before;
      checked_ = guess.checked;
      guess.why.merge(blame);
      if (const std::optional<size_t> other = std::exchange(guess.untried, std::nullopt)) {
        guess.dropped = *other;
        return true;
      }
      blame = guess.why;
    }
    return false;
  }

  std::span<const CutProblem::Life> lives_;
  uint64_t most_work_;
  uint64_t work_ = 0;
  bool at_any_price_;
  std::vector<State> states_;
  std::vector<Notes> notes_;
  std::vector<Step> orphans_;
  std::vector<Change> changes_;
  size_t checked_ = 0;  // The changes before this one have left no key with two open lives.
  std::vector<Guess> guesses_;
};

}  // namespace

std::vector<size_t> solve(const CutProblem& problem) {
  if (Solver solver(problem, false); solver.run()) return solver.kept();
  Solver solver(problem, true);
  solver.run();
  return solver.kept();
}

}  // namespace tessera::archiver
