// One connection's commands on keys. Those with one key go to the window. One with several is a transaction
// of the store, and so is a *run* of commands that have arrived together: what takes effect at one instant is
// in order too. What the store refuses as a whole is taken apart, a run into its commands, and an MGET, an
// MSET or their like into its keys.
#pragma once

#include "gateway/execute/window.h"

namespace tessera::gateway {

class Pipeline {
 public:
  // `wake` is armed when there is something to retire.
  Pipeline(Session& session, Timer& wake) : session_(session), wake_(wake), window_(session, wake) {}

  // Whether start() would copy the whole command, and not each of its keys in turn.
  static bool copies_whole(const Command& command, Args args);

  // Starts a command that has keys. If it returns false, call it again after the next wake. `behind` is about
  // how many more commands have arrived.
  bool start(const Command& command, Args args, size_t behind);
  // Call it after the last start() of each wake.
  void end_run();
  // Whether start() has taken only some of a command's keys. It must then be given that command again.
  bool in_mid_command() const { return held_.calls.empty() && window_.in_mid_command(); }
  // Moves the replies that are due to the session's output. Call it first after each wake.
  void retire();

  // See the window's functions of these names.
  void note_arrival() { window_.note_arrival(); }
  bool in_mid_batch() const { return window_.in_mid_batch(); }
  bool empty() const { return held_.calls.empty() && window_.empty(); }
  size_t unanswered_writes() const;
  size_t held_bytes() const { return held_.calls.bytes() + window_.held_bytes(); }

 private:
  enum class Run : uint8_t { kNone, kManyKeys, kOneCollection };

  // A run, or one command on several keys.
  struct Held {
    CommandList calls;
    std::vector<Sending> sendings;
    std::string request_id;
    size_t keys = 0;              // With repeats.
    bool one_collection = false;  // All are commands on one hash or set.
    size_t next = 0;              // The calls before it have their replies, or are in the window.
    Run open = Run::kNone;        // What may still join.
    bool by_key = false;          // The next call has been refused as a whole.
  };

  bool fits_run(Call call, size_t keys) const;
  Run run_led_by(Call call, size_t keys, size_t behind) const;
  bool may_join(Call call, size_t keys, bool same_collection) const;
  bool may_resume();
  void advance();
  Task<> transact_run();
  Task<> transact_next();
  void pass(size_t calls);

  Session& session_;
  Timer& wake_;
  Window window_;
  Held held_;
  Scope transaction_;
};

}  // namespace tessera::gateway
