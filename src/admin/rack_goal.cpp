#include "admin/rack_goal.h"

#include <numeric>

#include "format/vote_only.h"

namespace tessera {
namespace {

std::string racks_text(size_t count) { return std::to_string(count) + (count == 1 ? " rack" : " racks"); }

// Those that are left must also have two servers, for a home and a standby.
uint32_t racks_survived(const Geometry& geometry, const std::vector<uint32_t>& sizes) {
  uint32_t racks = racks_that_data_survives(geometry, sizes);
  while (racks > 0 && std::reduce(sizes.begin() + racks, sizes.end()) < 2) --racks;
  return racks;
}

uint32_t shortfall(const Spec& spec, uint32_t group, uint32_t wanted) {
  const std::vector<uint32_t> sizes = rack_sizes(spec, group, false);
  return sizes.empty() ? 0 : wanted - std::min(wanted, racks_survived(spec.geometry, sizes));
}

std::string shortfall_text(const Spec& spec, uint32_t group, uint32_t wanted) {
  const std::vector<uint32_t> sizes = rack_sizes(spec, group, false);
  const auto code_text = [](const Geometry& code) {
    return std::to_string(code.k) + "+" + std::to_string(code.m);
  };
  std::string text =
      "group " + std::to_string(group) + " should survive the loss of " + racks_text(wanted) + ", but " +
      code_text(spec.geometry) + " on " + std::to_string(std::reduce(sizes.begin(), sizes.end())) +
      " servers in " + racks_text(sizes.size()) + " survives " +
      std::to_string(racks_survived(spec.geometry, sizes)) + "; spread it evenly over more racks";
  // The code that spends the least on parity.
  std::optional<Geometry> best;
  for (uint32_t m = spec.geometry.m; m <= spec.geometry.m + 1; ++m) {
    for (Geometry code{.k = 1, .m = m};
         code.least_servers() <= std::min(kMaxColumns, std::reduce(sizes.begin(), sizes.end())); ++code.k) {
      if (racks_survived(code, sizes) >= wanted && (!best || code.k * best->m > best->k * m)) best = code;
    }
  }
  return best ? text + ", or create it with --code " + code_text(*best) : text;
}

}  // namespace

uint32_t racks_to_survive(const Spec& spec, uint32_t group) {
  return std::max(
      {racks_survived(spec.geometry, rack_sizes(spec, group, false)), spec.tuning.survive_racks, 1U});
}

std::optional<std::string> find_lack_of_racks(const Spec& spec) {
  for (const uint32_t group : groups_in(spec)) {
    if (const uint32_t wanted = racks_to_survive(spec, group); shortfall(spec, group, wanted) > 0)
      return shortfall_text(spec, group, wanted);
  }
  return std::nullopt;
}

std::optional<std::string> find_missed_goal(const Spec& before, const Spec& after) {
  const uint32_t wanted = after.tuning.survive_racks;
  if (wanted == 0) return std::nullopt;
  if (wanted > after.geometry.m)
    return "to survive the loss of " + racks_text(wanted) + ", the code's m must be at least that";
  // It would count as a rack of its own.
  if (const auto bare = std::ranges::find(after.servers, "", &ServerSpec::rack); bare != after.servers.end())
    return "--survive-racks needs the rack of every server, and " + bare->address + " has none";
  for (const uint32_t group : groups_in(after)) {
    if (shortfall(after, group, wanted) > shortfall(before, group, before.tuning.survive_racks))
      return shortfall_text(after, group, wanted);
  }
  return wanted > before.tuning.survive_racks ? find_lack_of_votes(after) : std::nullopt;
}

}  // namespace tessera
