// A row that is always in a party of its own, and names its steps at run time.
#pragma once

#include "client/engine/engine.h"

namespace tessera {

class Operation : public Row {
 public:
  Operation(Engine& engine, Cluster& cluster, ShardId shard, Use use)
      : Operation(engine, cluster, engine.own_party(shard, use)) {}

  virtual void set_begin(Moment begin) = 0;

 protected:
  virtual void prefetch_self() const = 0;
  virtual void prefetch_more() const = 0;

  void await_unfenced(auto next) { with(next).Row::template await_unfenced<&Operation::take_step>(); }
  void await_home(auto next) { with(next).Row::template await_home<&Operation::take_step>(); }
  bool awaits_standbys(Trust trust, auto again) {
    return with(again).Row::template awaits_standbys<&Operation::take_step>(trust);
  }
  template <class Self, class T>
  void detour(Task<T> task, void (Self::*next)(T)) {
    spawn(yield_to(std::move(task), static_cast<Self*>(this), next));
  }
  void detour_then(Task<bool> task, auto next) {
    with(next).Row::template detour_then<&Operation::take_step>(std::move(task));
  }
  void sleep_then(Duration pause, auto next) {
    with(next).Row::template sleep_then<&Operation::take_step>(pause);
  }

  Engine& engine_;
  Cluster& cluster_;
  Shard*& shard_;
  std::shared_ptr<Route>& route_;
  Job& job_;

 private:
  Operation(Engine& engine, Cluster& cluster, Party& own)
      : Row(own), engine_(engine), cluster_(cluster), shard_(own.shard), route_(own.route), job_(own.job) {}

  void start() final {
    set_begin(begin());
    resume();
  }
  template <class Self>
  Operation& with(void (Self::*next)()) {
    next_ = static_cast<void (Operation::*)()>(next);
    return *this;
  }
  void take_step() {
    prefetch_self();
    prefetch_more();
    (this->*next_)();
  }
  template <class Self, class T>
  static Task<> yield_to(Task<T> task, Self* self, void (Self::*next)(T)) {
    (self->*next)(co_await task);
  }

  void (Operation::*next_)() = nullptr;
};

}  // namespace tessera
