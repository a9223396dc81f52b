#include "backup/crew.h"

#include <fmt/format.h>
#include <unistd.h>

#include <future>
#include <iostream>

#include "backup/failure.h"
#include "net/stop_signals.h"

namespace tessera::backup {

int64_t unix_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

void check_interruption() {
  if (net::stop_requested()) throw Failure(TESSERA_UNAVAILABLE, "interrupted");
}

void Crew::run(unsigned threads, const std::function<void()>& work) {
  std::exception_ptr first_failure;
  std::vector<std::future<void>> running(threads);
  for (std::future<void>& thread : running) {
    thread = std::async(std::launch::async, [&] {
      try {
        work();
      } catch (...) {
        if (!failed_.exchange(true)) first_failure = std::current_exception();
      }
    });
  }

  const bool terminal = ::isatty(STDERR_FILENO) == 1;
  const Clock::time_point started = Clock::now();
  Clock::time_point next_report = started + std::chrono::seconds(1);
  for (const std::future<void>& thread : running) {
    while (thread.wait_until(next_report) == std::future_status::timeout) {
      std::cerr << progress(Clock::now() - started) << (terminal ? "\x1b[K\r" : "\n");
      next_report = Clock::now() + std::chrono::seconds(terminal ? 1 : 5);
    }
  }
  if (terminal) std::cerr << "\x1b[K";
  if (first_failure) std::rethrow_exception(first_failure);
  check_interruption();
}

bool Crew::stopping() const { return failed_ || net::stop_requested(); }

void Crew::advance(uint64_t keys, uint64_t done) {
  keys_ += keys;
  done_ += done;
}

std::string Crew::progress(Clock::duration elapsed) const {
  const auto done = static_cast<double>(done_);
  const auto total = static_cast<double>(total_);
  if (unit_ == Unit::kShards) return fmt::format("{}: {} of {}", activity_, done, total);
  const double rate = done / std::chrono::duration<double>(elapsed).count();
  std::string line =
      fmt::format("{}: {} keys, {:.0f} MB, {:.0f} MB/s", activity_, keys(), done / 1e6, rate / 1e6);
  if (total > 0 && done > 0)
    line += fmt::format(", {:.0f}%, {:.0f} s left", 100 * done / total, (total - done) / rate);
  return line;
}

}  // namespace tessera::backup
