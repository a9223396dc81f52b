// How transactions use the single-key engine: they start gets and writes side by side, and wait for them all.
#pragma once

#include "client/job.h"
#include "client/routing/cluster.h"
#include "client/transaction/patience.h"

namespace tessera {

// The engine, as transactions see it.
class Host {
 public:
  // Starts a get, or a write behind the client's earlier writes of its key. It is never refused.
  virtual void start(std::unique_ptr<Submission> request) = 0;
  // Gives a user's request its result. Any cause but TESSERA_OK replaces the result that it has.
  virtual void answer(std::unique_ptr<Submission> request, Cause cause) = 0;
  virtual Cluster& cluster() = 0;

  Env& env() { return cluster().env(); }
  int64_t time_ms() { return cluster().peers().sender().cluster_ms(env().now()); }

  Patience patience;
  uint64_t read_bytes = 0;  // Of the large records that all batches hold.

 protected:
  ~Host() = default;
};

class Batch final : Submission::Observer {
 public:
  Batch(Host& host, Time deadline)
      : host_(host), began_(host.env().now()), deadline_(deadline), all_ended_(host.env()) {}
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;
  ~Batch() { host_.read_bytes -= read_bytes_; }

  // Returns the record as it is stored, in Submission::found.
  void get(Bytes key);
  // A write that needs no step.
  void write(Bytes key, Role role, const Attempt& attempt);
  void write(std::unique_ptr<Submission> request, Role role, const Attempt& attempt);
  void add(std::unique_ptr<Submission> request);
  // It must be awaited before the batch is destroyed, unless the engine is being destroyed too.
  Task<> join();

  Time began() const { return began_; }
  size_t size() const { return ended_.size(); }
  Submission& operator[](size_t index) const { return *ended_[index]; }
  bool all_applied() const;

 private:
  void on_end(std::unique_ptr<Submission> request) override;
  void keep_within_memory(Submission& get);

  Host& host_;
  Time began_;
  Time deadline_;
  PooledVector<std::unique_ptr<Submission>> ended_;
  size_t running_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t wanted_bytes_ = 0;  // With those that it had to drop.
  Signal all_ended_;
};

std::unique_ptr<Submission> make_submission(Host& host, tessera_op op, Bytes key, Bytes value = {});

inline Cause cause_of(const Submission& ended) {
  return {static_cast<tessera_status>(ended.result.status), ended.result.message};
}

// Whether a get has an answer, which may be that the key is absent.
inline bool was_read(const Submission& get) { return get.result.status <= TESSERA_ABSENT; }

}  // namespace tessera
