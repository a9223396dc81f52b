// Lets the rows that fetch large records take turns, so that those stay within the client's limit on bytes.
#pragma once

#include "client/engine/party.h"

namespace tessera {

class MemoryLine {
 public:
  explicit MemoryLine(uint64_t limit) : limit_(limit) {}

  // Whether the row may fetch so many bytes now. If not, it waits until wake() resumes it.
  // `kept_bytes` count against the limit too.
  bool admit(Row& row, uint64_t bytes, uint64_t kept_bytes = 0);
  void set_limit(uint64_t limit) { limit_ = limit; }
  void release(uint64_t bytes) { fetched_bytes_ -= bytes; }
  bool has_waiters() const { return !waiting_.empty(); }
  void wake(uint64_t kept_bytes = 0);

 private:
  uint64_t limit_;
  uint64_t fetched_bytes_ = 0;
  List<Party> waiting_;
  bool is_mixed_ = false;  // That is not in the order in which the rows were added.
};

}  // namespace tessera
