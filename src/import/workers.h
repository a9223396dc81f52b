// Shares the work on keys among threads, so that the two stores and this process all work at once. A key
// always goes to the same thread, which keeps the work on it in order.
#pragma once

#include <deque>
#include <functional>
#include <future>

#include "import/target.h"
#include "import/valkey.h"

namespace tessera::importer {

// One thread's connections.
struct Stores {
  Valkey source;
  Target target;
};

class Workers {
 public:
  // Several threads call it at once. It returns the number of bytes of values that it read.
  using Work = std::function<size_t(Stores&, std::span<const std::string> keys)>;

  explicit Workers(const ValkeyAccess& valkey);

  // Starts the work on these keys, after waiting for the work that the last call started. Both calls throw
  // what that work threw.
  void start(Keys keys, const Work& work);
  void finish();
  // Does the work on every key of a scan, and finishes. It calls `after_page` with each page's size.
  void run(const Walk& walk, const Work& work, const std::function<void(size_t)>& after_page = {});

 private:
  struct Worker {
    explicit Worker(const ValkeyAccess& valkey) : stores{Valkey(valkey)} {}
    void work_through(std::span<const std::string> keys, const Work& work);

    Stores stores;
    size_t portion = 16;     // So many keys have values of a few megabytes, judging by the last portion.
    std::future<void> busy;  // It is last, because its destructor waits for the thread.
  };

  std::deque<Worker> workers_;
};

}  // namespace tessera::importer
