// The client, as pure code: it queues requests, merges those on one key, and keeps their deadlines.
// include/tessera/tessera.h says what each call means.
#pragma once

#include <memory>
#include <span>

#include "store/settings.h"
#include "tessera/tessera.h"

namespace tessera {

struct Verdict {
  tessera_status status = TESSERA_OK;
  std::string message;
};

class Store {
 public:
  Store(Env& env, ClientSettings settings);
  ~Store();

  // Learns the cluster from its servers. Submit only after this has succeeded. It may be tried again.
  Task<Verdict> open();

  // The request starts in the Env's next run_timers().
  tessera_status submit(const tessera_request& request);
  const char* last_error() const;

  // Returns finished results, and frees those of the previous call.
  size_t take(std::span<tessera_result> results);
  // Frees those now, so that their memory can be used again while it is cached.
  void release_results();
  bool has_results() const;
  size_t in_flight() const;

  // Closes the client's chunks, so that no keeper has to cut it. Call run_timers() afterwards.
  void leave();

  tessera_stats stats() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera
