// Writes many entries to a cluster from one thread, and repeats those that fail for a passing reason.
#pragma once

#include <atomic>
#include <deque>

#include "backup/crew.h"
#include "client/store.h"
#include "follower/blocks.h"
#include "net/loop.h"

namespace tessera::backup {

struct Tally {
  std::atomic<uint64_t> written = 0;
  std::atomic<uint64_t> expired = 0;
  std::atomic<uint64_t> kept = 0;  // The cluster had the key already.
};

class Loader {
 public:
  struct Load {
    Bytes key;
    Item item;
    Bytes request_ids;  // They replace those that the key has.
    bool overwrite = false;
    bool report = false;  // Whether `on_written` should be told of it.
  };
  using OnWritten = std::function<void(Bytes key)>;

  // Throws a Failure if the cluster does not answer.
  Loader(ClientSettings settings, Tally& tally, OnWritten on_written = {});
  ~Loader();

  // Returns when there is room for more. `owner` keeps the loads' bytes until they are written.
  void add(std::vector<Load> loads, std::shared_ptr<const void> owner);
  void finish();

 private:
  struct Batch {
    std::vector<Load> loads;
    std::shared_ptr<const void> owner;
    size_t unfinished;
  };

  void step();
  void submit();
  void take(const tessera_result& result);
  void retire(uint64_t tag);
  const Load& load_of(uint64_t tag) const;

  Tally& tally_;
  OnWritten on_written_;
  net::Loop loop_;
  Store store_;
  std::deque<Batch> batches_;
  uint64_t first_batch_ = 0;  // The number of the first in `batches_`.
  std::deque<uint64_t> unsent_;
  uint64_t written_ = 0;  // And not yet in the tally.
  Time progress_at_ = loop_.now();
  Time resume_at_;
};

}  // namespace tessera::backup
