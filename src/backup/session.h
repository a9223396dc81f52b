// One thread's client of the cluster. Whatever fails throws a Failure.
#pragma once

#include <map>
#include <span>

#include "backup/crew.h"
#include "client/store.h"
#include "net/loop.h"

namespace tessera::backup {

// Repeats a step while the cluster is unavailable, until the patience has run out.
void insist(const std::function<Verdict()>& step);

// Writing the same entry twice does no harm, so an unknown outcome is repeated too.
bool may_pass(uint32_t status);

struct Pace {
  size_t in_flight = SIZE_MAX;
  Clock::duration patience_when_full = kPatience;
};

class Session {
 public:
  explicit Session(ClientSettings settings);
  ~Session();

  Store& store() { return store_; }
  uint64_t random() { return loop_.random(); }
  // Takes the results that are ready, after waiting briefly if there are none. They last until the next call.
  std::span<const tessera_result> poll();
  // Gives the page of the scan at this cursor, and waits through a failover for it. It lasts like a result.
  const tessera_result& read_page(uint64_t cursor, bool with_values, Bytes prefix = {});
  // Scans one shard after another with their values, in turn with other threads, until it meets the end. The
  // value of a page has each entry's type.
  void scan_shards(std::atomic<uint32_t>& next_shard, const Crew& crew,
                   const std::function<void(const tessera_result&)>& take);
  // Makes so many requests, each with its number as its tag. One whose result is not taken is made again,
  // while its failure may pass and others get on. If `submit` returns TESSERA_ABSENT, that is the result.
  void ask_all(size_t count, const std::function<tessera_status(size_t)>& submit,
               const std::function<bool(const tessera_result&)>& take, Pace pace = {});
  tessera_status submit_get(Bytes key, uint64_t tag);
  // Gets the keys, which may be hidden, and waits through a failover for them. `take` is given each one's
  // position and its result, which is a head, a value or TESSERA_ABSENT.
  void get_all(std::span<const std::string> keys,
               const std::function<void(size_t, const tessera_result&)>& take);
  // Deletes the pages of those levels that their collections do not need. Whatever it leaves, the keepers
  // find.
  void sweep_pages(std::map<std::string, SuspectLevels>& suspects);

 private:
  net::Loop loop_;
  Store store_;
  std::array<tessera_result, 512> results_{};
};

}  // namespace tessera::backup
