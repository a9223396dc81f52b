// One connection's commands on keys, while they are in flight. They take one of two ways, and only one way is
// in use at a time. Reads of single keys overlap in a window, as all commands on single keys do with the
// `unordered` setting. Everything else is committed in runs.
#pragma once

#include "gateway/execute/run.h"
#include "gateway/execute/window.h"
#include "gateway/session.h"

namespace tessera::gateway {

class Pipeline {
 public:
  // `wake` is armed when there is something to retire.
  Pipeline(Session& session, Timer& wake)
      : unordered_(session.shared.settings.unordered),
        window_(session, wake, unordered_ ? make_key_order() : make_read_order()),
        run_(session, wake) {}

  // Takes a command that works on cells. If it returns false, call it again after the next wake.
  bool start(const Command& command, Args args) {
    const bool one_key = command.keys == Keys::kFirst || (command.keys == Keys::kAll && args.size() == 1);
    const bool overlaps = one_key && (unordered_ || !command.has(Command::kWrites));
    if (overlaps && run_.empty()) return window_.start(command, args);
    return window_.empty() && run_.add(command, args);
  }
  // To be called when no more commands can be started, unless the output is full.
  void advance() { run_.advance(); }
  // Moves the replies that are due to `out`. Call it first after each wake.
  void retire(Output& out) {
    window_.retire(out);
    run_.retire(out);
  }

  void note_arrival() { window_.note_arrival(); }
  bool in_mid_batch() const { return window_.in_mid_batch(); }
  bool empty() const { return window_.empty() && run_.empty(); }
  size_t held_bytes() const { return window_.held_bytes() + run_.held_bytes(); }
  void trim() { run_.trim(); }

 private:
  const bool unordered_;
  Window window_;
  Run run_;
};

}  // namespace tessera::gateway
