// What a tessera_client is. tessera.h gives the meaning of each call. Only pin_results throws.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "client/job.h"
#include "format/own_pages.h"

namespace tessera::library {

// The text of a failure. Setting it needs no memory.
class LastError {
 public:
  const char* text() const { return text_.data(); }
  tessera_status set(Cause cause) {
    text_[Bytes(cause.message).copy(text_.data(), text_.size() - 1)] = 0;
    return cause.status;
  }

 private:
  std::array<char, 512> text_{};
};

}  // namespace tessera::library

struct tessera_client {
  // No limit means for as long as anything is in flight.
  using Limit = std::optional<tessera::Duration>;

  tessera_client() = default;
  tessera_client(const tessera_client&) = delete;
  tessera_client& operator=(const tessera_client&) = delete;
  virtual ~tessera_client() = default;

  virtual tessera_status submit(const tessera_request& request) = 0;
  virtual size_t poll(std::span<tessera_result> results, Limit wait) = 0;
  virtual size_t flush(Limit wait) = 0;
  virtual tessera_status open_status() = 0;
  virtual void pin_results() = 0;
  virtual void unpin_results() = 0;
  // Whether an update is in flight.
  virtual bool may_call_back() const = 0;
  virtual int fd() const = 0;
  virtual Limit poll_due() const = 0;
  virtual tessera_stats stats() const = 0;
  virtual int64_t time_ms() = 0;
  virtual tessera::collection::PageCache* page_cache() const { return nullptr; }
  virtual bool archives(tessera::Bytes /*key*/) { return false; }

  tessera::library::LastError error;
  uint64_t forks_at_open = 0;
  // A thread was unwound from a call. The next blocking call would take the results of that one for its own.
  bool cancelled = false;
};
