// What a record shows, measured against the promises.
#pragma once

#include <array>
#include <chrono>
#include <filesystem>

#include "checker/checker.h"

namespace tessera::chaos {

constexpr std::chrono::seconds kPromisedWait{10};

struct Findings {
  // Empty if every answer was right.
  std::string wrong_answers() const { return checker::describe(violations); }
  // Empty if the cluster also served as promised. That holds only for faults that the promises cover.
  std::string broken_promises() const;
  std::string summary() const;

  Findings& operator+=(const Findings& more);

  uint64_t operations = 0;
  uint64_t trades = 0;  // Of those.
  std::array<uint64_t, TESSERA_SPENT + 1> by_status{};
  std::chrono::nanoseconds longest_wait{0};
  std::string longest_waiter;
  uint64_t unserved = 0;  // Failed, though their deadlines left the cluster the promised time.
  std::string first_unserved;
  std::vector<checker::Violation> violations;
};

// `skew` is the most by which the recording machines' clocks differ. Throws if a file is not a history.
Findings examine(const std::vector<std::filesystem::path>& files, std::chrono::microseconds skew = {});

}  // namespace tessera::chaos
