// One thread's part in committing runs of plain puts. See put_queue.h.
#pragma once

#include "gateway/execute/channel.h"

namespace tessera::gateway {

class PutWriter {
 public:
  PutWriter(net::Loop& loop, Backend& backend, Shared& shared);

  // Commits the puts at one instant, with one try. The result's message lasts until the caller next waits.
  Task<tessera_result> commit(std::span<const tessera_request> steps);
  bool idle() const { return writing_.empty(); }

 private:
  Task<> write_groups();
  Task<tessera_result> write(const PutGroup& group);
  void report(const std::shared_ptr<PutRun>& run, const tessera_result& result);

  net::Loop& loop_;
  PutQueue& queue_;
  Shared uncounted_;  // Each connection counts its own failures.
  Channel channel_;
  std::shared_ptr<PutRun> reported_;  // It has the message of the latest result.
  Timer start_;
  Scope writing_;
};

}  // namespace tessera::gateway
