#include "keeperd/etcd_gauge.h"

namespace tessera::keeper {
namespace {

constexpr Duration kBetweenAskings = 5s;

}  // namespace

EtcdGauge::EtcdGauge(net::Loop& loop, std::shared_ptr<etcd::Session> session)
    : coordinator_(loop, std::move(session)) {
  tasks_.spawn(keep_asking(loop));
}

Task<> EtcdGauge::keep_asking(Env& env) {
  for (;; co_await sleep_for(env, kBetweenAskings)) {
    const auto usage = co_await coordinator_.usage();
    const std::scoped_lock lock(mutex_);
    if (usage) usage_ = usage;
  }
}

void EtcdGauge::add_to(metrics::Page& page) const {
  const std::scoped_lock lock(mutex_);
  if (!usage_) return;
  page.gauge("tessera_etcd_used_bytes", "What etcd holds, with its history.",
             static_cast<double>(usage_->used_bytes));
  page.gauge("tessera_etcd_quota_bytes", "What etcd may hold. It is the default if etcd does not tell.",
             static_cast<double>(usage_->quota_bytes));
}

}  // namespace tessera::keeper
