#include "backup/crew.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <future>
#include <iostream>

#include "backup/failure.h"
#include "net/stop_signals.h"

namespace tessera::backup {
namespace {

bool on_terminal() { return ::isatty(STDERR_FILENO) == 1; }

}  // namespace

void check_interruption() {
  if (net::stop_requested()) throw Failure(TESSERA_UNAVAILABLE, "interrupted");
}

std::string time_text(int64_t unix_ms) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(unix_ms / 1000), unix_ms % 1000);
}

Progress::~Progress() {
  if (!activity_.empty() && on_terminal()) std::cerr << "\x1b[K";
}

void Progress::show(uint64_t keys, uint64_t bytes) {
  const Clock::time_point now = Clock::now();
  if (now < next_line_ || activity_.empty()) return;
  next_line_ = now + std::chrono::seconds(on_terminal() ? 1 : 5);
  const auto done = static_cast<double>(bytes);
  const auto total = static_cast<double>(total_bytes_);
  const double rate = done / std::chrono::duration<double>(now - started_).count();
  std::string line =
      fmt::format("{}: {} keys, {:.0f} MB, {:.0f} MB/s", activity_, keys, done / 1e6, rate / 1e6);
  if (total > 0 && done > 0)
    line += fmt::format(", {:.0f}%, {:.0f} s left", 100 * done / total, (total - done) / rate);
  std::cerr << line << (on_terminal() ? "\x1b[K\r" : "\n");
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
  for (const std::future<void>& thread : running) {
    while (thread.wait_for(kRetryAfter) == std::future_status::timeout) progress_.show(keys_, bytes_);
  }
  if (first_failure) std::rethrow_exception(first_failure);
  check_interruption();
}

bool Crew::stopping() const { return failed_ || net::stop_requested(); }

void Crew::advance(uint64_t keys, uint64_t bytes) {
  keys_ += keys;
  bytes_ += bytes;
}

}  // namespace tessera::backup
