// Serves connections on a few threads, each of which may block on a disk.
#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "archive/pipe.h"
#include "net/loop.h"

namespace tessera::backup {

// A thread with a loop of its own.
class LoopThread {
 public:
  LoopThread();
  ~LoopThread();

  // Any thread may call it. The task ends with the thread, at the latest.
  void spawn(std::function<Task<>(net::Loop&)> start);

 private:
  net::Loop* loop_ = nullptr;
  Scope* tasks_ = nullptr;
  bool stops_ = false;
  std::mutex posting_;
  std::thread thread_;
};

class Reception {
 public:
  using Serve = std::function<Task<>(Env&, archiver::Pipe::Open)>;

  // It accepts in the turns of `loop`. It throws std::system_error, naming the address.
  Reception(net::Loop& loop, const std::string& address, unsigned threads, Serve serve);

  uint16_t port() const { return listener_->port(); }

 private:
  Serve serve_;
  std::deque<LoopThread> threads_;
  size_t accepted_ = 0;
  std::unique_ptr<net::Listener> listener_;
};

}  // namespace tessera::backup
