// One connection to a memory server: its handshake, and then its verbs, a turn at a time.
#pragma once

#include "memserver/server.h"
#include "verbs/wire.h"

namespace tessera::memserver {

// A peer that has not proved the secret by then is dropped.
constexpr Duration kHandshakeLimit = 10s;

class Session final : StreamEvents {
 public:
  // The most input that must be seen in one piece.
  static constexpr size_t kLongestPartBytes = sizeof(wire::Proof);

  Session(Server& server, uint64_t id);

  // May destroy the session, as may each event.
  void greet(const std::function<std::unique_ptr<Stream>(StreamEvents&)>& open);

 private:
  enum class Phase : uint8_t { kHandshake, kServing, kCut, kClosing };

  // The part of a READ or WRITE that is still to move.
  struct Run {
    bool writing = false;
    uint64_t offset = 0;
    uint64_t left = 0;
  };

  void on_readable() override;
  void on_writable() override;
  void on_timer();
  void end_turn();
  void go_on();
  void close() { server_.sessions_.erase(uint64_t{id_}); }

  // These take what they can use from the front of `input`. False means that they need more of it.
  void consume(Bytes& input);
  bool admit(Bytes& input);
  bool start_verb(Bytes& input);
  bool move_run(Bytes& input);
  bool compare_and_swap(uint64_t offset, Bytes& input);
  void cut(uint64_t connection);
  void end_by_cut();
  void give_notice();
  void reply(wire::Reply reply);

  Server& server_;
  uint64_t id_;
  std::unique_ptr<Stream> stream_;
  Phase phase_ = Phase::kHandshake;
  bool behind_ = false;  // The last turn ran out of room for replies before it ran out of work.
  Run run_;
  std::string unused_input_;
  std::string unsent_;  // While there is any, no verb runs. That bounds both strings.
  size_t unsent_from_ = 0;
  wire::Nonce nonce_{};
  Timer timer_;  // The handshake's deadline, and then the next turn of a session that is behind.
};

}  // namespace tessera::memserver
