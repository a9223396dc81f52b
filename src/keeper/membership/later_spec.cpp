#include "keeper/membership/later_spec.h"

#include "remote/view_reader.h"

namespace tessera {
namespace {

Task<> raise_to_serial_on(std::shared_ptr<Link> link, RegionHeader header, uint64_t& serial) {
  const auto found = co_await read_views(*link, {}, header);
  if (!found) co_return;
  for (const View& view : found->views) serial = std::max(serial, view.spec.serial);
}

Task<> read_header(std::shared_ptr<Link> link, Word& header) {
  Round round;
  round.read(*link, kRegionHeaderAt, mutable_bytes_of(header));
  if (!co_await round) header = {};
}

}  // namespace

Task<bool> is_of_a_former_cluster(Env& env, Secret secret, Spec other, Geometry geometry) {
  if (other.geometry.cluster_id == geometry.cluster_id) co_return false;
  Peers peers(env, std::move(secret), 1s);
  std::vector<Word> headers(other.servers.size());
  TaskGroup reads(env);
  for (size_t i = 0; i < headers.size(); ++i)
    reads.spawn(read_header(peers.at(other.servers[i].address).shared_link(), headers[i]));
  co_await reads.join();
  co_await sleep_for(env, 0ns);  // A link must not be destroyed from inside its own event.
  const auto count = [&](const Geometry& of) -> size_t {
    return std::ranges::count(headers, as_word(RegionHeader::of(of)));
  };
  co_return count(other.geometry) == 0 && 2 * count(geometry) > headers.size();
}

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
