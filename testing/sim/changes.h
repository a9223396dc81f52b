// An operator who changes the cluster while it runs, one change after another.
#pragma once

#include "admin/servers.h"
#include "sim/plan.h"

namespace tessera::sim {

class Changes {
 public:
  Changes(Cluster& cluster, std::vector<Change> changes);

  bool finished() const { return finished_; }
  // Call it only once the others are finished. It returns when etcd has the change.

 private:
  Task<> make_all(std::vector<Change> changes);
  Task<> make(Change change);
  // Tries until it has worked. It may be applied more than once.
  Task<> edit(std::function<void(Spec&)> change);
  Task<> add_servers(uint32_t group, uint32_t count, bool as_voters = false);
  Task<> drain();
  // Undoes the drain of these servers, and then asks for it again.
  Task<> meddle(Addresses addresses);
  Task<bool> are_gone(Addresses addresses);
  Operator new_operator() const;
  // Traces a command's outcome, and returns whether it succeeded.
  bool note(std::string_view command, const Verdict& verdict);
  Task<> split();
  Task<> end_split();
  Task<> retune();
  Task<> scrub();
  Task<> lose_etcd();
  Task<> split_and_lose_etcd();
  Task<> mend_etcd();
  Task<> recover_etcd(Assurances assurances = {});
  Task<> heed_keepers();

  Cluster& cluster_;
  World& world_;
  Dice& dice_;
  Spec spec_;  // As last edited, but with the serial from before that edit.
  Etcd::Disk backup_;
  bool finished_ = false;
};

}  // namespace tessera::sim
