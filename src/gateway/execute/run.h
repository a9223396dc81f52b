// Pipelined commands that have arrived together, and commit as the body of an EXEC would. What takes effect
// at one instant is in order, so they share the round trips that each write would otherwise take by itself.
//
// They stay in the connection's input meanwhile, and enter their keys as one write. If the store refuses
// them, none has begun, and each takes the usual way when its own turn comes. See journal/gateway-runs.md.
#pragma once

#include "gateway/execute/backend.h"
#include "gateway/execute/batch.h"
#include "gateway/execute/ledger.h"
#include "gateway/resp/parser.h"

namespace tessera::gateway {

class Run final : Waiter {
 public:
  // What the connection must take off its input.
  struct Answered {
    size_t commands = 0;
    size_t bytes = 0;
  };

  // `wake` is armed when the run has its result.
  Run(Session& session, Timer& wake) : session_(session), wake_(wake) {}
  ~Run() { note_pipeline(false); }

  // Whether the connection has a run, or a write that waits for its earlier commands.
  void note_pipeline(bool is_writing);

  // `input` starts with the write whose turn it is, which the guard has let pass. The connection has nothing
  // in flight. Returns whether that write and some commands behind it have gone to the store.
  bool begin(Bytes input);
  bool is_under_way() const { return attempt_ != nullptr; }
  // Returns nothing until the run has ended. It has then answered all of its commands, or none.
  std::optional<Answered> end();
  // The connection has taken a command by itself.
  void note_taken() { refused_commands_ -= refused_commands_ > 0 ? 1 : 0; }

  // Of the input.
  size_t bytes() const { return attempt_ ? attempt_->bytes : 0; }
  size_t unanswered_writes() const { return attempt_ ? attempt_->guarded_writes : 0; }
  size_t held_bytes() const { return attempt_ ? attempt_->commands.bytes() : 0; }

 private:
  struct Attempt {
    CommandList commands;
    size_t count = 0;    // Of the first commands, up to the last write. Reads overlap without a run.
    size_t ends_at = 0;  // In the input, behind those.
    size_t bytes = 0;    // The same, or where the write starts that the guard is judging.
    size_t guarded_writes = 0;
    size_t steps = 0;  // How many writes' time they would take without it.
    Batch batch;
    Ledger::Flight flight;
    Time began;
    std::optional<tessera_result> result;  // Only its status and its message.
    std::string message;
  };

  void gather(Bytes input);
  bool pass_guard(const Command& command, const Envelope& envelope);
  bool submit();
  void on_result(const tessera_result& result) override;
  void answer_as_unknown();
  void take_back();

  Session& session_;
  Timer& wake_;
  std::unique_ptr<Attempt> attempt_;
  bool is_writing_ = false;
  size_t refused_commands_ = 0;  // Those that are still to go by themselves.
};

}  // namespace tessera::gateway
