// A key as tessera.h describes it, written as plainly as possible, to test the checker against.
#pragma once

#include <set>
#include <vector>

#include "checker/history.h"

namespace tessera::checker {

struct Mix {
  int operations = 0;
  int clients = 0;
  int in_flight = 1;  // For each client.
  int unknown_percent = 0;
  bool only_gets_and_puts = false;
  bool stalls = false;  // Now and then nothing takes effect until every client has filled its window.
};

// A linearizable history of one key. Time and the wall clock are one.
std::vector<Operation> generate(const Mix& mix, uint64_t seed);

// Changes one answer or time. The history may or may not stay linearizable.
void disturb(std::vector<Operation>& history, uint64_t seed);

// Tries every order. For a handful of operations.
bool is_linearizable_by_brute_force(const std::vector<Operation>& history);

}  // namespace tessera::checker
