// A row is the work on one key: a get, a run of writes, or a page of a scan. Or it is a batch of the plain
// gets or puts of one shard. See client/batch.
//
// The rows of a turn step together. A step writes verbs straight into the links' next messages, and names the
// step that follows their replies. Replies stay where they arrived. A step that is rare, such as decoding
// from parity, runs as a coroutine, which is called a detour. It yields to a step, and never answers.
//
// Any of the calls below that hands control on may end the row and destroy it, so a step returns at once
// after making one.
#pragma once

#include "client/engine/party.h"

namespace tessera {

class Row : protected Round, public Pooled {
 public:
  // The party is Engine::fresh_party() or Engine::own_party(). The row must then go to Engine::add().
  explicit Row(Party& party) : party_(&party) { ++party.rows; }
  virtual ~Row() {
    if (--party_->rows == 0) delete party_;
  }

  // Starts afresh from the shard's latest route, or waits for one. It also waits for the cluster's time if
  // Job::needs_time is set.
  void resume();
  // Ends the requests whose deadline has passed, and returns the next deadline. Once none is left, it sets
  // Job::abandoned, and the row ends at its next step.
  virtual Time expire(Time now) = 0;
  // Gives every remaining request its result, and destroys the row. Any cause but TESSERA_OK replaces the
  // results that they have.
  virtual void end(Cause cause) = 0;
  // While it waits in a MemoryLine.
  virtual uint64_t awaited_bytes() const { return 0; }

  const Party& party() const { return *party_; }
  // All of the row's requests were submitted before this moment.
  Moment begin() const { return party_->job.begin; }
  bool abandoned() const { return party_->job.abandoned; }
  // The row leaves its party for this, so the usual steps do without. It lasts as long as the row, which
  // must have started.
  Job& job() { return alone().job; }

 protected:
  using Trust = Shard::Trust;

  // The row begins, together with its party.
  virtual void start() { party_->route ? look_up() : resume(); }
  // The one that has its key now.
  virtual ShardId find_shard() const = 0;
  // The first step. shard() and route() are valid from here on.
  virtual void look_up() = 0;
  // Waits for a new view, or a little, and then resumes.
  virtual void retry();

  // For a row that takes over a part of this one's work.
  Party& shared_party() const { return *party_; }
  Engine& engine() const { return party_->engine; }
  Cluster& cluster() const { return party_->cluster; }
  Shard& shard() const { return *party_->shard; }
  const Route& route() const { return *party_->route; }
  // Keep a copy, and not the reference, which ends when the row leaves its party.
  const std::shared_ptr<Route>& shared_route() const { return party_->route; }
  Link& home() const { return route().home().peer->link(); }

  // Begins a round of verbs, to any servers. See Round for the patience.
  Round& new_round(Duration patience = {}) {
    restart(patience);
    return *this;
  }
  const Round& round() const { return *this; }

  // Below, a step is a member function of the derived class, as in await_home<&Get::after_slots>().

  // Reads the shard's epoch on the home behind the round's other verbs. Runs `Next` only if the home showed
  // the route's epoch, and retries otherwise. So no step can act on the bytes of a home that has been fenced.
  template <auto Next>
  [[gnu::always_inline]] void await_home() {
    fence(home(), Directory::signs(party_->shard_number), sizeof(Signs));
    ++cluster().stats().round_trips;
    then([](Round& round) {
      Row& row = static_cast<Row&>(round);
      round.passed_fence() ? run<Next>(row) : row.retry();
    });
  }

  // Runs `Next` when the round has ended, whether or not it was answered, and in whatever epoch. It is for
  // records, which prove by themselves what they are, and for the steps of a Commit, which judge each epoch.
  template <auto Next>
  [[gnu::always_inline]] void await_unfenced() {
    ++cluster().stats().round_trips;
    then([](Round& round) { run<Next>(static_cast<Row&>(round)); });
  }

  // Runs `Next` later in this turn, when the other rows have had their replies. A step that has started to
  // fetch cold memory ends with this, so that the misses of all rows overlap.
  template <auto Next>
  void after_the_others() {
    defer(run<Next>);
  }

  // Returns false if the standbys have vouched for the route since the row began, give or take the lease.
  // Otherwise it asks them, and then runs `Again` or retries.
  template <auto Again>
  bool awaits_standbys(Trust trust) {
    if (shard().confirmed(route(), begin(), trust)) return false;
    ask_standbys(trust, run<Again>);
    return true;
  }

  // For a batch that starts with no route. Returns false unless the route is only being checked, as it is for
  // every request of a cluster with no lease. It then waits a little for that, and runs `Next` either way.
  template <auto Next>
  bool awaits_check() {
    if (shared_route() || !party_->is_in_check()) return false;
    detour_then<Next>(await_check());
    return true;
  }

  // Runs a coroutine, and then `Next` with what it yields.
  template <auto Next, class T>
  void detour(Task<T> task) {
    spawn(run_detour<T>(std::move(task), run<Next, T>));
  }
  // Runs a coroutine, and then `Next` if it yields true. Otherwise it retries.
  template <auto Next>
  void detour_then(Task<bool> task) {
    spawn(go_on_if(std::move(task), run<Next>));
  }
  template <auto Next>
  void sleep_then(Duration pause) {
    detour_then<Next>(sleep(pause));
  }
  void spawn(Task<> task);

 private:
  friend class Engine;
  using Step = void (*)(Row&);

  template <auto Next, class... Arguments>
  static void run(Row& row, Arguments... arguments) {
    [&]<class Self>(void (Self::*)(Arguments...)) { (static_cast<Self&>(row).*Next)(arguments...); }(Next);
  }
  template <class T>
  Task<> run_detour(Task<T> task, void (*next)(Row&, T)) {
    next(*this, co_await task);
  }

  // The one place where a row comes to believe its home.
  static bool home_shows_epoch(Round& round, Bytes signs, uint64_t message);
  Party& alone() { return party_->rows == 1 ? *party_ : leave_party(); }
  Party& leave_party();
  void defer(Step next);
  void ask_standbys(Trust trust, Step again);
  Task<> go_on_if(Task<bool> task, Step next);
  Task<bool> sleep(Duration pause);
  Task<bool> await_check();
  Task<bool> await_time();

  uint32_t place_ = 0;  // Its place among the engine's rows.
  Party* party_;
  uint32_t order_ = 0;  // See Engine::count_begun().
};

}  // namespace tessera
