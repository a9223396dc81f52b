// Lets the requests that a pause has held up go on in portions, the oldest first.
//
// All at once, each would take every step beside all the others, and the oldest would end with the youngest.
// They would also need their buffers at the same time, and fresh memory costs more than the requests do.
#pragma once

#include "verbs/env.h"

namespace tessera {

class Backlog {
 public:
  // Shared by the requests of one portion, each of which keeps it until it ends.
  class Portion;
  using Turn = std::shared_ptr<Portion>;

  explicit Backlog(Env& env) : env_(env), timer_(env, [this] { call_portion(); }) {}

  Task<Turn> await_turn(Time begin, size_t requests);

 private:
  struct Waiter
      : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Time begin;
    size_t requests;
    Signal called;
    Turn turn;

    bool operator<(const Waiter& other) const { return begin < other.begin; }
  };

  void call_portion();

  Env& env_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> waiting_;
  uint64_t portions_ = 0;
  Timer timer_;
};

}  // namespace tessera
