// Groups of servers, for the tests of room.
#pragma once

#include <gtest/gtest.h>

#include <random>

#include "keeper/space/room.h"

namespace tessera {

// One group whose servers have these sizes in MiB, and a letter each for their racks.
inline View view_of(uint32_t k, uint32_t m, const std::vector<uint64_t>& mib, std::string_view racks = "",
                    uint32_t shards = 4) {
  View view;
  view.spec.geometry = plan_geometry(k, m, mib.size(), 1, std::ranges::max(mib) * kMiB, shards);
  for (size_t i = 0; i < mib.size(); ++i) {
    const std::string address = "s" + std::to_string(i);
    view.spec.servers.push_back({.address = address,
                                 .rack = std::string(racks.substr(std::min(i, racks.size()), 1)),
                                 .memory_bytes = mib[i] * kMiB});
    view.members.push_back({.id = ++view.last_member,
                            .address = address,
                            .joined_at_ms = i,
                            .up = true,
                            .region_bytes = mib[i] * kMiB,
                            .rack = view.spec.servers.back().rack});
  }
  assign_shards(view.spec);
  return view;
}

inline View without(View view, uint32_t member) {
  view.members.at(member - 1).up = false;
  return view;
}

inline uint64_t capacity_of(const View& view, uint64_t keys = 0) {
  return Room(view).capacity(copy_size_for(view, keys)).columns;
}

// In data columns, as a keeper would go by it.
inline uint64_t quota_of(const View& view) {
  return std::min(capacity_of(view), Room(view).for_now(copy_size_for(view, 0)).columns);
}

// Shows `check` so many groups of any code, with servers of one size or several, and with or without racks.
void for_many_groups(int count, auto check) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  const auto pick = [&](std::initializer_list<uint32_t> choices) {
    return choices.begin()[random() % choices.size()];
  };
  for (int group = 0; group < count && !testing::Test::HasFailure(); ++group) {
    const uint32_t k = pick({1, 2, 3, 4, 6, 8});
    const uint32_t m = pick({1, 1, 2, 3});
    const uint32_t shards = pick({1, 2, 3, 4, 8, 16});
    std::vector<uint64_t> mib(std::max(k + m, m + 2) + pick({0, 1, 1, 2, 3, 8}),
                              pick({512, 1024, 4096, 200'000}));
    for (uint32_t others = pick({0, 0, 1, 4}); others > 0; --others)
      mib[random() % mib.size()] /= pick({2, 8});
    const uint32_t rack_count = pick({0, 0, 2, 3, 5, 12});
    const bool evenly = pick({0, 1}) == 1;
    std::string racks;
    for (size_t i = 0; i < mib.size() && rack_count > 0; ++i)
      racks += static_cast<char>('a' + ((evenly ? i : random()) % rack_count));
    SCOPED_TRACE(testing::PrintToString(std::tuple(k, m, mib, racks, shards)));
    check(view_of(k, m, mib, racks, shards), random);
  }
}

}  // namespace tessera
