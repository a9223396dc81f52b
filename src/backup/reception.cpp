#include "backup/reception.h"

#include <future>

namespace tessera::backup {

LoopThread::LoopThread() {
  std::promise<void> started;
  const std::future<void> awaited = started.get_future();
  thread_ = std::thread([this, started = std::move(started)]() mutable {
    net::Loop loop;
    Scope tasks;
    loop_ = &loop;
    tasks_ = &tasks;
    started.set_value();
    while (!stops_) loop.turn();
    const std::scoped_lock after_the_last_post(posting_);
  });
  awaited.wait();
}

LoopThread::~LoopThread() {
  {
    const std::scoped_lock held(posting_);
    loop_->post([this] { stops_ = true; });
  }
  thread_.join();
}

void LoopThread::spawn(std::function<Task<>(net::Loop&)> start) {
  loop_->post([this, start = std::move(start)] { tasks_->spawn(start(*loop_)); });
}

Reception::Reception(net::Loop& loop, const std::string& address, unsigned threads, Serve serve)
    : serve_(std::move(serve)), threads_(threads) {
  listener_ = loop.listen_for_sockets(address, [this](net::Descriptor accepted) {
    const auto socket = std::make_shared<net::Descriptor>(std::move(accepted));
    threads_[accepted_++ % threads_.size()].spawn([this, socket](net::Loop& its) {
      return serve_(its,
                    [&its, socket](StreamEvents& events) { return its.adopt(std::move(*socket), events); });
    });
  });
}

}  // namespace tessera::backup
