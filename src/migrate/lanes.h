// Shares the work on keys among threads, so that the two stores and this process all work at once. A key
// always goes to the same thread, which keeps the work on it in order.
#pragma once

#include <deque>
#include <functional>
#include <future>

#include "migrate/side.h"

namespace tessera::migrate {

// One thread's connections.
struct Stores {
  std::unique_ptr<Side> source;
  std::unique_ptr<Side> target;
};

class Lanes {
 public:
  using Connect = std::function<Stores()>;
  // Several threads call it at once. It returns the number of bytes of values that it read.
  using Work = std::function<size_t(Stores&, std::span<const std::string> keys)>;

  explicit Lanes(const Connect& connect);

  // Starts the work on these keys, after waiting for the work that the last call started. Both calls throw
  // what that work threw.
  void start(Keys keys, const Work& work);
  void finish();
  // Does the work on every key of a scan, and finishes. It calls `after_page` with each page's size.
  void run(Scan& scan, const Work& work, const std::function<void(size_t)>& after_page = {});

 private:
  struct Lane {
    void work_through(std::span<const std::string> keys, const Work& work);

    Stores stores;
    size_t portion = 16;     // So many keys have values of a few megabytes, judging by the last portion.
    std::future<void> busy;  // It is last, because its destructor waits for the thread.
  };

  std::deque<Lane> lanes_;
};

}  // namespace tessera::migrate
