// A client's part in large collections: it fetches the pages that commands have missed, and deletes those
// that no head needs. This is all of it that the rest of the client calls. See "Pages" in docs/protocol.md.
#pragma once

#include <map>
#include <unordered_set>

#include "client/pages/checks.h"
#include "client/pages/merges.h"
#include "client/pages/suspect_levels.h"

namespace tessera {

class Pages {
 public:
  Pages(Engine& engine, Cluster& cluster, Syncs& syncs) : host_(engine, cluster, syncs) {}

  collection::PageCache& cache() const { return *host_.cache; }

  collection::Thresholds thresholds() const { return host_.thresholds; }

  // ---- Writes ----

  // After a run of commands on this stored head, which began with the cache's begin_run(). If this is not
  // TESSERA_OK, nothing of the run counts. With kLacksPages, supply() the key and run them again.
  Cause judge_run(Bytes name, Bytes head, bool memory_full);
  // The same for a write that would leave this stored head with pages. `loss` is the spec's count.
  Cause judge_change(Bytes name, Bytes head, uint64_t loss);
  size_t count_wanted(Bytes name) const;
  Task<Cause> supply(Bytes name, Time deadline);
  // The same pair for the copies that a transaction's function has asked for.
  Cause judge_copies(collection::LevelCopies& copies);
  Task<Cause> make_copies(collection::LevelCopies& copies, Time deadline);
  // Their transaction has surely ended. Those that no head has come to name are deleted.
  void release(const collection::LevelCopies& copies);
  // A plan would replace one head with another. Either is empty if the key holds no collection.
  void note_change(Bytes name, Bytes before, Bytes after, bool memory_full);

  // ---- Reads ----

  // Calls `run` until it misses no page. It yields kLacksPages if the head that it reads is too old for that.
  Task<Cause> run_on_snapshot(auto run, Time deadline) {
    for (;;) {
      cache().begin_run();
      run();
      if (!cache().has_missed()) co_return Cause{};
      collection::Want want = std::move(cache().wants().front());
      const Cause cause = co_await fetch_all(std::move(want.name), std::move(want.pages), deadline);
      if (cause.status != TESSERA_OK) co_return cause;
    }
  }

  // ---- The rest ----

  // Deletes the pages of those levels that the head neither names nor claims, and takes those out of the
  // list.
  Task<> sweep(std::string name, SuspectLevels& levels);
  bool is_tidy() const { return !merges_.has_brief_work(); }

 private:
  struct Wanted {
    std::unordered_set<collection::PageId, collection::PageId::Hash> pages;
    bool room = false;
    std::optional<uint64_t> check;  // For that loss.
  };

  Wanted& wanted_for(Bytes name);
  Task<Cause> fetch_all(std::string name, std::vector<collection::PageId> pages, Time deadline);
  Task<> sweep_soon(std::string name, SuspectLevels levels);
  Task<Cause> copy_level(collection::LevelCopy& copy, Time deadline);
  Task<bool> erase(std::string key, std::optional<int64_t> dropped, int64_t read_ms);

  PageHost host_;
  Merges merges_{host_};
  Checks checks_{host_};
  std::map<std::string, Wanted, std::less<>> wanted_;
  std::set<std::pair<uint64_t, uint64_t>> sweeping_;  // The ids of levels.
  Scope tasks_;
};

}  // namespace tessera
