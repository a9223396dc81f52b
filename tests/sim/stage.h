// A quiet cluster of one shard, on which a story stops machines at named steps of the protocol.
#pragma once

#include <set>

#include "admin/accept_loss.h"
#include "sim/probes.h"
#include "sim/shard_image.h"

namespace tessera::sim {

// Whatever breaks a promise or an invariant throws a Violation.
class Stage : public Cluster {
 public:
  struct Cast {
    uint32_t k = 2;
    uint32_t m = 1;
    uint32_t servers = 5;
    uint32_t fold_age_ms = 5000;
    uint32_t open_chunk_ms = 3000;
    uint32_t slots = 64;
    uint32_t log_bytes = 16 * kKiB;
    uint32_t log_unit_bytes = 512;
    uint32_t max_value_bytes = 600;
    const char* racks = nullptr;  // A letter for each server.
    uint32_t groups = 1;          // With equal shares of the servers.
    uint32_t shards = 1;
    uint32_t extent_bytes = 4 * kKiB;
    uint32_t max_segments = 64;
    uint32_t level = kLatestLevel;
    bool created_at_format_3 = false;
    uint32_t spare_voters = 0;  // A group gets those that it needs in any case.
    uint32_t part_slots = 0;
    uint64_t region_bytes = 512 * kKiB;
    uint32_t view_bytes = 4 * kKiB;
    uint8_t most_splits = 0;
    uint32_t most_log_doublings = 0;
    uint32_t lease_ms = 100;
    bool batches = false;  // Clients treat every request as a part of a tick.
  };
  using Pending = std::shared_ptr<std::optional<Answer>>;

  Stage(uint64_t seed, Cast cast);
  // A stage on which the same calls have the same effects.
  Stage twin() const { return {seed_, cast_}; }
  // One with the same cast and another seed.
  Stage sibling(uint64_t number) const { return {seed_ + (number << 32), cast_}; }

  const View& view() const { return views().at(ShardId{0}); }
  ShardImage image() { return {*this, view()}; }
  ServerProcess& home() { return server(copy_servers(ShardId{0}).at(0)); }
  ServerProcess& standby(size_t which = 0) { return server(copy_servers(ShardId{0}).at(1 + which)); }
  // The servers that have no copy, and could have one.
  std::vector<ServerProcess*> bystanders();
  // The first of those that a small group is given.
  ServerProcess& voter();
  size_t count_homes() const;
  KeeperProcess& keeper() { return keepers.back(); }
  ClientProcess& open_client(ClientSettings settings, std::optional<Duration> tick = {});
  // It has a chunk of the log and its connections if it is given a key to put.
  ClientProcess& client(const std::string& first_key = "", Duration silence = 1s);

  Pending start(ClientProcess& client, Request request);
  Answer finish(const Pending& pending);
  // These throw unless the answer is definite.
  Answer put(ClientProcess& client, const std::string& key, const std::string& value);
  Answer remove(ClientProcess& client, const std::string& key);
  Answer get(ClientProcess& client, const std::string& key);

  // Throws unless a new client finds this value. An empty one stands for an absent key.
  void expect_value(const std::string& key, const std::string& value);

  // Names a branch that the story is about. check() fails unless it is reached from now on.
  void must_reach(std::string_view probe) { unreached_.insert(probe); }
  // Returns at the end of that turn. What was sent in it has not arrived, so hold() still stops it.
  void until_probe(std::string_view name);
  void until_sends(const Process& from, const Process& to);
  void until_failover();
  void until_folded();
  void hold(const Process& from, const Process& to) { network.block(from.machine, to.machine); }
  void release(const Process& from, const Process& to) { network.unblock(from.machine, to.machine); }
  // A firewall refuses the connections of the operator and of the keepers to that server, or stops doing so.
  void wall_off(const ServerProcess& server, bool refuses);
  // The new one takes the shard once the lease of the old one has lapsed.
  void replace_keeper();
  // Has etcd forget the term of a keeper, and grant it to a second one. Returns the first, which is paused.
  KeeperProcess& grant_one_term_twice();
  void edit(const std::function<void(Spec&)>& change);
  // Lets keepers go on with a minority of the voters, as an operator can for servers that are switched off.
  // That operator also vouches for the copies that are left, whenever a keeper doubts them.
  void waive_quorum();
  // Accepts what status lists, as soon as it lists anything, and returns the number of the loss.
  uint64_t accept_loss(Acceptance acceptance = {.no_backup = true});
  // The same, and waits until those keys are absent.
  void give_up_what_is_lost();
  // Makes the stamps new, as if another keeper had been at work, so that no lapse is found.
  void renew_stamps();
  // Says that this server is switched off, so that shards do without its log after a lapse.
  void vouch_for_death_of(const ServerProcess& server);
  // Returns once the home's move waits its turn. Closed chunks are folded during that wait, so only a writer
  // that comes now and stays has records in the log when the move begins.
  void begin_to_drain_the_home();
  void recover_etcd();
  void put_some(int count = 12, size_t value_bytes = 200);

  // Audits the servers' memory, reads every key with a new client, and checks the history.
  void check();

 private:
  Task<> vouch_for_survivors();
  Answer definite(ClientProcess& client, Request request);

  uint64_t seed_;
  Cast cast_;
  std::set<std::string_view> unreached_;
  ProbeWatch watch_{[this](std::string_view probe) { unreached_.erase(probe); }};
};

}  // namespace tessera::sim
