#include "admin/same_cluster.h"

#include "format/directory.h"
#include "remote/peers.h"

namespace tessera {
namespace {

struct Tally {
  Signal changed;
  size_t ours = 0;
  size_t foreign = 0;
  size_t asking = 0;
};

Task<> ask(Peer& peer, RegionHeader expected, Tally& tally) {
  const std::shared_ptr<Link> link = peer.shared_link();
  Word header;
  ++tally.asking;
  Round round;
  round.read(*link, kRegionHeaderAt, mutable_bytes_of(header));
  if (co_await round && header != Word{}) ++(expected.may_be(header) ? tally.ours : tally.foreign);
  --tally.asking;
  tally.changed.notify();
}

}  // namespace

Task<Kinship> compare_with_servers(Env& env, ClientSettings settings, Spec spec) {
  Peers peers(env, settings.secret, settings.silence);
  Tally tally{Signal(env)};
  Scope asks;
  for (const std::string& address : settings.servers)
    asks.spawn(ask(peers.at(address), RegionHeader::of(spec.geometry), tally));
  while (tally.asking > 0 && tally.ours <= tally.foreign + tally.asking) co_await tally.changed.wait();

  if (tally.ours > tally.foreign) co_return Kinship::kSameCluster;
  if (tally.foreign > 0) co_return Kinship::kOtherCluster;
  const auto listed = [&](const std::string& address) { return spec.find(address) != nullptr; };
  co_return std::ranges::any_of(settings.servers, listed) ? Kinship::kSameCluster : Kinship::kUnknown;
}

std::string describe(Kinship kinship) {
  return std::string(
             kinship == Kinship::kOtherCluster
                 ? "the servers in the configuration file belong to another cluster than the one in etcd"
                 : "the cluster in etcd has none of the servers in the configuration file") +
         "; check the file's etcd, etcd_prefix and [[server]] lines";
}

}  // namespace tessera
