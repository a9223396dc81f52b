#include "net/poller.h"

#include <algorithm>

namespace tessera::net {

int Poller::Handler::wait_for(int fd, uint32_t events) {
  if (events == events_) return 0;
  // epoll reports a hang-up even when asked for nothing, so an idle descriptor is taken out.
  int operation = events == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  if (events_ == 0) operation = EPOLL_CTL_ADD;
  epoll_event event{.events = events, .data = {.ptr = this}};
  const int result = ::epoll_ctl(poller_.fd(), operation, fd, &event);
  if (result == 0) events_ = events;
  return result;
}

void Poller::Handler::leave(int fd) {
  // Closing is not enough: the registration lasts while a forked child holds the descriptor.
  wait_for(fd, 0);
  for (size_t i = poller_.current_; i < poller_.count_; ++i) {
    if (poller_.batch_[i].data.ptr == this) poller_.batch_[i].data.ptr = nullptr;
  }
}

Poller::Poller() : epoll_(or_throw(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  collect(0ns);  // An old kernel fails here, where a caller expects it, and not in a later turn.
}

bool Poller::collect(std::optional<Duration> limit) {
  const Duration wait = std::max(limit.value_or(0ns), 0ns);
  const timespec timeout{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
  const auto ask = [&](const timespec* most) {
    return ::epoll_pwait2(fd(), batch_.data(), static_cast<int>(batch_.size()), most, nullptr);
  };
  int ready = ask(limit ? &timeout : nullptr);
  // A process that was stopped is interrupted as it resumes. What arrived meanwhile must precede its timers.
  if (constexpr timespec kNoWait{}; ready < 0 && errno == EINTR) ready = ask(&kNoWait);
  if (ready < 0 && errno != EINTR) or_throw(ready, "epoll_pwait2 (Linux 5.11 or later)");
  count_ = std::max(ready, 0);
  return ready > 0;
}

void Poller::deliver() {
  for (current_ = 0; current_ < count_; ++current_) {
    const epoll_event event = batch_[current_];
    if (event.data.ptr != nullptr) static_cast<Handler*>(event.data.ptr)->on_ready(event.events);
  }
}

}  // namespace tessera::net
