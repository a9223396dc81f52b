#include "keeper/compaction/majority_time.h"

#include "base/check.h"
#include "client/routing/cluster.h"
#include "keeper/compaction/own_client.h"

namespace tessera {
namespace {

// For so long after a use, the time is kept at hand.
constexpr Duration kKeptReady = 10s;
constexpr Duration kBetweenLooks = 500ms;

}  // namespace

struct MajorityTime::Client : Cluster {
  using Cluster::Cluster;
  bool is_open = false;
};

MajorityTime::MajorityTime(ShardOwner& owner) : owner_(owner) {}
MajorityTime::~MajorityTime() = default;

std::optional<int64_t> MajorityTime::reached_ms() {
  if (TESSERA_MUTANT(reap_by_estimate)) return owner_.cluster_ms();
  const Time now = owner_.env().now();
  wanted_until_ = now + kKeptReady;
  if (asking_.empty()) asking_.spawn(ask());
  const std::optional<ClusterTime> time = client_->is_open ? client_->time().at(now, now) : std::nullopt;
  if (!time) TESSERA_PROBE("keeper lacks the time");
  return time ? std::optional(time->earliest_ms) : std::nullopt;
}

Task<> MajorityTime::ask() {
  Env& env = owner_.env();
  if (!client_) client_ = std::make_unique<Client>(env, own_client_settings(owner_));
  while (env.now() < wanted_until_) {
    if (!client_->is_open) client_->is_open = (co_await client_->open()).status == TESSERA_OK;
    if (client_->is_open) {
      client_->call_every_roll(env.now());
      if (!client_->time().is_known(env.now() + (2 * kBetweenLooks))) {
        co_await client_->time().ask();
        continue;
      }
    }
    co_await sleep_for(env, kBetweenLooks);
  }
}

}  // namespace tessera
