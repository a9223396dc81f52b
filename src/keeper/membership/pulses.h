// Finds out which other keepers are alive, and which servers they suspect.
//
// Each keeper writes its pulse to its own seat on every server, and reads the other seats. etcd takes no
// part, so a keeper's death is noticed during an election too, and a second opinion on a server costs no
// commit. Only speed rests on this: two keepers that both take a shard for their own are kept apart by their
// terms.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "format/pulse.h"
#include "format/spec.h"
#include "keeper/coordinator.h"
#include "keeper/membership/awake_clock.h"
#include "keeper/membership/claim.h"
#include "keeper/membership/division.h"
#include "remote/peers.h"

namespace tessera {

class Pulses {
 public:
  // `changed` is called when the answers below may have changed.
  Pulses(Env& env, Coordinator& coordinator, Secret secret, const Geometry& geometry,
         std::function<void()> changed);

  // `patience` is how long a server may be silent. A keeper may be silent for twice that.
  void follow(const Spec& spec, Duration patience);
  // Sets what this keeper's pulse says. A change is sent at once.
  void tell(Fitness fitness, uint32_t most_shards, Duration lag, const std::set<std::string>& suspects);
  // Reads the other pulses often, for as long as a second opinion is awaited.
  void hurry(bool hurries);

  // This keeper's seat, once it has had it for long enough that the others know.
  std::optional<uint32_t> seat() const;
  // The seats of the live keepers that are as fit as any, which may include this one's.
  Seats fittest_seats() const;
  Duration age() const { return clock_.now(); }
  // A younger keeper may suspect no server only because it has yet to wait for any.
  Duration age_to_judge() const { return lifetime(); }
  // Whether a fit keeper was at work well before this one started, and the others can do without this one.
  bool has_an_elder() const;
  size_t count_others() const { return live().size(); }
  // Whether the other live keepers that are at least so fit have the descriptors for every shard.
  bool others_can_take_all(Fitness least_fitness = Fitness::kFit) const {
    return shards_that_others_can_take(least_fitness) >= shards_;
  }
  uint64_t shards_that_others_can_take(Fitness least_fitness) const;
  bool another_suspects(const std::string& address) const;
  bool another_hears(const std::string& address) const;
  // Whether a fit keeper has fewer suspects than this one, and the others can do without this one.
  bool another_sees_more() const;
  // The same for a keeper whose lag is a fraction of that.
  bool another_is_much_quicker(Duration lag) const;
  // See ClusterHealth::restored. It is read beside the pulses, because they visit every server.
  std::map<std::string, uint64_t> restored_servers() const;
  // How far this machine's clock is ahead of the cluster's time.
  int64_t cluster_ms() { return peers_.sender().cluster_ms(env_.now()); }
  Duration clock_error() { return peers_.sender().clock().own_error(); }
  // Its connections, which go to every server.
  Peers& peers() { return peers_; }

 private:
  struct Other {
    Pulse pulse;
    uint32_t seat = 0;
    Duration heard_at{0};  // When its pulse was last seen to be new.
    Duration found_at{
        0};  // When it was first seen. Servers may hold different pulses of a keeper that is dead.
    bool seen_beating = false;
  };
  struct Board {
    bool may_claim = false;
    bool busy = false;
    uint64_t life = 0;              // See ProgressWord. It is 0 while the server does not answer.
    std::shared_ptr<Link> checked;  // On this link, the server has shown this cluster's header.
  };

  void tick();
  Task<> run();
  Task<> exchange(std::string address, size_t seats);
  Task<bool> check_header(std::string address, std::shared_ptr<Link> link);
  void hear(uint32_t seat, const Pulse& pulse);
  void choose_seat();
  std::vector<const Other*> seated() const;
  // Those of them that can read the cluster's level. No other may get a shard or count as a witness.
  std::vector<const Other*> live() const;
  bool is_deaf() const { return clock_.now() - read_at_ > usual_interval() * 3 / 2; }
  bool can_judge(const Other& other) const;
  Duration interval() const;
  // News is seen up to one interval late, so that does not grow with a long patience.
  Duration usual_interval() const { return std::min<Duration>(patience_ * 3 / 5, 300ms); }
  Duration lifetime() const { return (2 * patience_) + 200ms; }

  Env& env_;
  Claimer claimer_;
  const Geometry geometry_;
  uint32_t shards_ = geometry_.shards;
  Peers peers_;
  std::function<void()> changed_;
  AwakeClock clock_;
  Signal news_;
  Duration patience_ = 1s;
  uint32_t level_ = kLowestServedLevel;
  bool hurries_ = false;
  bool has_read_ = false;
  Duration read_at_{0};
  Pulse mine_;
  std::optional<uint32_t> seat_;
  Duration seated_at_{0};
  std::map<std::string, Board> boards_;
  std::map<uint64_t, Other> others_;
  Scope tasks_;
};

}  // namespace tessera
