#include "gateway/guard/reset_watch.h"

#include <sys/epoll.h>

namespace tessera::gateway {

ResetWatch::ResetWatch() : epoll_(net::or_throw(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

ResetWatch::Entry::Entry(ResetWatch& watch, int socket) : watch_(watch), socket_(socket) {
  ++watch_.sockets_;
  epoll_event event{.events = EPOLLHUP};
  ::epoll_ctl(watch_.epoll_.get(), EPOLL_CTL_ADD, socket_, &event);
}

ResetWatch::Entry::~Entry() {
  ::epoll_ctl(watch_.epoll_.get(), EPOLL_CTL_DEL, socket_, nullptr);
  --watch_.sockets_;
}

bool ResetWatch::has_any() const {
  epoll_event event{};
  return sockets_ > 0 && ::epoll_wait(epoll_.get(), &event, 1, 0) > 0;
}

}  // namespace tessera::gateway
