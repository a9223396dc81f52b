#include "gateway/execute/close_watch.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace tessera::gateway {

CloseWatch::CloseWatch() : epoll_(net::or_throw(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void CloseWatch::watch(int socket, uint64_t connection, Sign sign) {
  arm(EPOLL_CTL_ADD, socket, connection, sign);
}

void CloseWatch::arm(int operation, int socket, uint64_t connection, Sign sign) {
  epoll_event event{.events = EPOLLRDHUP | EPOLLONESHOT, .data = {.u64 = connection}};
  if (sign == Sign::kAnyInput) event.events |= EPOLLIN;
  ::epoll_ctl(epoll_.get(), operation, socket, &event);
}

CloseWatch::Unseen& CloseWatch::add(uint64_t connection) {
  const auto [unseen, is_new] = unseen_.try_emplace(connection, Unseen{.since = ++found_});
  if (is_new) ++pending_;
  return unseen->second;
}

CloseWatch::Closes CloseWatch::look() {
  // This takes no event, and whoever has taken one had raised the count first.
  pollfd any{.fd = epoll_.get(), .events = POLLIN};
  if (::poll(&any, 1, 0) == 0 && pending_ == 0) return kNone;
  const std::scoped_lock lock(mutex_);
  ++pending_;
  for (epoll_event event{}; ::epoll_wait(epoll_.get(), &event, 1, 0) > 0;)
    add(event.data.u64).is_armed = false;
  --pending_;
  return found_;
}

bool CloseWatch::have_others_seen(Closes closes, uint64_t asker) const {
  if (closes == kNone) return true;
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(
      unseen_, [&](const auto& each) { return each.first == asker || each.second.since > closes; });
}

void CloseWatch::Own::forget() {
  if (std::exchange(is_forgotten_, true)) return;
  ::epoll_ctl(all_.epoll_.get(), EPOLL_CTL_DEL, socket_, nullptr);
  const std::scoped_lock lock(all_.mutex_);
  all_.pending_ -= all_.unseen_.erase(connection_);
}

bool CloseWatch::Own::is_awaited() const {
  if (all_.pending_ == 0) return false;
  const std::scoped_lock lock(all_.mutex_);
  return all_.unseen_.contains(connection_);
}

void CloseWatch::Own::before_decrypting() {
  if (is_forgotten_) return;
  const std::scoped_lock lock(all_.mutex_);
  Unseen& unseen = all_.add(connection_);
  if (std::exchange(is_blind_, false)) unseen.is_armed = false;
  latest_read_ = all_.found_;
}

// A client that never pauses must not keep others waiting, so they wait only for what had come before them.
void CloseWatch::Own::note_still_open(uint64_t bytes, bool is_drained) {
  if (is_forgotten_) return;
  if (is_drained) return clear_before(latest_read_);
  if (!horizon_) {
    int unread = 0;
    ::ioctl(socket_, FIONREAD, &unread);
    horizon_ = {latest_read_, bytes + static_cast<uint64_t>(unread)};
  }
  if (bytes >= horizon_->bytes) clear_before(horizon_->read);
}

void CloseWatch::Own::clear_before(Closes read) {
  horizon_.reset();
  const std::scoped_lock lock(all_.mutex_);
  if (Unseen& unseen = all_.unseen_.at(connection_); !unseen.is_armed) {
    // A later look may have met a close that came behind the read. Arm first: in the other order, one that
    // came between the two would show to a look neither in epoll nor in the count.
    all_.arm(EPOLL_CTL_MOD, socket_, connection_, Sign::kAnyInput);
    if (pollfd input{.fd = socket_, .events = POLLIN}; ::poll(&input, 1, 0) != 0) {
      unseen = {.since = read};
      return;
    }
  }
  all_.pending_ -= all_.unseen_.erase(connection_);
}

void CloseWatch::Own::go_blind() {
  is_blind_ = true;
  horizon_.reset();
  const std::scoped_lock lock(all_.mutex_);
  all_.arm(EPOLL_CTL_MOD, socket_, connection_, Sign::kEndOfStream);
  all_.pending_ -= all_.unseen_.erase(connection_);
}

}  // namespace tessera::gateway
