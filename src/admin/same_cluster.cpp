#include "admin/same_cluster.h"

#include "format/directory.h"
#include "keeper/membership/later_spec.h"
#include "remote/peers.h"

namespace tessera {
namespace {

struct Poll {
  Signal changed;
  size_t ours = 0;
  size_t foreign = 0;
  size_t asking = 0;
};

Task<> ask(Peer& peer, RegionHeader expected, Poll& poll) {
  const std::shared_ptr<Link> link = peer.shared_link();
  Word header;
  ++poll.asking;
  Round round;
  round.read(*link, kRegionHeaderAt, mutable_bytes_of(header));
  if (co_await round && header != Word{}) ++(expected.may_be(header) ? poll.ours : poll.foreign);
  --poll.asking;
  poll.changed.notify();
}

}  // namespace

Task<Kinship> compare_with_servers(Env& env, ClientSettings settings, Spec spec) {
  Peers peers(env, settings.secret, settings.silence);
  Poll poll{Signal(env)};
  Scope asks;
  for (const std::string& address : settings.servers)
    asks.spawn(ask(peers.at(address), RegionHeader::of(spec.geometry), poll));
  while (poll.asking > 0 && poll.ours <= poll.foreign + poll.asking) co_await poll.changed.wait();

  if (poll.ours > poll.foreign) co_return Kinship::kSameCluster;
  if (poll.foreign > 0) co_return Kinship::kOtherCluster;
  const auto listed = [&](const std::string& address) { return spec.find(address) != nullptr; };
  co_return std::ranges::any_of(settings.servers, listed) ? Kinship::kSameCluster : Kinship::kUnknown;
}

Task<Verdict> refuse_an_old_etcd(Env& env, Coordinator& coordinator, ClientSettings settings,
                                 Geometry geometry) {
  Peers peers(env, settings.secret, settings.silence);
  const auto is_behind = co_await know_a_later_spec(peers, {settings.servers.begin(), settings.servers.end()},
                                                    geometry, coordinator);
  if (!is_behind) co_return Verdict{TESSERA_UNAVAILABLE, coordinator.last_error()};
  const auto mark = co_await coordinator.list(kDoubtKey);
  if (!mark) co_return Verdict{TESSERA_UNAVAILABLE, coordinator.last_error()};
  if (!*is_behind && value_of(*mark) != kDoubted) co_return Verdict{};
  co_return Verdict{TESSERA_INVALID,
                    "nothing was changed, because etcd has lost data; run `tessera recover-etcd` first"};
}

std::string describe(Kinship kinship) {
  return std::string(
             kinship == Kinship::kOtherCluster
                 ? "the servers in the configuration file belong to another cluster than the one in etcd"
                 : "the cluster in etcd has none of the servers in the configuration file") +
         "; check the file's etcd, etcd_prefix and [[server]] lines";
}

}  // namespace tessera
