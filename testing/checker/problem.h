// One key's history, reduced to the steps whose order is in question.
//
// A read that names a version leaves no step. It only says when that version must have been written by, and
// how long it must last. So a key with any number of readers is as easy as its writes.
#pragma once

#include <span>
#include <tuple>

#include "checker/history.h"

namespace tessera::checker {

constexpr Time kDawn = std::numeric_limits<Time>::min();
constexpr uint32_t kNoIndex = std::numeric_limits<uint32_t>::max();

// An index into Problem::versions.
using VersionId = uint32_t;
constexpr VersionId kUnnamed = 0;    // No result told it. A later read may.
constexpr VersionId kForgotten = 1;  // It has a name, which no step asks about.

enum class Need : uint8_t {
  kNothing,
  kAbsent,
  kPresent,
  kVersion,
  kOtherVersion,   // Or absent.
  kShownOrAbsent,  // The needed value, at the needed version if both have names.
  kIdApplied,      // One of the attempts that share the step's `attempts` has taken effect.
};

enum class Effect : uint8_t {
  kNone,
  kSet,
  kAdd,
  kRetain,  // A new version with the same value.
  kRemove,
  kName,  // Gives an unnamed version the name by which reads saw it.
};

struct Expiry {
  friend auto operator<=>(const Expiry&, const Expiry&) = default;

  int64_t at_ms = 0;
  bool or_later = false;
};

// What a step asks of the key and does to it. Steps with equal rules are interchangeable.
struct Rule {
  friend auto operator<=>(const Rule&, const Rule&) = default;

  bool writes() const { return effect != Effect::kNone && effect != Effect::kName; }

  // Whether nothing of the state before it matters, or survives.
  bool blind() const { return effect == Effect::kSet && need == Need::kNothing && expiry.has_value(); }

  Need need = Need::kNothing;
  VersionId needed_version = kUnnamed;
  Value needed_value;
  uint32_t attempts = kNoIndex;  // Shared by unknown writes of which at most one applies.
  uint64_t refused_id = 0;       // A request id that was also refused. The refusals come before the write.

  Effect effect = Effect::kNone;
  Value value;  // Unrecorded if no step could tell it from any other.
  int64_t delta = 0;
  std::optional<Expiry> expiry;  // Or else it is kept.

  // What reads saw afterwards.
  Value shown_value;
  std::optional<int64_t> shown_expiry_ms;
};

struct Step {
  bool certain() const { return end != kNever && !optional; }

  Rule rule;
  VersionId version = kUnnamed;  // That it makes.
  Time start = 0;
  Time end = kNever;
  bool optional = false;  // An unknown write, which takes effect by its end or never.
  uint32_t operation = 0;
  uint32_t ended_by = 0;               // The operation that gave it its end.
  uint32_t follows = kNoIndex;         // The step of its client's previous certain write, if they overlap.
  bool ordered = false;                // It follows another step, or is followed.
  uint32_t numbered_after = kNoIndex;  // The step that makes the next lower version of its slot.
};

struct VersionFacts {
  Time held_until = kDawn;  // The latest start of an operation that saw it.
  uint32_t held_by = kNoIndex;
  uint32_t replaced_by = kNoIndex;  // The applied write that was conditional on it.
  bool asked_about = false;
};

struct Problem {
  std::span<const Operation> operations;
  std::vector<Step> steps;  // By start.
  std::vector<VersionFacts> versions;
};

struct Contradiction {
  std::string rule;
  std::vector<uint32_t> operations;
  bool undecided = false;
};

// Throws a Contradiction if it finds one on the way.
Problem reduce(std::span<const Operation> operations);

// Finds stale reads and lost writes in O(n log n), where a search would have to try every order first.
std::optional<Contradiction> find_stale_read(const Problem& problem);

// Version numbers promise no order, but mostly tell it. Any order that satisfies the steps is a proof,
// however it was guessed. Only a search among all orders can refute.
enum class Orders : uint8_t { kByVersionNumber, kAll };

std::optional<Contradiction> search(const Problem& problem, Orders orders, uint64_t budget);

}  // namespace tessera::checker
