// Random transactions from all of a cluster's clients, beside ordinary requests on the same keys. Those keys
// form small groups, each with a history of its own, which must be strictly serializable.
#pragma once

#include "base/probed_key.h"
#include "checker/errand.h"
#include "sim/plan.h"
#include "sim/probes.h"

namespace tessera::sim {

class Trades {
 public:
  Trades(Cluster& cluster, const Plan& plan);
  Trades(const Trades&) = delete;
  Trades& operator=(const Trades&) = delete;
  ~Trades() { cluster_.ledger.on_scan = nullptr; }

  // May send some requests.
  void act(ClientProcess& client);
  // From now on, a request that ends without a definite answer fails the run.
  void expect_answers();
  void read_every_key(ClientProcess& reader);
  // A loss may empty this key once, at any time after `since`, like a delete that has ended as unknown.
  void excuse(const std::string& key, checker::Time since);
  // Throws a Violation.
  void check_history() const;
  uint64_t commits() const { return commits_; }

 private:
  struct Group : checker::KeyGroup {
    using KeyGroup::KeyGroup;

    std::deque<checker::Errand> errands;
    std::deque<checker::Transaction> history;
    uint32_t open_writes = 0;  // In flight, or unknown.
    const checker::Errand* to_repeat = nullptr;
    bool met_faults = true;
  };

  void add_group();
  void send_new(ClientProcess& client, uint32_t follow_ups);
  void send(ClientProcess& client, Group& group, checker::Errand made, uint32_t follow_ups);
  bool is_excused(const Group& group, const tessera_result& result, Duration start, bool strict) const;
  void note_scan(const checker::History& reads);

  Cluster& cluster_;
  const Plan& plan_;
  std::deque<Group> groups_;
  std::map<checker::Value, checker::ValueId> written_;  // By the digests that scans record.
  uint64_t errands_ = 0;
  uint64_t commits_ = 0;
  bool expects_answers_ = false;
  std::vector<std::string> lost_intents_;  // The key of each that a write has replaced.
  ProbeWatch probes_{[this](std::string_view name) {
    if (name == "lost intent replaced") lost_intents_.emplace_back(probed_key);
  }};
};

}  // namespace tessera::sim
