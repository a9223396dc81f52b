#include <algorithm>

#include "checker/problem.h"

namespace tessera::checker {
namespace {

// A version is current from its write's end to its last reader's start. Nothing else can happen in between.
std::optional<Contradiction> find_interrupted_version(const Problem& problem) {
  std::vector<const Step*> by_end;
  for (const Step& step : problem.steps) {
    if (step.certain() && (step.rule.effect != Effect::kNone || step.rule.need == Need::kAbsent)) {
      by_end.push_back(&step);
    }
  }
  std::ranges::sort(by_end, {}, &Step::end);

  const auto lasts_until = [&](const Step* step) {
    return std::max(step->start, problem.versions[step->version].held_until);
  };
  // Of two steps that contradict each other, the one that ends later finds the other among those before it.
  std::vector<const Step*> longest_so_far;
  for (const Step* step : by_end) {
    const auto earlier = std::span(by_end).first(longest_so_far.size());
    const auto count = std::ranges::lower_bound(earlier, lasts_until(step), {}, &Step::end) - earlier.begin();
    if (const Step* other = count == 0 ? nullptr : longest_so_far[count - 1];
        other != nullptr && lasts_until(other) > step->end) {
      return Contradiction{"a value was seen after another had replaced it",
                           {other->operation, other->ended_by, problem.versions[other->version].held_by,
                            step->operation, step->ended_by, problem.versions[step->version].held_by}};
    }
    const bool longest = longest_so_far.empty() || lasts_until(step) > lasts_until(longest_so_far.back());
    longest_so_far.push_back(longest ? step : longest_so_far.back());
  }
  return {};
}

// A key that is never removed and never expires stays present after its first write.
std::optional<Contradiction> find_vanished_key(const Problem& problem) {
  const Step* first_write = nullptr;
  const Step* last_absent = nullptr;
  for (const Step& step : problem.steps) {
    if (step.rule.effect == Effect::kRemove || step.rule.expiry.value_or(Expiry{}).at_ms != 0) return {};
    if (!step.certain()) continue;
    if (step.rule.need == Need::kAbsent) last_absent = &step;
    if (step.rule.writes() && (first_write == nullptr || step.end < first_write->end)) first_write = &step;
  }
  if (first_write == nullptr || last_absent == nullptr || last_absent->start <= first_write->end) return {};
  return Contradiction{"a key was absent after a write, though nothing removes it",
                       {first_write->operation, first_write->ended_by, last_absent->operation}};
}

}  // namespace

std::optional<Contradiction> find_stale_read(const Problem& problem) {
  if (auto contradiction = find_interrupted_version(problem)) return contradiction;
  return find_vanished_key(problem);
}

}  // namespace tessera::checker
