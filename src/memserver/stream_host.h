// Runs a server's sessions on the streams of one Env, and so on one thread. The simulator and tests use it.
#pragma once

#include <list>

#include "memserver/session.h"

namespace tessera::memserver {

class StreamHost {
 public:
  StreamHost(Env& env, Server& server, size_t turn_bytes)
      : env_(env), server_(server), workspace_(server.add_workspace(turn_bytes)) {}

  // Serves a new connection. `open` returns its stream, bound to the events that it is given.
  void accept(const std::function<std::unique_ptr<Stream>(StreamEvents&)>& open) {
    connections_.emplace_back(*this, open).turn();
  }

  // Lets other connections run between the verbs of a message, as threads would. `pause` is asked before each
  // verb, and the connection waits for as long as it says.
  void interleave(std::function<std::optional<Duration>(wire::Verb)> pause) {
    workspace_.ends_turn_before = [this, pause = std::move(pause)](wire::Verb verb) {
      if (!std::exchange(resumed_, false)) pause_ = pause(verb);
      return pause_.has_value();
    };
  }

 private:
  class Connection final : StreamEvents {
   public:
    Connection(StreamHost& host, const std::function<std::unique_ptr<Stream>(StreamEvents&)>& open)
        : host_(host),
          stream_(open(*this)),
          next_turn_(host.env_, [this] { turn(); }),
          session_(host.server_, *stream_, [this] {
            if (!paused_) next_turn_.after(0ns);
          }) {}

    void turn() {
      next_turn_.cancel();
      host_.resumed_ = paused_;
      const Session::Next next = session_.turn(host_.workspace_);
      const std::optional<Duration> pause = std::exchange(host_.pause_, {});
      if (next == Session::Next::kClose) {
        host_.connections_.remove_if([this](const Connection& each) { return &each == this; });
        return;
      }
      paused_ = pause.has_value();
      stream_->set_reading(next != Session::Next::kRoom && !paused_);
      // Not soon(), which would run ahead of the other connections.
      if (next == Session::Next::kNothing) next_turn_.after(pause.value_or(0ns));
    }

   private:
    void on_readable() override { turn(); }
    void on_writable() override { turn(); }

    StreamHost& host_;
    bool paused_ = false;
    std::unique_ptr<Stream> stream_;
    Timer next_turn_;
    Session session_;
  };

  Env& env_;
  Server& server_;
  Workspace& workspace_;
  bool resumed_ = false;  // The turn that is running began with a verb that has had its pause.
  std::optional<Duration> pause_;
  std::list<Connection> connections_;
};

}  // namespace tessera::memserver
