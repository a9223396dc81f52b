// The gets of one shard that were submitted in one turn. They take each step together, and a batch hands any
// get that meets something unusual to a job of its own. So get.cpp has every rule, and this only the plain
// case.
//
// A game's tick finds its caches cold, so what a get costs is mostly the memory that it touches. Here that is
// one line of an array. Buckets and records are looked at where they arrive, and values are left there.
#pragma once

#include "store/get.h"
#include "store/results.h"

namespace tessera {

class GetBatch final : public ListHook, public Pooled, ReplySink {
 public:
  class Owner {
   public:
    // Takes over the requests, which are gets of one key.
    virtual void go_alone(List<Submission>& requests, Moment begin, Lead lead) = 0;

   protected:
    ~Owner() = default;
  };

  GetBatch(Cluster& cluster, Results& results, Owner& owner, uint32_t shard, size_t likely_gets);

  void add(const tessera_request& given, KeyHash hash, uint32_t timeout_ms);
  size_t size() const { return gets_.size(); }
  uint32_t shard() const { return shard_number_; }

  // Timeouts count from here. Returns the first deadline.
  Time start(Moment begin);
  Task<> run();
  // Ends the gets whose time is up, and returns the next deadline.
  Time expire(Time now);

 private:
  enum class Stage : uint8_t {
    kSlot,     // Its remembered slot is being read,
    kBuckets,  // or its buckets are, and none has shown its fingerprint so far,
    kDamaged,  // and one of them was damaged.
    kFound,    // `seen` has its fingerprint.
    kOver,     // It has ended, or goes wherever an earlier get of its key does.
  };
  struct alignas(64) Get {
    KeyHash hash;
    Slot slot;
    uint64_t tag;
    uint32_t index;  // In kBuckets, the sum of the versions seen, which any write to the key would raise.
    uint32_t timeout_ms;
    uint32_t key_at;
    uint32_t twin;  // The next get of the same key, or 0.
    uint16_t key_size;
    Stage stage;
    bool if_changed;  // Then the caller's version follows the key.

    Sighting seen() const { return {index, slot}; }
  };

  Bytes key_of(const Get& get) const { return {keys_.data() + get.key_at, get.key_size}; }
  tessera_version known_version(const Get& get) const {
    return get.if_changed ? load<tessera_version>(keys_.data() + get.key_at + get.key_size)
                          : tessera_version{};
  }
  bool asks_the_same(const Get& one, const Get& other) const;
  void pair_twins();
  Task<bool> read_slots();
  void ask_for_slots(Round& round, Link& home);
  void on_reply(uint32_t ticket, const Buffer& buffer, Bytes bytes) override;
  void see_slots(Get& get, uint32_t first_index, Bytes words);
  Task<> read_records();
  Task<> read_copy(Get& get);
  void conclude(Get& get, const Fetched& found);
  void end(Get& get, const tessera_result& result, const Buffer& answer = {});
  void hand_over(Get& get, bool with_lead);

  Cluster& cluster_;
  Results& results_;
  Owner& owner_;
  uint32_t shard_number_;
  Shard* shard_ = nullptr;
  std::shared_ptr<Route> route_;
  Moment begin_;
  bool reading_records_ = false;
  PooledVector<Get> gets_;
  ByteRun keys_;
};

}  // namespace tessera
