// Random transactions from all of a cluster's clients, on small groups of keys of their own.
#pragma once

#include "checker/transaction_load.h"
#include "sim/plan.h"

namespace tessera::sim {

class TransactionWorkload {
 public:
  TransactionWorkload(Cluster& cluster, const WorkloadPlan& plan) : cluster_(cluster), plan_(plan) {}

  // Sends some requests, unless enough are in flight.
  void act(ClientProcess& client);
  // From now on, a request that ends without a definite answer fails the run.
  void expect_answers() { expects_answers_ = true; }
  void read_every_key(ClientProcess& reader);
  void check_history() const;

 private:
  struct Group : checker::KeyGroup {
    using KeyGroup::KeyGroup;

    std::deque<checker::Errand> errands;
    std::deque<checker::Transaction> history;
    uint32_t open_writes = 0;  // In flight, or unknown.
    checker::Errand* to_repeat = nullptr;
  };

  void add_group();
  void send(ClientProcess& client, Group& group, checker::Errand& errand, uint32_t follow_ups);
  void send_new(ClientProcess& client, uint32_t follow_ups);

  Cluster& cluster_;
  const WorkloadPlan& plan_;
  std::deque<Group> groups_;
  uint64_t values_ = 0;
  bool expects_answers_ = false;
};

}  // namespace tessera::sim
