// Consecutive commands of one connection, committed together.
//
// Redis's order lets a write begin only when the one before it has ended, which takes several round trips.
// Commands that take effect at one instant are in order too, so a whole run can share those round trips.
#pragma once

#include "gateway/execute/batch.h"
#include "gateway/execute/batch_limit.h"
#include "verbs/env.h"

namespace tessera::gateway {

class Run {
 public:
  // `wake` is armed when there is something to retire.
  Run(Session& session, Timer& wake) : session_(session), wake_(wake) {}

  // Returns false if the command has to wait for the next run.
  bool add(const Command& command, Args args);
  // Starts what has been added, or goes on with it. It must not be called while the output is full.
  void advance();
  void retire(Output& out);

  // Gives back memory that it does not need.
  void trim();

  bool empty() const { return commands_.empty(); }
  size_t held_bytes() const { return commands_.bytes(); }

 private:
  Task<> execute_next();

  Session& session_;
  Timer& wake_;
  CommandList commands_;
  bool closed_ = false;  // No further command may join.
  size_t next_ = 0;      // The first command that has no reply.
  BatchLimit limit_;
  Batch batch_;
  Scope task_;
};

}  // namespace tessera::gateway
