#include "keeper/membership/racks.h"

#include <algorithm>

#include "base/check.h"

namespace tessera {
namespace {

// Whether a machine that the spec does not know answers at that entry's address, or has pushed out the one
// that does.
bool was_replaced(const Spec& spec, const ServerSpec* entry, const Hosts& hosts) {
  for (size_t step = 0; step < spec.servers.size() && hosts.contains(entry->address); ++step) {
    const auto next = std::ranges::find(spec.servers, hosts.at(entry->address), &ServerSpec::host);
    if (next == spec.servers.end()) return true;
    entry = &*next;
  }
  return false;
}

}  // namespace

std::string settle_rack(View& view, uint32_t last_known, const std::string& address, const Hosts& hosts) {
  const uint64_t host = hosts.at(address);
  const ServerSpec& listed = *view.spec.find(address);
  const ServerSpec& own = view.spec.entry_of(address, host);
  if (TESSERA_MUTANT(rack_of_first_address)) return listed.rack;
  if (TESSERA_MUTANT(rack_of_first_host)) return own.rack;
  const auto latest_with = [&](auto field, const auto& value) -> Member* {
    Member* latest = nullptr;
    for (Member& member : view.members) {
      if (member.id <= last_known && member.*field == value && (latest == nullptr || member.id > latest->id))
        latest = &member;
    }
    return latest;
  };
  if (const Member* earlier = latest_with(&Member::host, host); earlier != nullptr && listed.host != host)
    return earlier->rack;
  // The spec tells only where a machine was added, so it counts where the shard has seen nothing since.
  if (&own != &listed && latest_with(&Member::address, own.address) == nullptr &&
      !was_replaced(view.spec, &own, hosts))
    return own.rack;
  Member* replaced = latest_with(&Member::address, address);
  if (replaced == nullptr || listed.host == host) return listed.rack;
  replaced->host = 0;
  return replaced->rack;
}

}  // namespace tessera
