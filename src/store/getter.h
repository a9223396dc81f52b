// Carries out gets. All that begin in one turn take each step together, in one coroutine for each server:
// a game's tick finds its caches cold, so what a get costs is mostly the memory that it touches. Only a get
// that meets something unusual has a coroutine of its own.
#pragma once

#include <functional>

#include "store/lookup.h"

namespace tessera {

class Getter {
 public:
  // With TESSERA_OK each request has its result. Any other cause applies to them all.
  using Done = std::function<void(Job&, Cause)>;

  Getter(Cluster& cluster, Done done);
  ~Getter();

  // It starts later in this turn.
  void add(Job& job);

 private:
  struct Get;
  struct Batch;

  void start();
  Task<> look_up(std::unique_ptr<Batch> batch);
  bool next_step_is_read(Get& get, bool answered);
  Task<> read_records(Get* first);
  void conclude(Get& get, const Fetched* found);
  Task<> go_on_alone(Get get, std::shared_ptr<Route> route, std::optional<Fetched> found);
  Task<> retry_later(Job& job, Shard* shard, const Route* tried);
  void answer(Job& job, Sighting seen, const Fetched* found);

  Cluster& cluster_;
  Done done_;
  std::vector<Job*> waiting_;
  Timer start_timer_;
  Scope tasks_;
};

}  // namespace tessera
