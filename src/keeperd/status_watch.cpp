#include "keeperd/status_watch.h"

#include "remote/roster.h"

namespace tessera::keeper {

StatusWatch::StatusWatch(ClientSettings settings)
    : settings_(std::move(settings)), thread_([this] {
        Scope tasks;
        tasks.spawn(run());
        while (!stopping_) loop_.turn();
      }) {}

StatusWatch::~StatusWatch() {
  loop_.post([this] { stopping_ = true; });
  thread_.join();
}

std::shared_ptr<const ClusterStatus> StatusWatch::read() {
  constexpr Duration kQuick = 300ms;
  std::unique_lock lock(mutex_);
  if (!std::exchange(refreshing_, true)) {
    loop_.post([this] { wanted_.notify(); });
    refreshed_.wait_for(lock, kQuick, [this] { return !refreshing_; });
  }
  return last_;
}

Task<> StatusWatch::run() {
  // The cluster may have left every server that the file listed when this keeper started.
  Roster roster(loop_, settings_.servers, settings_.reread_servers);
  for (;;) {
    co_await wanted_.wait();
    roster.reread();
    settings_.servers = roster.addresses();
    auto status = std::make_shared<const ClusterStatus>(co_await inspect(loop_, settings_));
    if (status->verdict.status == TESSERA_OK) {
      std::set<std::string> named;
      for (const ServerStatus& server : status->servers) named.insert(server.address);
      roster.follow(std::move(named));
      settings_.cluster_id = status->geometry.cluster_id;
    }
    const std::scoped_lock lock(mutex_);
    last_ = std::move(status);
    refreshing_ = false;
    refreshed_.notify_all();
  }
}

}  // namespace tessera::keeper
