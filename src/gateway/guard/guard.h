// Guesses which writes are resent by a client that has timed out, and keeps them from applying twice.
//
// This is the only header of its folder that the rest of the gateway includes. A resent write and a new one
// are the same bytes, so the guess is wrong both ways, and no further rule can mend that. Callers who need
// certainty use ONCE or CLIENT NO-RESEND, whose writes the guard neither remembers nor holds nor refuses. See
// journal/gateway-once.md.
#pragma once

#include "gateway/client_socket.h"
#include "gateway/command/command_list.h"
#include "gateway/guard/presence.h"
#include "gateway/guard/resends.h"
#include "gateway/guard/reset_watch.h"
#include "gateway/guard/uptake.h"

namespace tessera::gateway {

// What the guards of all connections have in common.
class GuardMemory {
 public:
  explicit GuardMemory(uint64_t buffer_bytes) : abandoned_(buffer_bytes / kKiB) {}

 private:
  friend class Guard;

  OpenTrails open_;
  AbandonedTrails abandoned_;
  DoubtfulWrites doubtful_;
  ResetWatch stalled_;  // The clients that have stalled, until their writes are remembered.
};

// A connection, as its guard knows it.
class Guarded {
 public:
  struct View {
    ClientSocket* socket = nullptr;  // Null once it is broken.
    Bytes input;                     // From the next command on.
    Time last_arrival;
    Time last_sent;
    size_t unanswered_writes = 0;  // Of those that are guarded.
    bool answered = false;         // Every command that has been taken has its reply.
    bool flushed = false;          // No reply is left to send.
    bool owes_client = false;
    bool starved = false;       // Every whole command that has been received has started.
    bool client_waits = false;  // It has sent nothing for a while, and has kept its side open.
    bool end_of_input = false;
    bool reading = false;
    bool quitting = false;
    bool has_ended_sending = false;
    bool in_multi = false;
    bool is_exempt = false;  // It never resends, or has not logged in.

    bool input_is_whole() const { return client_waits || end_of_input; }
  };

  virtual View view() = 0;
  // The client has reset the connection, so no more of its commands may start.
  virtual void on_reset() = 0;
  // The resends of its writes are about to get UNKNOWN, although those may still be in flight.
  virtual void on_abandoned() = 0;
  // One of its writes is about to get UNKNOWN, as the resend of a client that has not been seen to leave.
  virtual void on_unproven_resend() = 0;

 protected:
  ~Guarded() = default;
};

// One connection's guard. It must go before the socket does.
class Guard {
 public:
  enum class Verdict : uint8_t { kRun, kWait, kRepeat };

  static constexpr Bytes kRepeatError =
      "UNKNOWN the write may have been applied: a client has just sent the same one, and left without its "
      "reply";

  // `wake` is armed when a command that had to wait should be offered again. `caught_up_at` is kept at a time
  // by which the loop has delivered all events.
  Guard(Env& env, GuardMemory& memory, Guarded& connection, Timer& wake, const Time& caught_up_at,
        Duration timeout);

  // ---- Commands ----

  // `command` is null if it is unknown. A command without words was too large to be read.
  Sending sending_of(const Command* command, const Envelope& envelope);
  // A whole command has been read.
  void note_command() { presence_.note_command(); }
  // The command is about to start. It is `pipelined` if others are around it.
  Verdict judge(const Sending& sending, bool pipelined);
  // It has begun, or has been answered as a repeat.
  void note_taken(const Sending& sending, Verdict verdict);
  // The last writes that were taken have not been applied, and will be judged again.
  void take_back(size_t writes);
  // It has joined the open transaction, or will when the client sends that again.
  void note_queued(const Command& command, Args args) { transaction_.add({&command, args}); }
  // The command is about to be shed. Returns false if that has to wait.
  bool may_shed(const Sending& sending, bool was_read);
  // The command gets UNAVAILABLE without having been judged.
  void note_unavailable(const Sending& sending, bool was_read);
  // The connection has gone on to the next command.
  void note_next() { held_at_.reset(); }

  // Whether it has begun a pipeline that must not apply twice.
  bool may_be_resent() const { return resends_.is_open(); }
  bool client_timed_out() const { return presence_.timed_out(); }
  // At least its sending side. It asks the kernel, so the close may still be unread.
  bool client_has_closed() const;
  // Whether the commands that have not begun must be shed, unless they have a request id or use no key.
  bool refuses_the_rest() const;
  // The connection has answered all that its client has sent.
  void note_caught_up() { refusing_ = false; }

  // Whether the command may be the resend of a write that has begun.
  bool may_repeat(const Sending& sending) const;
  // The error to reply with. It never says that such a command was not applied.
  void reply_with_error(const Sending& sending, Bytes error, Reply& reply) const;

  // ---- The socket ----

  void before_read(Time at);
  // To be called before the view shows the arrival.
  void note_input(Bytes received, Time read_at);
  void note_end_of_input();
  // Sends what the socket takes, or all but the last byte if the client has stalled.
  Transfer send(Output& out, Time at);
  // Around each turn in which the connection starts commands and sends replies.
  void before_turn();
  void after_turn();
  // Whether a connection that is finished must stay until more is known of its client.
  bool delays_close() const;
  // Whether the last replies will soon tell a client that has gone from one that has closed only its sending
  // side.
  bool awaits_reset() const;
  void look_if_due(Time at);
  // The socket is broken, and is about to go.
  void note_hang_up();
  // The connection is about to end.
  void note_end();

  // To be called about once a second.
  void tend(bool short_of_memory);
  size_t held_bytes() const { return resends_.held_bytes() + uptake_.held_bytes(); }

 private:
  // When the close of a stalled client was seen, and how much it had been sent by then.
  struct StalledEnd {
    Time at;
    uint64_t sent_bytes = 0;
  };

  Guarded::View view() const { return connection_.view(); }
  Time now() const { return env_.now(); }

  // In watch_client.cpp.
  void abandon(Time at);
  void abandon_unread(Time at);
  void look_at_client(Time at);
  void look_at_uptake_if_due(Time at);
  void end_uptake(const ClientSocket::State& closed, Time at);
  void judge_stall(Time at);

  // In judge_writes.cpp. Those that start with `may` return false if the write has to wait.
  std::optional<uint64_t> remembered_as(const Sending& write) const;
  bool can_claim_surplus(uint64_t surplus, Time arrived_at) const;
  std::string error_of(const Sending& sending, Bytes error) const;
  bool may_write(const Fingerprint& write);
  bool may_pass_gate(const Fingerprint& write);
  bool follows_unseen(const Fingerprint& write) const;
  void note_followed(const Fingerprint& write);
  bool hold_write();
  bool has_held_for(Duration time) const { return held_at_ && held_for_ >= time; }
  bool refuse_the_rest();

  Env& env_;
  GuardMemory& memory_;
  Guarded& connection_;
  Timer& wake_;
  const Time& caught_up_at_;
  const Duration timeout_;
  const Time created_at_;
  Timer recheck_;  // For rules that depend on time alone.
  Timer follow_;
  Timer follow_uptake_;
  Time follow_uptake_at_;
  Resends resends_;
  Presence presence_;
  Uptake uptake_;
  std::optional<ResetWatch::Entry> watched_;
  std::optional<StalledEnd> stalled_end_;  // While a reset may yet follow it.
  unsigned stalled_seconds_ = 0;

  Fingerprint transaction_;          // Of the queued commands.
  Time doubtful_until_;              // Any write that arrives before this may be a resend.
  std::optional<Sending> followed_;  // A write that may start a resend, and has not waited to learn that.
  size_t writes_since_pause_ = 0;  // Since the client last proved that it was not in the middle of a resend.
  size_t repeats_ = 0;             // Writes that have been refused as resends.
  bool pipelines_writes_ = false;  // A write has come with other commands around it.
  bool refusing_ = false;
  std::optional<Time> held_at_;  // When the next write was last made to wait for news of a client.
  Duration held_for_{0};
};

}  // namespace tessera::gateway
