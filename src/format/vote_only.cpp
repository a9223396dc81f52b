#include "format/vote_only.h"

#include <map>
#include <numeric>

#include "format/voters.h"

namespace tessera {
namespace {

bool votes_survive(const std::vector<uint32_t>& sizes, uint32_t m, size_t racks) {
  const uint64_t limit = limit_of_a_rack(sizes, m);
  const uint64_t worst_loss =
      std::max(uint64_t{m} * kWholeVote, weight_of_racks(std::span(sizes).first(racks), limit));
  return weight_of_racks(sizes, limit) > 2 * worst_loss;
}

bool has_racks(const Spec& spec) {
  return std::ranges::any_of(spec.servers, [](const ServerSpec& server) { return !server.rack.empty(); });
}

}  // namespace

std::vector<uint32_t> rack_sizes(const Spec& spec, uint32_t group, bool with_voters) {
  std::map<std::string_view, uint32_t> racks;
  std::vector<uint32_t> sizes;
  for (const ServerSpec& server : spec.servers) {
    if (server.group != group || is_leaving(server) || (only_votes(server) && !with_voters)) continue;
    ++(server.rack.empty() ? sizes.emplace_back() : racks[server.rack]);
  }
  for (const auto& [rack, size] : racks) sizes.push_back(size);
  std::ranges::sort(sizes, std::greater());
  return sizes;
}

// The columns of a segment are dealt to the racks in turn.
size_t racks_that_data_survives(const Geometry& geometry, const std::vector<uint32_t>& sizes) {
  std::vector<uint32_t> columns(sizes.size());
  uint32_t left = std::min(geometry.columns(), std::reduce(sizes.begin(), sizes.end()));
  for (size_t rack = 0; left > 0; rack = (rack + 1) % sizes.size()) {
    if (columns[rack] == sizes[rack]) continue;
    ++columns[rack];
    --left;
  }
  std::partial_sum(columns.begin(), columns.end(), columns.begin());
  return std::ranges::upper_bound(columns, geometry.m) - columns.begin();
}

std::set<uint32_t> groups_in(const Spec& spec) {
  std::set<uint32_t> groups;
  for (const ServerSpec& server : spec.servers) groups.insert(server.group);
  return groups;
}

uint32_t count_lacking_voters(const Spec& spec, uint32_t group) {
  const std::vector<uint32_t> with_data = rack_sizes(spec, group, false);
  if (with_data.empty()) return 0;
  const size_t racks = racks_that_data_survives(spec.geometry, with_data);
  uint32_t lacking = 0;
  for (auto sizes = rack_sizes(spec, group, true); !votes_survive(sizes, spec.geometry.m, racks); ++lacking)
    sizes.push_back(1);
  return lacking;
}

std::optional<std::string> find_lack_of_votes(const Spec& spec, uint32_t group) {
  const uint32_t lacking = count_lacking_voters(spec, group);
  if (lacking == 0) return std::nullopt;
  const std::string number = std::to_string(group);
  std::string text = "group " + number + " needs " + std::to_string(lacking) +
                     (lacking == 1 ? " more voter" : " more voters") +
                     " to fail over after every loss that its data survives. Start `tessera-memd --memory " +
                     std::to_string(kVoterBytes / kMiB) + "MiB` " +
                     (has_racks(spec) ? "in a rack" : "on a machine") + " that the group does not use, and ";
  // Such a spec has yet to be created.
  if (spec.serial == 0) return text + "list it as a [[server]] with `voter = true`";
  return text + "add it with `tessera add-server --voter HOST:PORT --group " + number +
         (has_racks(spec) ? " --rack NAME`" : "`");
}

std::optional<std::string> find_lack_of_votes(const Spec& spec) {
  for (const uint32_t group : groups_in(spec)) {
    if (auto lack = find_lack_of_votes(spec, group)) return lack;
  }
  return std::nullopt;
}

void add_lacking_voters(Spec& spec) {
  for (const uint32_t group : groups_in(spec)) {
    for (uint32_t left = count_lacking_voters(spec, group); left > 0; --left) {
      const std::string rack = has_racks(spec) ? "voter-rack-" + std::to_string(spec.servers.size()) : "";
      spec.servers.push_back(as_voter({.rack = rack, .group = group}));
    }
  }
}

}  // namespace tessera
