// One connection's commands on keys. One that has several keys is a transaction of the store, and runs alone.
// The others go to the window, key by key. So does an MGET, an MSET or their like that no transaction can
// hold.
#pragma once

#include "gateway/execute/window.h"

namespace tessera::gateway {

class Pipeline {
 public:
  // `wake` is armed when there is something to retire.
  Pipeline(Session& session, Timer& wake) : session_(session), wake_(wake), window_(session, wake) {}

  // Whether start() would copy the whole command, and not each of its keys in turn.
  static bool copies_whole(const Command& command, Args args);

  // Starts a command that has keys. If it returns false, call it again after the next wake.
  bool start(const Command& command, Args args);
  // Whether start() has taken only some of a command's keys. It must then be given that command again.
  bool in_mid_command() const { return held_.empty() && window_.in_mid_command(); }
  // Moves the replies that are due to the session's output. Call it first after each wake.
  void retire();

  // See the window's functions of these names.
  void note_arrival() { window_.note_arrival(); }
  bool in_mid_batch() const { return window_.in_mid_batch(); }
  bool empty() const { return held_.empty() && window_.empty(); }
  size_t unanswered_writes() const;
  size_t held_bytes() const { return held_.bytes() + window_.held_bytes(); }

 private:
  Task<> transact();

  Session& session_;
  Timer& wake_;
  Window window_;
  CommandList held_;  // The command on several keys, until it has its reply or the window has all of it.
  Sending sending_;   // Of that command.
  bool by_key_ = false;
  Scope tasks_;
};

}  // namespace tessera::gateway
