#include "library/threaded_client.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "client/request.h"
#include "net/guest.h"

namespace tessera::library {
namespace {

constexpr Duration kLongestCopy = 50ms;
constexpr const char* kWritesWait = "earlier writes wait for its log; poll for their results first";

// Waits until one of the descriptors is readable, at most `limit`. A negative one is ignored.
void await_readable(int one, int other, std::optional<Duration> limit) {
  std::array wanted{pollfd{.fd = one, .events = POLLIN}, pollfd{.fd = other, .events = POLLIN}};
  const Duration time = std::max(limit.value_or(0ns), 0ns);
  const timespec timeout{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  ppoll(wanted.data(), wanted.size(), limit ? &timeout : nullptr, nullptr);
}

uint64_t result_bytes_of(const Tickets& tickets) {
  uint64_t bytes = 0;
  for (const Ticket& ticket : tickets) bytes += ticket.result_bytes();
  return bytes;
}

}  // namespace

ThreadedClient::Flag::Flag() : event_(net::or_throw(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

void ThreadedClient::Flag::set(bool value) {
  if (std::exchange(value_, value) == value) return;
  eventfd_t ignored = 0;
  value ? eventfd_write(event_.get(), 1) : eventfd_read(event_.get(), &ignored);
}

ThreadedClient::ThreadedClient(std::unique_ptr<Driver> driver, const ClientSettings& settings, bool spins)
    // As much again may be lent to the caller.
    : most_ended_bytes_(divide_up(settings.max_in_flight_bytes, 2)),
      driver_(std::move(driver)),
      intake_(settings),
      spins_(spins) {
  publish(room_for_results());
  thread_ = net::start_guest_thread("tessera-io", [this] { serve(); });
}

ThreadedClient::~ThreadedClient() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
    has_work_.set(true);
  }
  thread_.join();
}

void ThreadedClient::serve() {
  for (;;) {
    Tickets submitted;
    uint64_t room = 0;
    {
      const std::scoped_lock lock(mutex_);
      if (stopping_) return;
      if (const auto signals = std::exchange(signals_to_open_, {}))
        ::pthread_sigmask(SIG_UNBLOCK, &*signals, nullptr);
      submitted.move_here(submitted_);
      has_work_.set(false);
      room = room_for_results();
    }
    driver_->adopt(submitted);
    driver_->turn(0ns);
    publish(room);
    await_readable(driver_->fd(), has_work_.fd(), driver_->until_due());
  }
}

void ThreadedClient::publish(uint64_t room) {
  Tickets& ended = driver_->keep_results(room);
  const uint64_t bytes = result_bytes_of(ended);
  const tessera_stats stats = driver_->stats();
  const Duration ahead = driver_->time_ahead();
  const std::scoped_lock lock(mutex_);
  ended_.move_here(ended);
  ended_bytes_ += bytes;
  has_more_to_copy_ = driver_->has_results();
  if (room_for_results() > 0 && has_more_to_copy_) has_work_.set(true);
  has_results_.set(!ended_.empty());
  holds_back_writes_ = driver_->holds_back_writes();
  open_status_ = open_error_.set(driver_->open_state());
  is_idle_ = submitted_.empty() && driver_->is_idle();
  if (is_idle_) became_idle_.notify_one();
  stats_ = stats;
  cluster_time_ahead_ = ahead;
}

tessera_status ThreadedClient::submit(const tessera_request& request) {
  Tickets accepted;
  const tessera_status status = intake_.accept(request, driver_->now(), accepted, error);
  if (status != TESSERA_OK) return status;
  const std::scoped_lock lock(mutex_);
  if (is_write(request.op) && holds_back_writes_.has(accepted.front().key())) {
    intake_.remove(accepted.front());
    return error.set(
        {TESSERA_BUSY, refusal_by(holds_back_writes_.shard_of(accepted.front().key()), kWritesWait).c_str()});
  }
  // The function's runtime may have started after the client, or the client on a thread that is not its own.
  if (intake_.has_updates() && !std::exchange(has_had_updates_, true))
    signals_to_open_ = net::runtime_signals();
  submitted_.move_here(accepted);
  is_idle_ = false;
  has_work_.set(true);
  return TESSERA_OK;
}

size_t ThreadedClient::poll(std::span<tessera_result> results, Limit wait) {
  const Time deadline = wait > 0ns ? driver_->now() + *wait : Time{};
  lent_.delete_all();
  for (std::optional<Time> copied_by;;) {
    Limit left = wait > 0ns ? std::max(deadline - driver_->now(), 0ns) : wait;
    if (!left && intake_.in_flight() == 0) left = 0ns;
    std::unique_lock lock(mutex_);
    // An empty poll would tell a game that has drained the copies to leave the rest for its next tick.
    if (left == 0ns && ended_.empty() && has_more_to_copy_) {
      if (!copied_by) copied_by = driver_->now() + kLongestCopy;
      left = std::max(*copied_by - driver_->now(), 0ns);
    }
    if (!ended_.empty() || left == 0ns) {
      const size_t count = ended_.lend(results, lent_);
      has_results_.set(!ended_.empty());
      if (room_for_results() == 0) has_work_.set(true);
      ended_bytes_ -= result_bytes_of(lent_);
      for (const Ticket& ticket : lent_) intake_.remove(ticket);
      return count;
    }
    lock.unlock();
    await_readable(has_results_.fd(), -1, spins_ ? 0ns : left);
  }
}

size_t ThreadedClient::flush(Limit wait) {
  std::unique_lock lock(mutex_);
  const auto is_idle = [this] { return is_idle_; };
  wait ? static_cast<void>(became_idle_.wait_for(lock, *wait, is_idle)) : became_idle_.wait(lock, is_idle);
  return is_idle_ ? 0 : intake_.in_flight() - ended_.size();
}

tessera_status ThreadedClient::open_status() {
  const std::scoped_lock lock(mutex_);
  return error.set({open_status_, open_error_.text()});
}

void ThreadedClient::pin_results() {
  pinned_.delete_all();
  pinned_.move_here(lent_);
}

void ThreadedClient::unpin_results() { pinned_.delete_all(); }

tessera_stats ThreadedClient::stats() const {
  const std::scoped_lock lock(mutex_);
  tessera_stats stats = stats_;
  stats.in_flight = intake_.in_flight();
  return stats;
}

int64_t ThreadedClient::time_ms() {
  const std::scoped_lock lock(mutex_);
  return (driver_->now().time_since_epoch() + cluster_time_ahead_) / 1ms;
}

}  // namespace tessera::library
