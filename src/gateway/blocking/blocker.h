// Runs one connection's blocking pops. Each try is an ordinary write, so an element goes to only one waiter.
#pragma once

#include "gateway/command/command.h"
#include "gateway/execute/backend.h"

namespace tessera::gateway {

struct Wish;

class Blocker {
 public:
  Blocker(Session& session, Backend& backend, Timer& wake)
      : session_(session), backend_(backend), wake_(wake), called_(backend.env()) {}

  // A job, which adds its reply to the session's output.
  Task<> pop(const Command& command, Args args);
  // Nothing of it is in the store.
  bool is_waiting() const { return is_waiting_; }
  // Its client may have gone, or the gateway stops. From now on each pop has only its first try.
  void give_up();

 private:
  Task<> run(const Command& command, OwnedArgs args);
  Task<bool> wait(const Command& command, const Wish& wish, Time began);
  Task<bool> attempt(const Command& command, OwnedArgs args);

  Session& session_;
  Backend& backend_;
  Timer& wake_;
  Signal called_;
  bool is_waiting_ = false;
  bool has_given_up_ = false;
};

}  // namespace tessera::gateway
