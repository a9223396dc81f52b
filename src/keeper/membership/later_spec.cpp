#include "keeper/membership/later_spec.h"

#include "remote/view_reader.h"

namespace tessera {
namespace {

Task<> raise_to_serial_on(std::shared_ptr<Link> link, RegionHeader header, uint64_t& serial) {
  const auto found = co_await read_views(*link, {}, header);
  if (!found) co_return;
  for (const View& view : found->views) serial = std::max(serial, view.spec.serial);
}

}  // namespace

Task<std::optional<bool>> know_a_later_spec(Peers& peers, std::set<std::string> addresses, Geometry geometry,
                                            Coordinator& coordinator) {
  uint64_t shown = 0;
  TaskGroup reads(peers.sender().env);
  for (const std::string& address : addresses)
    reads.spawn(raise_to_serial_on(peers.at(address).shared_link(), RegionHeader::of(geometry), shown));
  co_await reads.join();
  // etcd last, since a sound one may be edited meanwhile.
  const auto stored = co_await coordinator.list(kSpecKey);
  if (!stored) co_return std::nullopt;
  co_return shown > archive::decode<Spec>(value_of(*stored)).value_or(Spec{}).serial;
}

}  // namespace tessera
