// A client whose store runs on a thread of its own. The two threads only pass lists of tickets to each other,
// so no call waits for the other thread's work, not even for a slow update function. The exceptions are a
// flush and a poll, which waits briefly for answers that have arrived but did not fit the limit on memory.
#pragma once

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

#include "library/client.h"
#include "library/driver.h"
#include "library/intake.h"
#include "net/descriptor.h"

namespace tessera::library {

class ThreadedClient final : public tessera_client {
 public:
  // Throws if there is no thread or descriptor to be had.
  ThreadedClient(std::unique_ptr<Driver> driver, const ClientSettings& settings, bool spins);
  ~ThreadedClient() override;

  tessera_status submit(const tessera_request& request) override;
  size_t poll(std::span<tessera_result> results, Limit wait) override;
  size_t flush(Limit wait) override;
  tessera_status open_status() override;
  void pin_results() override;
  void unpin_results() override;
  bool may_call_back() const override { return intake_.has_updates(); }
  int fd() const override { return has_results_.fd(); }
  Limit poll_due() const override { return std::nullopt; }
  tessera_stats stats() const override;
  int64_t time_ms() override;

 private:
  // A descriptor that is readable while the flag is set. It is changed under the mutex.
  class Flag {
   public:
    Flag();
    void set(bool value);
    bool get() const { return value_; }
    int fd() const { return event_.get(); }

   private:
    net::Descriptor event_;
    bool value_ = false;
  };

  void serve();
  void publish(uint64_t room);
  uint64_t room_for_results() const { return most_ended_bytes_ - std::min(ended_bytes_, most_ended_bytes_); }

  const uint64_t most_ended_bytes_;

  // The I/O thread's.
  std::unique_ptr<Driver> driver_;

  // The caller's.
  Intake intake_;
  Tickets lent_;
  Tickets pinned_;
  bool spins_;
  bool has_had_updates_ = false;

  // Shared.
  mutable std::mutex mutex_;
  Tickets submitted_;
  Tickets ended_;
  std::optional<sigset_t> signals_to_open_;  // Before the I/O thread runs what has been submitted.
  Flag has_work_;
  Flag has_results_;
  std::condition_variable became_idle_;
  bool is_idle_ = true;
  bool stopping_ = false;
  tessera_status open_status_ = TESSERA_BUSY;
  LastError open_error_;
  uint64_t ended_bytes_ = 0;
  bool has_more_to_copy_ = false;
  BusyShards holds_back_writes_;
  tessera_stats stats_{};
  Duration cluster_time_ahead_{};  // Of the driver's clock, which any thread may read.

  std::thread thread_;
};

}  // namespace tessera::library
