// Shows a server that has lost some of a keeper's work, if another server holds what came of that work.
//
// The progress counts rise only four times a second, and a whole fold fits between two raises. So a shard's
// worker also numbers its messages to each server. Each message ends by writing its number there and reading
// it back, which is its receipt. Every verb to another server is preceded by the receipts that have come in.
// If no server is behind a receipt that another holds, they are as a crash of the keeper could have left
// them.
#pragma once

#include <list>

#include "remote/progress.h"

namespace tessera {

class Receipts {
 public:
  // `view` is the keeper's latest, and must outlive this.
  Receipts(const Directory& directory, const View& view) : directory_(directory), view_(view) {}

  // Call it once `check` has compared the servers, which must have been taken over. It adds those that are
  // behind a receipt to the ones that went back, gives all of these new lives, and escorts every link.
  Task<> vet(Env& env, ProgressCheck& check);
  // Numbers stand still while a server that is awaited may hold a receipt, or its subject would catch up.
  void set_counting(bool counting) { counting_ = counting; }

 private:
  struct Server final : Link::Escort {
    Server(Receipts& of, std::shared_ptr<Link> on, uint64_t name, WitnessTable stored);
    Server(const Server&) = delete;
    Server& operator=(const Server&) = delete;
    ~Server();

    void before_verb(Round* round) override;
    void before_last_read() override;
    void on_last_read(Bytes bytes) override;
    void record(WitnessWord word);

    Receipts& all;
    std::shared_ptr<Link> link;
    WitnessTable table;
    uint32_t own_place;
    WitnessWord sent;
    uint64_t answered;
    uint64_t answered_at = ++all.arrivals_;
    uint64_t told_at = 0;  // Its table has the receipts that had arrived by then.
  };

  const Directory directory_;
  const View& view_;
  uint64_t arrivals_ = 0;
  bool counting_ = false;
  std::list<Server> servers_;
};

}  // namespace tessera
