// One client's socket: it reads commands, starts them when they may start, and sends the replies.
#pragma once

#include "gateway/arrivals.h"
#include "gateway/client_socket.h"
#include "gateway/execute/run.h"
#include "gateway/execute/window.h"
#include "gateway/guard/guard.h"
#include "gateway/resp/buffer.h"
#include "gateway/resp/parser.h"
#include "gateway/session.h"

namespace tessera::gateway {

// The start of a loop's last turn that delivered every event.
struct CaughtUp {
  Time at;
  WriteTable::Tick tick = 0;
};

class Connection final : StreamEvents, Guarded, Writer::Socket {
 public:
  // `on_end` may destroy the connection. It is called only when nothing is in flight.
  Connection(net::Loop& loop, net::Descriptor socket, Backend& backend, Interpreter& interpreter,
             Shared& shared, uint64_t id, const CaughtUp& caught_up, WriteTable::Tick accepted_at,
             std::function<void()> on_end);

  // To be called about once a second.
  void tend();
  // Goes on serving until the client pauses, or for about the timeout, and ends when it has its replies.
  void stop();

 private:
  void on_readable() override;
  void on_writable() override;
  View view() override;
  void on_reset() override { shedding_ = true; }
  void on_abandoned() override { writer_.bar_reads(); }
  void on_unproven_resend() override { session_.shared.writes.doubt_resendable(); }
  void look_for_close() override;

  void note_silence();
  void tend_slow_writes();
  // For when the command that was being started has ended, or has given the library all of its keys.
  void end_turn();
  void see_if_client_waits();
  void end_sending();
  void pump();
  void start_commands();
  bool may_begin_run(const Envelope& envelope) const;
  // Returns false while it is under way.
  bool end_run();
  void pass(size_t bytes);
  bool is_up_to_the_guard(const Envelope& envelope) const;
  // These return false if the command has to wait.
  bool take(const Parser::Step& step);
  bool dispatch(const Envelope& envelope, bool pipelined);
  bool start(const Command& command, const Envelope& envelope);
  bool is_queued(const Command& command) const {
    return session_.multi.open && !command.has(Command::kSteersMulti);
  }
  bool start_publish(const Command& command, const Envelope& envelope);
  Task<> run_job(Task<> job);
  bool refuse(Bytes error, const Envelope& envelope = {});
  void note_dropped(Args words);
  void note_refused(Bytes error, const Envelope& envelope);
  bool shed(const Parser::Step& step);
  Envelope envelope_of(const Parser::Step& step) const;
  // Whether commands are refused until the connection has caught up with its client.
  bool shedding() const { return shedding_ || session_.ending || session_.channel.shedding(); }
  void control_shedding();
  Time now() const { return session_.channel.env().now(); }
  // Whether every command that has been taken has its reply.
  bool answered() const { return idle() && refused_ == 0; }
  bool owes_client() const { return !answered() || !out_.empty() || (!in_.empty() && !session_.quitting); }
  bool idle() const {
    return window_.empty() && !window_.in_mid_command() && jobs_.empty() && session_.outbox.empty() &&
           !run_.is_under_way();
  }
  bool output_full() const;
  void send();
  void date_arrivals();
  void on_end_of_input();
  void check_client();
  bool in_doubt_of_client() const;
  void hang_up();
  void control_reading();
  bool may_close();
  void wind_down();
  bool is_hurried() const;
  void look_for_short_pause();
  bool awaits_pause() const;
  bool is_overdue() const;

  Session session_;
  std::function<void()> on_end_;
  Timer wake_;
  Timer recheck_;  // For rules that depend on time alone.
  Timer look_;
  Timer linger_;
  Timer slow_;
  Window window_;
  Run run_{session_, wake_};
  uint64_t refused_ = 0;   // Commands that were shed and have no reply yet. Counting them needs no memory.
  uint64_t doubtful_ = 0;  // The last of those, from the first that may be a resend.
  Parser parser_;
  const Command* resolved_ = nullptr;  // Of a command that is waiting.
  Buffer in_{session_.memory};
  Arrivals arrivals_;
  Ledger& ledger_ = session_.ledger;
  Writer& writer_ = ledger_.writer();
  const CaughtUp& caught_up_;
  Output& out_ = session_.output;
  Charge held_{session_.memory};  // For all that has no charge of its own.
  size_t read_bytes_;
  std::string lone_text_;  // The reply to a command that runs alone.
  Reply lone_reply_{lone_text_, Protocol::kResp2};
  std::optional<ClientSocket> socket_;  // Nothing once it is broken.
  Guard guard_;

  bool starved_ = true;   // Every whole command that has been received has started.
  bool is_next_ = false;  // The first one that has not, or only in part, waits for nothing from its client.
  bool input_full_ = false;  // There was no memory to read more.
  bool socket_drained_ = true;
  bool socket_full_ = false;
  bool end_of_input_ = false;  // The client has closed its side, and may have gone.
  bool client_waits_ = false;  // It has sent nothing for a while, and has kept its side open.
  bool has_paused_ = false;    // The same for a shorter while, with all its replies read.
  bool reading_ = true;
  bool shedding_ = false;  // Unlike the channel's shedding, this lets commands that have begun go on.
  bool active_ = false;    // Bytes have moved since the last tend().
  unsigned quiet_seconds_ = 0;
  uint64_t read_by_client_ = 0;  // As tend() last saw it.
  unsigned anonymous_seconds_ = 0;
  Time silent_since_;  // The loop has watched the socket since then, and has found nothing.
  Time last_arrival_;
  Time last_sent_;
  // While it is unknown whether the client has gone, this has the bytes that were sent before its input
  // ended.
  std::optional<uint64_t> doubted_at_;
  std::optional<Time> stopped_at_;
  std::optional<Time> ended_at_;     // When the gateway closed its sending side.
  std::optional<Time> stuck_since_;  // Since when neither commands nor replies have had room.
  Scope jobs_;
};

}  // namespace tessera::gateway
