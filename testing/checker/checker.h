// Decides whether a history is linearizable, key by key, against the semantics of tessera.h.
//
// An applied write takes effect once, between its start and its end. An unknown one takes effect at most
// once, at any time after its start. Any other is never seen. A version names one value and never returns.
// A value may vanish once some clock has reached its expiry. Writes with one request id apply once, and only
// a later sending is a repeat. So a history must not repeat an id later than the store remembers it. Every
// key starts absent.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "checker/history.h"

namespace tessera::checker {

struct Limits {
  // The search gives up on a key after this many steps, and 16 more for each of its operations.
  uint64_t steps = 2'000'000;
  size_t violations = 5;
};

struct Violation {
  std::string key;
  std::string explanation;  // A few lines: the rule that is broken, and the operations that break it.
  bool undecided = false;   // The search gave up. That is a failure too.
};

std::optional<Violation> check_key(std::string_view key, std::span<const Operation> operations,
                                   const Limits& limits = {});

// Empty if the history is linearizable.
std::vector<Violation> check(const History& history, const Limits& limits = {});

std::string describe(const std::vector<Violation>& violations);

}  // namespace tessera::checker
