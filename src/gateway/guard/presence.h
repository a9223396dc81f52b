// Whether a connection's client is still there, or may have timed out and sent its commands again.
//
// A close travels behind the bytes that the client has yet to send. So an open socket proves that the client
// is there only if it has nothing left to send. Otherwise the proof is a reply that is acknowledged and draws
// no reset.
#pragma once

#include <optional>

#include "gateway/client_socket.h"

namespace tessera::gateway {

// No client times out sooner, and one that has paused for this long is not in the middle of a pipeline.
constexpr Duration kShortestTimeout = 100ms;
// Fewer bytes than this fit any socket's buffer, so nothing waits behind them.
constexpr size_t kSurelyFits = 16 * kKiB;

class Presence {
 public:
  // What the connection knows of its client.
  struct Input {
    bool owed = false;     // Something that has been read has no reply yet.
    bool waiting = false;  // The socket was open and empty well after the last arrival.
    size_t backlog = 0;    // Bytes that have been read and have not begun.
    Time last_arrival;
    Time watched_until;  // What had come by then has woken the connection.
    uint64_t read_bytes =
        0;  // Of the replies, before the socket's state was taken. Only awaits_reading() needs it.
  };

  // Bytes have come from a read that began at this time.
  void note_arrival(Time at);
  // Every whole command before these bytes has had its reply, so the client has not been waiting for one.
  void note_no_wait(Time at) { asked_at_ = at; }
  // A whole command has been read, so later bytes join its pipeline.
  void note_command() { under_way_ = true; }
  // Every command has had its reply.
  void end_pipeline() { under_way_ = false; }
  // A reply has left between these times, behind so many bytes. The thread may have been held up meanwhile.
  void note_reply(Time from, Time until, uint64_t behind_bytes);
  // A client that has not taken up a late reply may have given up on it, however long it takes to close.
  bool awaits_reading() const { return late_reply_behind_.has_value(); }
  bool under_way() const { return under_way_ || awaits_reading(); }
  // Whether a reply has just followed so long a wait that the client may be giving up as it arrives.
  bool may_miss_reply(Time now) const { return !closed() && now < may_miss_until_; }

  // Whether the client may have timed out since the last look, if that was at least `interval` ago.
  bool needs_look(Time now, Duration interval) const {
    return !timed_out_ && now >= seen_at_ && now >= looked_at_ + interval;
  }
  void look(const ClientSocket::State& socket, const Input& input, Time now);

  // When the pipeline's first command was read.
  Time read_at() const { return read_at_; }
  // The client had not timed out by this time.
  Time seen_at() const { return seen_at_; }
  // Others need not wait to hear of a client that has left a reply unread for so long, while it is idle.
  Time seen_for_others() const { return ignores_replies_ ? Time::max() : seen_at_; }
  bool closed() const { return closed_at_.has_value(); }
  // It closed its side after it had waited for a reply. A proxy acknowledges for a client that has gone, so
  // this is final.
  bool timed_out() const { return timed_out_; }
  // It closed its side late enough to have timed out, and has not been seen since.
  bool closed_late() const { return closed() && seen_at_ != Time::max(); }
  // Its bytes have lain unread for so long that it may have timed out, with its close behind them.
  bool in_doubt() const { return in_doubt_; }
  // Whether replies that have left will settle that.
  bool is_probing(uint64_t sent_bytes) const { return probe_ && sent_bytes > probe_->behind_bytes; }

 private:
  // A client that acknowledges more than `behind_bytes`, and sends no reset, was there at `at`.
  struct Probe {
    Time at;
    uint64_t behind_bytes = 0;
    std::optional<Time> acknowledged_at;
  };

  void begin(Time at);
  void note_close(const ClientSocket::State& socket, const Input& input, Duration lain, Time now);
  void follow_probe(const ClientSocket::State& socket, Time now);
  void note_seen(Time at, Time now);

  bool under_way_ = false;
  bool timed_out_ = false;
  bool in_doubt_ = false;
  bool ignores_replies_ = false;
  bool has_dated_unread_ = false;  // A look has found the next pipeline's first bytes in the socket.
  Time read_at_;
  Time began_at_;  // When the pipeline's first command reached this machine.
  Time asked_at_;  // Since when some command has always been unanswered.
  Time seen_at_;
  Time looked_at_;
  Time replied_at_;
  Time may_miss_until_;
  Time unread_since_;  // While awaits_reading().
  Time trusted_at_;    // When the last doubt ended.
  std::optional<uint64_t> late_reply_behind_;
  std::optional<Time> closed_at_;
  std::optional<Probe> probe_;
};

}  // namespace tessera::gateway
