#include "memd/crew.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

namespace tessera::memd {
namespace {

using Clock = std::chrono::steady_clock;

// A thread that has worked this long without sleeping calls for help. With less, the bursts of a light load
// wake a second thread, whose caches are cold: at 200 us that added a tenth to the servers' CPU time.
constexpr Duration kPatience = 1ms;
// Spare threads stay on the queue this long after help was last needed. Under a heavy load they never rest.
constexpr Duration kLinger = 1ms;
// A wait for events that took less than this found them there already.
constexpr Duration kSleep = 8us;
// Events that one thread has taken are out of the others' reach.
constexpr size_t kEventsAtOnce = 4;
// The shortest that the kernel gives.
constexpr Duration kSlice = 100us;

int control(const net::Descriptor& epoll, int operation, int fd) {
  // The kernel reports room only to a socket that has run out of it, so the interest never has to change.
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.fd = fd}};
  return ::epoll_ctl(epoll.get(), operation, fd, &event);
}

// A turn is short, and many clients may be waiting behind it. With a short time slice, a thread that wakes on
// a busy machine runs at once, although its share of the processors stays the same. Linux before 6.12 ignores
// it.
void ask_for_short_slices() {
  struct {  // The kernel's sched_attr, whose header clashes with the C library's.
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t slice_ns, deadline_ns, period_ns;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.slice_ns = kSlice.count();
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

Crew::Crew(const char* name, std::vector<Serve> threads, Duration spin)
    : epoll_(net::or_throw(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      stop_(net::or_throw(::eventfd(0, EFD_CLOEXEC), "eventfd")),
      spin_(spin) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = stop_.get()}};
  net::or_throw(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, stop_.get(), &event), "epoll_ctl");
  for (Serve& serve : threads) {
    threads_.emplace_back([this, name, serve = std::move(serve)] {
      ::pthread_setname_np(::pthread_self(), name);
      ask_for_short_slices();
      work(serve);
    });
  }
}

void Crew::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  ::eventfd_write(stop_.get(), 1);
  for (Rester* rester : resting_) rester->bell.notify_one();
  resting_.clear();
  lock.unlock();
  threads_.clear();
}

bool Crew::add(int fd) { return control(epoll_, EPOLL_CTL_ADD, fd) == 0; }
void Crew::remove(int fd) { control(epoll_, EPOLL_CTL_DEL, fd); }
void Crew::requeue(int fd) { control(epoll_, EPOLL_CTL_MOD, fd); }

void Crew::work(const Serve& serve) {
  Rester me;
  std::array<epoll_event, kEventsAtOnce> events;
  Time now = Clock::now();
  Time busy_since = now;
  while (!stopping_) {
    // Only a thread that finds another on watch rests, so the queue is never left alone.
    if (watching_++ > 0 && now > crowded_until_.load(std::memory_order_relaxed)) rest(me);
    const Time idle_since = now;
    int count = 0;
    do {
      const bool spins = now - idle_since < spin_;
      count = ::epoll_wait(epoll_.get(), events.data(), events.size(), spins ? 0 : -1);
      now = Clock::now();
    } while (count <= 0);
    --watching_;
    if (now - idle_since > kSleep) busy_since = now;

    for (int i = 0; i < count && !stopping_; ++i) {
      if (now - busy_since > kPatience) {
        crowded_until_.store(now + kLinger, std::memory_order_relaxed);
        if (watching_ == 0) call_for_help();
      }
      serve(events[i].data.fd, events[i].events);
      now = Clock::now();
    }
  }
}

void Crew::rest(Rester& me) {
  std::unique_lock lock(mutex_);
  // The other thread may have left the queue since, or be about to rest too.
  if (watching_ < 2 || stopping_) return;
  --watching_;
  resting_.push_back(&me);
  me.bell.wait(lock, [&] { return std::exchange(me.called, false) || stopping_; });
}

void Crew::call_for_help() {
  const std::scoped_lock lock(mutex_);
  if (resting_.empty() || watching_ > 0) return;
  ++watching_;
  resting_.back()->called = true;
  resting_.back()->bell.notify_one();
  resting_.pop_back();
}

}  // namespace tessera::memd
