// A whole cluster in one thread: servers, keepers, etcd, clients, and an operator whom no fault reaches.
#pragma once

#include "admin/inspect.h"
#include "format/view.h"
#include "sim/archiver.h"
#include "sim/client.h"
#include "sim/probes.h"

namespace tessera::sim {

struct Layout {
  Spec spec;  // The cluster gives the servers their addresses.
  uint64_t region_bytes = 0;
  size_t turn_bytes = 0;
  uint32_t interleave_odds = 0;  // Other connections run before a verb, as on a server with threads.
  uint32_t keepers = 0;
  bool busy_keepers = false;
  bool created_at_format_3 = false;  // It has that format's geometry, and each index begins as one table.
  Weather weather;
};

// The methods that wait throw a Violation if they have to wait too long.
class Cluster {
 public:
  Cluster(uint64_t seed, Layout its_layout, Detail detail = Detail::kNothing);
  ~Cluster();

  // Creates the cluster, and waits until it is whole.
  void create();

  // Running, but not yet in the spec.
  ServerProcess& add_server(ServerSpec role);
  ServerProcess& server(const std::string& address);
  KeeperProcess& add_keeper();
  ClientProcess& add_client(ClientSettings settings = {});
  ClientSettings with_addresses(ClientSettings settings = {}) const;

  // Runs a task on the operator's thread: in the background, or to its end.
  void spawn(Task<> task);
  template <class T>
  T run(Task<T> task) {
    const auto result = std::make_shared<std::optional<T>>();
    spawn(keep_result(std::move(task), result));
    await("an operator's command ends", [&] { return result->has_value(); });
    return std::move(**result);
  }

  Task<ClusterStatus> inspect() { return tessera::inspect(operator_thread, with_addresses()); }
  void await(std::string_view what, const std::function<bool()>& done, Duration limit = 60s);
  ClusterStatus await_status(std::string_view what, const std::function<bool(const ClusterStatus&)>& done,
                             Duration limit = 60s);
  ClusterStatus await_whole();

  // The last that was committed for each shard.
  const std::map<ShardId, View>& views() const { return views_; }
  // The same, or a later draft that a keeper has published.
  const std::map<ShardId, View>& views_in_force() const { return views_in_force_; }
  // The home, then the standbys.
  std::vector<std::string> copy_servers(ShardId shard) const;
  // When the home of the key's shard last changed, or ended its replay.
  Duration last_replay(const std::string& key) const;
  // Whether a view has ever had more than m servers down, which can leave too little room.
  bool was_crippled() const { return was_crippled_; }
  uint64_t failovers() const { return failovers_; }

  // Throws a Violation unless the history so far is linearizable.
  void check_history();

  const Layout layout;
  World world;
  Network network;
  Thread& operator_thread;  // On the first machine, whose wall clock is right.
  Etcd etcd;
  const std::unique_ptr<Coordinator> coordinator;  // The operator's.
  Ledger ledger;
  std::deque<ServerProcess> servers;
  std::deque<KeeperProcess> keepers;
  std::deque<ClientProcess> clients;
  std::deque<ArchiverProcess> archivers;
  std::function<void(const View&)> on_view;
  std::function<void(const View&)> on_draft;

 private:
  template <class T>
  static Task<> keep_result(Task<T> task, std::shared_ptr<std::optional<T>> result) {
    result->emplace(co_await task);
  }

  void note_commit(const std::string& key, const std::string& value);
  void note_drafts();
  void put_in_force(const View& view);

  std::map<ShardId, View> views_;
  std::map<ShardId, View> views_in_force_;
  uint64_t failovers_ = 0;
  bool was_crippled_ = false;
  std::vector<Duration> last_replays_ = std::vector<Duration>(layout.spec.geometry.shards, Duration::min());
  ProbeWatch draft_watch_{[this](std::string_view probe) {
    if (probe == "draft announced") note_drafts();
  }};
  Scope scope_;
};

std::string describe(const View& view);
std::string describe(const ClusterStatus& status);

}  // namespace tessera::sim
