// One client's socket: it reads commands, starts them when they may start, and sends the replies.
#pragma once

#include "gateway/parser.h"
#include "gateway/pipeline.h"

namespace tessera::gateway {

class Connection final : StreamEvents {
 public:
  // `on_end` may destroy the connection. It is called only when nothing is in flight.
  Connection(net::Loop& loop, net::Descriptor socket, Backend& backend, Shared& shared, uint64_t id,
             std::function<void()> on_end);
  ~Connection();

  // To be called about once a second.
  void tend();
  // Finishes what is in flight, refuses what else has arrived, and ends.
  void stop();

 private:
  void on_readable() override;
  void on_writable() override;

  void pump();
  void start_commands();
  // These return false if the command has to wait.
  bool take(const Parser::Step& step);
  bool dispatch(Args words);
  Task<> run_job(Task<> job);
  bool refuse(Bytes error);
  bool idle() const { return pipeline_.empty() && jobs_.empty(); }
  bool output_full() const;
  void send();
  void hang_up();
  void control_reading();
  void account(size_t bytes);

  Session session_;
  std::function<void()> on_end_;
  Timer wake_;
  Timer linger_;
  Pipeline pipeline_;
  Parser parser_;
  const Command* resolved_ = nullptr;  // Of a command that is waiting.
  Buffer in_;
  Buffer out_;
  size_t read_bytes_;
  std::string lone_text_;  // The reply to a command that runs alone.
  Reply lone_reply_{lone_text_, Protocol::kResp2};
  std::unique_ptr<Stream> stream_;  // Null once it is broken.

  bool starved_ = true;  // Every whole command that has been received has started.
  bool socket_drained_ = true;
  bool socket_full_ = false;
  bool stopping_ = false;
  bool active_ = false;  // Bytes have moved since the last tend().
  unsigned quiet_seconds_ = 0;
  unsigned anonymous_seconds_ = 0;
  size_t accounted_bytes_ = 0;
  Scope jobs_;
};

}  // namespace tessera::gateway
