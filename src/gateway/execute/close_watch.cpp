#include "gateway/execute/close_watch.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>

namespace tessera::gateway {

CloseWatch::CloseWatch() : epoll_(net::or_throw(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void CloseWatch::watch(int socket, uint64_t connection) {
  epoll_event event{.events = EPOLLRDHUP | EPOLLONESHOT, .data = {.u64 = connection}};
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event);
}

void CloseWatch::forget(int socket, uint64_t connection) {
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket, nullptr);
  const std::scoped_lock lock(mutex_);
  pending_ -= unseen_.erase(connection);
}

CloseWatch::Closes CloseWatch::look() {
  // This takes no event, and whoever has taken one had raised the count first.
  pollfd any{.fd = epoll_.get(), .events = POLLIN};
  if (::poll(&any, 1, 0) == 0 && pending_ == 0) return kNone;
  const std::scoped_lock lock(mutex_);
  ++pending_;
  for (epoll_event event{}; ::epoll_wait(epoll_.get(), &event, 1, 0) > 0; ++pending_)
    unseen_.emplace(uint64_t{event.data.u64}, ++found_);
  --pending_;
  return found_;
}

bool CloseWatch::have_others_seen(Closes closes, uint64_t asker) const {
  if (closes == kNone) return true;
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(unseen_,
                             [&](const auto& each) { return each.first == asker || each.second > closes; });
}

bool CloseWatch::has_found(uint64_t connection) const {
  if (pending_ == 0) return false;
  const std::scoped_lock lock(mutex_);
  return unseen_.contains(connection);
}

}  // namespace tessera::gateway
