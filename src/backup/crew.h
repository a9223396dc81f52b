// Threads that share one phase of a backup or a restore, while the calling thread shows their progress.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <string>

namespace tessera::backup {

using Clock = std::chrono::steady_clock;

// How long the store may fail to answer. A failover takes less than 10 s.
constexpr std::chrono::seconds kPatience{30};
constexpr std::chrono::milliseconds kRequestTimeout{10'000};
constexpr std::chrono::milliseconds kRetryAfter{50};

int64_t unix_ms();
// Throws a Failure if a signal has asked the program to stop.
void check_interruption();

class Crew {
 public:
  enum class Unit : uint8_t { kBytes, kShards };

  // `total` is 0 if it is not known.
  Crew(std::string activity, uint64_t total, Unit unit = Unit::kBytes)
      : activity_(std::move(activity)), total_(total), unit_(unit) {}

  // Throws the first exception of any thread, or a Failure after a signal to stop.
  void run(unsigned threads, const std::function<void()>& work);

  // For the threads, which must return soon after stopping() turns true.
  bool stopping() const;
  void advance(uint64_t keys, uint64_t done);

  uint64_t keys() const { return keys_; }

 private:
  std::string progress(Clock::duration elapsed) const;

  std::string activity_;
  uint64_t total_;
  Unit unit_;
  std::atomic<uint64_t> keys_ = 0;
  std::atomic<uint64_t> done_ = 0;
  std::atomic<bool> failed_ = false;
};

}  // namespace tessera::backup
