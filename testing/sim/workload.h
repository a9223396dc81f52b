// Random requests from all of a cluster's clients.
#pragma once

#include "sim/plan.h"

namespace tessera::sim {

class Workload {
 public:
  // Adds and starts the clients.
  Workload(Cluster& cluster, WorkloadPlan plan);

  // Lets the clients send this many more requests.
  void allow(uint32_t operations);
  bool all_sent() const { return allowed_ == 0; }
  bool idle() const;
  // From now on, a request that ends without a definite answer fails the run.
  void expect_answers() { expects_answers_ = true; }

  std::function<void(ClientProcess&)> on_request;

 private:
  struct Key {
    std::string name;
    bool counter = false;
    std::array<tessera_version, 2> versions{};  // The last two that any client saw.
    uint32_t ids = 0;
    uint32_t doubt = 0;  // Of its writes that are in flight or ended unknown.
    std::optional<Request> to_repeat;
  };

  Key* add_key(std::string name, bool counter);
  void think(size_t client);
  void act(size_t client);
  void send(size_t client);
  bool hidden_by_a_move(const Request& request, const Answer& answer, Duration start) const;
  Request draw_request(Key& key, bool reads_only);
  Request draw_repeat(Key& key);
  void draw_expiry(Request& request);
  std::string draw_value(const Key& key);
  void learn(Key& key, const Request& request, const Answer& answer, bool strict);

  Cluster& cluster_;
  Dice& dice_;
  WorkloadPlan plan_;
  std::deque<Key> all_keys_;
  std::vector<Key*> keys_;  // In use.
  std::vector<bool> thinking_;
  std::deque<bool> watched_;
  uint32_t allowed_ = 0;
  uint64_t serial_ = 0;
  Duration lull_until_{};
  bool expects_answers_ = false;
};

}  // namespace tessera::sim
