// An operation is the work on one key: a get, a run of writes, or a page of a scan.
//
// It is a state machine. Each step is a member function that queues verbs and names the step that follows
// their replies. All operations that step in one turn of the event loop share their messages, whatever their
// shards. A step that is rare, such as decoding from parity, runs as a coroutine, which is called a detour.
//
// Any of the calls below that hands control on may end the operation and destroy it, so a step returns at
// once after making one.
#pragma once

#include "client/job.h"
#include "client/routing/cluster.h"

namespace tessera {

class Engine;

class Operation : protected RoundListener, public ListHook, public Pooled {
  // First, so that it shares a cache line with the pointer to the virtual functions.
  Round round_{*this};

 public:
  Operation(Engine& engine, Cluster& cluster, ShardId shard, Use use = Use::kRead)
      : engine_(engine), cluster_(cluster), shard_number_(shard), use_(use) {}
  Operation(const Operation&) = delete;
  virtual ~Operation() = default;

  // The operation begins. All of its requests were submitted before this moment.
  virtual void set_begin(Moment begin) { job_.begin = begin; }
  // Starts afresh from the shard's latest route, or waits for one.
  void resume();
  // For one that waits for a route: keeps the reason that its deadline would give up to date.
  void note_wait();
  // Ends the requests whose deadline has passed, and returns the next deadline.
  virtual Time expire(Time now) = 0;
  // Gives every remaining request its result, and destroys the operation. Any cause but TESSERA_OK replaces
  // the results that they have.
  virtual void end(Cause cause) = 0;

  // In the engine's line for memory.
  struct Turn {
    uint64_t number = 0;  // Older operations have lower ones.
    uint64_t awaited_bytes = 0;
  };

  Job& job() { return job_; }
  Turn& turn() { return turn_; }
  const Turn& turn() const { return turn_; }
  ShardId shard_number() const { return shard_number_; }
  Use use() const { return use_; }

 protected:
  using Trust = Shard::Trust;

  // The first step. `shard_` and `route_` are valid from here on.
  virtual void look_up() = 0;
  // Waits for a new view, or a little, and then resumes.
  virtual void retry();

  Link& home() const { return route_->home().peer->link(); }
  // Begins a round of verbs. See Round for the patience.
  Round& new_round(Duration patience = {}) {
    round_.restart(patience);
    return round_;
  }
  const Round& round() const { return round_; }

  // Runs `next` when the round has ended, whether or not it was answered, and in whatever epoch. It is for
  // records, which prove by themselves what they are, and for the steps of a Commit, which judge each epoch.
  template <class Self>
  void await_unfenced(void (Self::*next)()) {
    needs_epoch_ = false;
    wait_for_round(static_cast<Step>(next));
  }

  // Reads the shard's epoch on the home behind the round's other verbs. Runs `next` only if the home showed
  // the route's epoch, and retries otherwise. So no step can act on the bytes of a home that has been fenced.
  template <class Self>
  void await_home(void (Self::*next)()) {
    signs_ = {};
    shard_->read_signs(round_, home(), signs_);
    needs_epoch_ = true;
    wait_for_round(static_cast<Step>(next));
  }

  // Returns false if the standbys have vouched for the route since the operation began, give or take the
  // lease. Otherwise it asks them, and then runs `again` or retries.
  template <class Self>
  bool awaits_standbys(Trust trust, void (Self::*again)()) {
    if (shard_->confirmed(*route_, job_.begin, trust)) return false;
    next_ = static_cast<Step>(again);
    detour(shard_->confirm(route_, job_.begin, trust), &Operation::go_on_if);
    return true;
  }

  // Runs a coroutine, and then `next` with what it yields.
  template <class Self, class T>
  void detour(Task<T> task, void (Self::*next)(T)) {
    spawn(run_detour(std::move(task), static_cast<Self*>(this), next));
  }

  // Runs a coroutine, and then `next` if it yields true. Otherwise it retries.
  template <class Self>
  void detour_then(Task<bool> task, void (Self::*next)()) {
    next_ = static_cast<Step>(next);
    detour(std::move(task), &Operation::go_on_if);
  }

  template <class Self>
  void sleep_then(Duration pause, void (Self::*next)()) {
    detour_then(sleep(pause), next);
  }

  void on_reply(uint32_t /*ticket*/, const Buffer& /*buffer*/, Bytes /*bytes*/) override {}

  Engine& engine_;
  Cluster& cluster_;
  Shard* shard_ = nullptr;
  std::shared_ptr<Route> route_;
  Job job_;

 private:
  using Step = void (Operation::*)();

  template <class Self, class T>
  static Task<> run_detour(Task<T> task, Self* self, void (Self::*next)(T)) {
    (self->*next)(co_await task);
  }

  void wait_for_round(Step next) {
    next_ = next;
    if (!round_.pending()) on_round_end();
  }
  void on_round_end() final;
  void go_on_if(bool good) { good ? (this->*next_)() : retry(); }
  Task<bool> sleep(Duration pause);
  Task<bool> await_time();
  void spawn(Task<> task);

  Step next_ = nullptr;
  Signs signs_;
  Turn turn_;
  ShardId shard_number_;
  Use use_;
  bool needs_epoch_ = false;
};

}  // namespace tessera
