// The runs of plain puts that wait to be committed, from all connections of all threads.
//
// Transactions that share a key abort each other, and each pays for its own anchor. But puts that take effect
// at one instant may be merged, whoever sent them. So a thread takes several waiting runs at once, and
// commits them as one transaction, as a database commits a group. A run waits while another group has one of
// its keys. Runs on the same few keys thus gather in one group, which writes each key once.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <span>

#include "gateway/resp/args.h"
#include "net/loop.h"
#include "tessera/tessera.h"

namespace tessera::gateway {

// It has a copy of its bytes, because another thread reads them.
struct PutRun {
  struct Put {
    uint32_t entry;  // Stands for the key in the queue's table.
    int64_t expires_at_ms;
  };

  PutRun(std::span<const tessera_request> steps, Time now);

  OwnedArgs words;  // Each put's key and value.
  std::vector<Put> puts;
  const Time since;
  unsigned passed_over = 0;

  tessera_status status = TESSERA_OK;
  std::string message;

  // Where the connection waits. Its thread clears both if it stops waiting.
  std::mutex mutex;
  net::Loop* loop = nullptr;
  Signal* ended = nullptr;
};

using PutGroup = std::vector<std::shared_ptr<PutRun>>;

// Any thread may use it. Safety does not depend on its table of keys.
class PutQueue {
 public:
  void add(std::shared_ptr<PutRun> run);
  // Takes runs that share no key with another group. If it leaves any, a group is still out.
  PutGroup take();
  // The caller must take() afterwards, because runs may have waited for these keys.
  void release(const PutGroup& group);

 private:
  enum class Key : uint8_t { kFree, kChosen, kHeld };

  size_t count(const PutRun& run, Key state) const;
  void mark(const PutRun& run, Key state);

  std::mutex mutex_;
  std::deque<std::shared_ptr<PutRun>> waiting_;
  std::vector<Key> keys_;  // By hash.
};

}  // namespace tessera::gateway
