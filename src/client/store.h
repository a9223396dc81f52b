// The client, as pure code: it queues requests, merges those on one key, and keeps their deadlines.
// include/tessera/tessera.h says what each call means.
#pragma once

#include <memory>
#include <span>

#include "client/pages/suspect_levels.h"
#include "client/settings.h"
#include "format/hash.h"
#include "format/record.h"
#include "tessera/tessera.h"

namespace tessera {

class AbandonedRecords;

struct Verdict {
  tessera_status status = TESSERA_OK;
  std::string message;
};

// Says which root has a key. See format/slice.h. Any thread may use a copy.
struct Sharding {
  HashSeed hash_seed;
  uint32_t shards = 1;

  size_t shard_of(tessera_bytes key) const;
};

class Store {
 public:
  Store(Env& env, ClientSettings settings);
  // For one of several stores that serve a client in turn. They share `abandoned`, which must outlast them.
  Store(Env& env, ClientSettings settings, AbandonedRecords& abandoned);
  ~Store();

  // Learns the cluster from its servers. Submit only after this has succeeded. It may be tried again.
  Task<Verdict> open();

  // The request starts in the Env's next run_timers(). Until then nothing is sent, dialled or drawn for it.
  tessera_status submit(const tessera_request& request) { return submit(request, request.tag); }
  // The same, with another tag for its result.
  // `waited` is for how long the library has already held the request.
  tessera_status submit(const tessera_request& request, uint64_t tag, Duration waited = {});
  // With ClientSettings::restores: a write that gives its key these request ids, as a record has them. Their
  // bytes must last until its result.
  tessera_status restore(const tessera_request& request, Bytes request_ids);
  // Deletes the pages of those levels that the collection no longer needs, and takes those out of the list.
  Task<> sweep_pages(std::string name, SuspectLevels& levels);
  const char* last_error() const;
  Sharding sharding() const;
  // By the view that it has of the key's shard, which may be old.
  bool archives(Bytes key);

  // Returns finished results, and frees those of the previous call.
  size_t take(std::span<tessera_result> results);
  // Frees those now, so that their memory can be used again while it is cached.
  void release_results();
  // Hands over the memory that they point at, which then lasts as long as the returned owner.
  std::shared_ptr<void> detach_results();
  bool has_results() const;
  // Requests that have no result yet.
  size_t unfinished() const;
  // Whether some shard is so overloaded that even gets are refused.
  bool is_throttled() const;
  // Whether a get keeps finding its record replaced and gone, or a write that is late or has long been losing
  // can go on, or a transaction competes for its keys. Each needs its next round trips to follow each other
  // closely.
  bool is_racing() const;
  // Says whether the owner will probably leave its loop alone for some milliseconds. Transactions then begin
  // no turn on a busy key, and others do not wait for them. Those that have begun go on racing. It returns
  // whether the store now dozes, which it does only if it has met rivals lately. Call run_timers() then.
  bool set_dozing(bool dozing);
  // False while the intents of transactions that have been answered are being finished or undone, or
  // a small level of a collection is being written.
  bool is_tidy() const;
  // The owner's thread has just waited so long for a processor.
  void note_overslept(Duration time);
  // Its caller has waited so long for a processor, before the requests that it is submitting.
  void note_starved(Duration time);
  size_t in_flight() const;

  // Closes the client's chunks, so that no keeper has to cut it. Call run_timers() afterwards.
  void leave();

  tessera_stats stats() const;
  // The cluster's Unix time, carried on from when most machines last agreed. It is empty if they never have.
  std::optional<int64_t> time_ms();
  // An estimate of the latest that this time may be, to which a caller can add a lifetime.
  int64_t latest_time_ms();
  // How far that is ahead of the Env's now().
  Duration time_ahead();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera
