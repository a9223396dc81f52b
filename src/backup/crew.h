// Threads that share one phase of a long command, and the lines that show its progress.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <string>

namespace tessera::backup {

using Clock = std::chrono::steady_clock;

// How long the store may fail to answer. A failover takes less than 10 s.
constexpr std::chrono::seconds kPatience{30};
constexpr std::chrono::milliseconds kRetryAfter{50};

// Throws a Failure if a signal has asked the program to stop.
void check_interruption();
// Such as "2027-01-05T16:31:38.250Z".
std::string time_text(int64_t unix_ms);

class Progress {
 public:
  // `total_bytes` is 0 if it is not known. With no activity it shows nothing.
  Progress(std::string activity, uint64_t total_bytes)
      : activity_(std::move(activity)), total_bytes_(total_bytes) {}
  ~Progress();

  // Writes a line to standard error, if one is due.
  void show(uint64_t keys, uint64_t bytes);

 private:
  std::string activity_;
  uint64_t total_bytes_;
  Clock::time_point started_ = Clock::now();
  Clock::time_point next_line_ = started_ + std::chrono::seconds(1);
};

class Crew {
 public:
  Crew(std::string activity, uint64_t total_bytes) : progress_(std::move(activity), total_bytes) {}

  // Throws the first exception of any thread, or a Failure after a signal to stop.
  void run(unsigned threads, const std::function<void()>& work);

  // For the threads, which must return soon after stopping() turns true.
  bool stopping() const;
  void advance(uint64_t keys, uint64_t bytes);

  uint64_t keys() const { return keys_; }

 private:
  Progress progress_;
  std::atomic<uint64_t> keys_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<bool> failed_ = false;
};

}  // namespace tessera::backup
