// The results of requests that have ended, until the caller has taken them and is done with them.
#pragma once

#include "store/job.h"

namespace tessera {

class Results {
 public:
  explicit Results(tessera_stats& stats) : stats_(stats) {}

  void count_request(uint64_t bytes) {
    ++in_flight_;
    in_flight_bytes_ += bytes;
  }
  // Requests count until their results are taken.
  size_t in_flight() const { return in_flight_; }
  uint64_t in_flight_bytes() const { return in_flight_bytes_; }

  // Of a get that has no Submission.
  void add(const tessera_result& result, uint64_t tag, Time submitted, const Buffer& answer,
           uint32_t key_size) {
    entries_.emplace_back(result, submitted, answer, nullptr, key_size).result.tag = tag;
  }
  // Deletes the request. Any cause but TESSERA_OK replaces the result that it has.
  void finish(Submission& request, Cause cause, bool in_doubt);

  bool empty() const { return taken_ == entries_.size(); }
  size_t take(std::span<tessera_result> results, Time now);
  void release_taken();

 private:
  struct Entry {
    tessera_result result;
    Time submitted;
    Buffer answer;  // What result.value points into.
    std::unique_ptr<ScanPage> page;
    uint32_t request_bytes = 0;
    bool writes = false;
  };

  tessera_stats& stats_;
  PooledVector<Entry> entries_;
  size_t taken_ = 0;
  size_t released_ = 0;
  size_t in_flight_ = 0;
  uint64_t in_flight_bytes_ = 0;
};

}  // namespace tessera
