// One thread's client of the cluster. Whatever fails throws a Failure.
#pragma once

#include <span>

#include "backup/crew.h"
#include "client/store.h"
#include "net/loop.h"

namespace tessera::backup {

// Repeats a step while the cluster is unavailable, until the patience has run out.
void insist(const std::function<Verdict()>& step);

class Session {
 public:
  explicit Session(ClientSettings settings);
  ~Session();

  Store& store() { return store_; }
  // Takes the results that are ready, after waiting briefly if there are none. They last until the next call.
  std::span<const tessera_result> poll();
  // Gives the page of the scan at this cursor, and waits through a failover for it. It lasts like a result.
  const tessera_result& read_page(uint64_t cursor, bool with_values, Bytes prefix = {});
  // Scans one shard after another with their values, in turn with other threads, until it meets the end. The
  // value of a page has each entry's type.
  void scan_shards(std::atomic<uint32_t>& next_shard, const Crew& crew,
                   const std::function<void(const tessera_result&)>& take);
  // Gets the keys, which may be hidden, and waits through a failover for them. `take` is given each one's
  // position and its result, which is a head, a value or TESSERA_ABSENT.
  void get_all(std::span<const std::string> keys,
               const std::function<void(size_t, const tessera_result&)>& take);

 private:
  net::Loop loop_;
  Store store_;
  std::array<tessera_result, 512> results_{};
};

}  // namespace tessera::backup
