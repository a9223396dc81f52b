// A get reads the key's slot on the home, and then the record that the slot points at.
//
// A game's tick finds its caches cold, so a get's cost is mostly the memory that it touches. Buckets and
// records are therefore examined where they arrive, values are left there, and whatever few gets need is kept
// apart.
#pragma once

#include <boost/container/small_vector.hpp>

#include "client/engine/operation.h"
#include "client/read/expiry.h"

namespace tessera {

class Get final : public Operation {
 public:
  Get(Engine& engine, Cluster& cluster, KeyHash hash, const tessera_request& request, uint64_t tag,
      Duration timeout);

  // Another request that gets the same answer. Add it only before the get has started.
  void add_twin(uint64_t tag) { twins_.push_back(tag); }
  // Its timeout counts from this time, and not from its start.
  void set_submitted(Time time) { submitted_ = time; }
  void set_begin(Moment begin) override {
    job_.begin = begin;
    submitted_ = std::min(submitted_, begin.time);
  }
  Time expire(Time now) override;
  void end(Cause cause) override;

  KeyHash hash() const { return hash_; }
  Bytes key() const { return {key_.data(), key_.size()}; }
  Duration timeout() const { return timeout_; }
  Get* next_in_table = nullptr;

 private:
  // What only some gets need.
  struct Extras : Pooled {
    std::optional<tessera_version> known_version;  // Of a get with `if_changed`.
    std::vector<SlotAt> more_candidates;           // Further slots with the key's fingerprint.
    RecordRead read;                               // For a record that is not read in place.
    Fetched found;
    uint32_t times_overtaken = 0;  // Its slot had changed, and its record gone, before it could read that.
    uint64_t admitted_bytes = 0;
    BucketAnchors anchors;
    PooledVector<SlotAt>
        neighbours;  // The full slots of the buckets, until the anchors have vouched for them.
  };

  void look_up() override;
  void on_reply(uint32_t ticket, const Buffer& buffer, Bytes bytes) override;
  void prefetch_self() const override { pool::prefetch(this, sizeof *this); }
  void prefetch_more() const override;
  void find_candidates(SlotIndex first_index, Bytes words);
  void check_slots(SlotIndex first_index, Bytes words);
  void examine_candidate();
  void read_record();
  void check_record();
  void after_fetch(Fetch fetch);
  void judge(const Fetched& found);
  void judge_kept_record() { judge(extras_->found); }
  void after_expiry(Fetch fetch);
  void next_candidate();
  void read_overflow_bucket();
  void conclude_absent();
  void after_strays(Fetch fetch);
  void answer(const tessera_result& result, const Buffer& bytes = {});
  void report(const tessera_result& result, const Buffer& bytes);
  // Returns false if the get must wait until results have been taken. It then starts afresh.
  bool reserve_memory(uint64_t bytes);
  void release_memory();
  Extras& extras();

  KeyHash hash_;
  SlotAt candidate_;          // A slot with the key's fingerprint. It is empty if there is none.
  uint32_t version_sum_ = 0;  // Of the key's buckets. Any write of the key raises it.
  bool remembered_ = false;   // Only the slot in which the key was last seen is read, and not its buckets.
  bool lost_ = false;         // A slot that may have held the key has lost its record.
  bool unreadable_ = false;   // A candidate's record could not be read.
  bool thorough_ = false;     // Every slot is checked for damage and loss, even when there is a candidate.
  bool overflow_unread_ = false;
  bool doubts_absence_ = false;
  bool knows_horizon_ = false;
  std::optional<SlotIndex> damaged_;  // With such a slot, a key that seems absent may not be.
  HorizonRead horizon_;
  Time seen_at_;  // When the candidate was examined, if it expires.
  Buffer reply_buffer_;
  Bytes reply_;              // The record, or slots that have yet to be checked.
  SlotIndex reply_index_{};  // Of the first of those slots.
  uint64_t tag_ = 0;
  Time submitted_ = Time::max();
  Duration timeout_{0};
  PooledVector<uint64_t> twins_;
  std::unique_ptr<Extras> extras_;
  boost::container::small_vector<char, 32> key_;
};

}  // namespace tessera
