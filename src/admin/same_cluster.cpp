#include "admin/same_cluster.h"

#include "admin/admin.h"
#include "client/routing/cluster.h"
#include "format/directory.h"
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

// Zero if no server has a view.
Task<uint64_t> highest_serial(Env& env, ClientSettings settings) {
  Cluster cluster(env, std::move(settings));
  const bool is_open = (co_await cluster.open()).status == TESSERA_OK;
  uint64_t serial = 0;
  for (ShardId number{}; is_open && number < cluster.geometry().shards; ++number) {
    if (const Shard* shard = cluster.shard(number)) serial = std::max(serial, shard->view().spec.serial);
  }
  // A link must not be destroyed from inside its own event.
  co_await sleep_for(env, 0ns);
  co_return serial;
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

Task<Verdict> refuse_an_old_etcd(Env& env, Coordinator& coordinator, ClientSettings settings) {
  // The servers first, since a sound etcd may be edited meanwhile.
  const uint64_t shown = co_await highest_serial(env, std::move(settings));
  Spec spec;
  if (Verdict verdict = co_await read_spec(coordinator, spec); verdict.status != TESSERA_OK)
    co_return verdict;
  const auto mark = co_await coordinator.list(kDoubtKey);
  if (!mark) co_return Verdict{TESSERA_UNAVAILABLE, coordinator.last_error()};
  if (spec.serial >= shown && value_of(*mark) != kDoubted) co_return Verdict{};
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
