// A get reads the key's slot on the home, and then the record that the slot points at. get.cpp has those
// steps, absence.cpp has what follows if no slot holds the key, and pending.cpp has its dealings with
// transactions and with writes that ended as unknown.
//
// A game's tick finds its caches cold, so a get's cost is mostly the memory and the code that it touches.
// Buckets and records are therefore examined where they arrive, values are left there, and whatever few gets
// need is kept apart.
#pragma once

#include "client/engine/row.h"
#include "client/read/expiry.h"

namespace tessera {

struct Sight;

class Get final : public Row {
  // Until the slots have come, `candidate_` has the index of the first. Here it fills the row's padding.
  SlotIndex second_bucket_{};

 public:
  // The key lies in the first 64 KiB of `keys`.
  Get(Party& party, KeyHash hash, const Buffer& keys, Bytes key, uint64_t tag)
      : Row(party),
        hash_(hash),
        keys_(keys),
        tag_(tag),
        key_at_(static_cast<uint16_t>(key.data() - keys.data())),
        key_size_(static_cast<uint16_t>(key.size())) {}

  // Call these only before the get has started. A twin is another request that gets the same answer.
  void add_twin(uint64_t tag) {
    if (!twins_) twins_ = std::make_unique<Twins>();
    twins_->tags.push_back(tag);
  }
  void set_known_version(tessera_version version) { extras().known_version = version; }
  void set_sight(Sight& sight) { extras().sight = &sight; }

  // take_over.cpp. For a get that has left its batch: at the start, when the home has failed it, with the
  // slots that it has read, with the one that it has chosen, or with the record if that was whole.
  void take_over() { start(); }
  void take_over_trouble() { retry(); }
  void take_over_slot(SlotIndex index, Slice slot);
  void take_over_buckets(std::array<Slice, kUsualBuckets> buckets);
  void take_over_candidate(SlotAt candidate);
  void take_over_record(SlotAt candidate, const std::optional<Record>& record, const Buffer& bytes);

  Time expire(Time now) override;
  void end(Cause cause) override;

  KeyHash hash() const { return hash_; }
  Bytes key() const { return {keys_.data() + key_at_, key_size_}; }
  uint64_t awaited_bytes() const override { return extras_->awaited_bytes; }
  Get* next_in_table = nullptr;

 private:
  // Which slots it has asked for.
  enum class Look : uint8_t {
    kRemembered,  // Only the one in which the key was last seen.
    kBuckets,
    kOverflow,
  };

  struct Twins : Pooled {
    boost::container::small_vector<uint64_t, 5, pool::Allocator<uint64_t>> tags;
  };

  // What one try has learned besides its candidate.
  struct Findings {
    PooledVector<SlotAt> more_candidates;  // Further slots with the key's fingerprint.
    PooledVector<SlotAt> neighbours;   // The full slots of the buckets, until anchors have vouched for them.
    uint32_t version_sum = 0;          // Of the key's buckets. Any write of the key raises it.
    std::optional<SlotIndex> damaged;  // With such a slot, a key that seems absent may not be.
    bool lost = false;                 // A slot that may have held the key has lost its record.
    bool unreadable = false;           // A candidate's record could not be read.
    bool knows_horizon = false;
    bool is_unchanged = false;  // The caller has the candidate's value, so only its expiry is judged.
  };

  // What only some gets need.
  struct Extras : Pooled {
    std::optional<tessera_version> known_version;  // Of a get with `if_changed`.
    Sight* sight = nullptr;                        // It gets the answer, in place of a user.
    bool thorough = false;  // Every slot is checked for damage and loss, even when there is a candidate.
    uint32_t expiries_missed = 0;  // The key was written again before its expiry was final.
    uint32_t times_overtaken = 0;  // Its slot had changed, and its record gone, before it could read that.
    bool is_set_aside = false;     // The budget no longer counts it.
    uint64_t admitted_bytes = 0;
    uint64_t awaited_bytes = 0;  // It has been refused these, and has yet to get them.
    Findings findings;
    HorizonRead horizon;
    Time seen_at;  // When the candidate was examined, if it expires.
    Fetched found;
    BucketAnchors anchors;
  };

  // get.cpp
  ShardId find_shard() const override { return cluster().shard_of(hash_); }
  void look_up() override;
  void retry() override;
  void forget_last_try();
  void read_record_too(Round& round, const Hint& hint);
  void after_slots();
  void find_candidates(SlotIndex first_index, const char* words, uint32_t places);
  void examine_candidate();
  bool candidate_has(tessera_version version);
  bool answers_without_reading();
  void read_record();
  void read_horizon(Round& round);
  void after_record();
  void check_record();
  void fetch_record();
  void set_aside();
  void after_fetch(Fetch fetch);
  void judge(const Record& record, const Buffer& bytes);
  void judge_kept_record() { judge(extras_->found.record, extras_->found.bytes); }
  bool awaits_proof_of_life(const Record& record, const Buffer& bytes);
  void after_expiry(Fetch fetch);
  // Its value, if it has one, lies in `bytes`.
  void answer(const tessera_result& result, const Buffer& bytes = {});
  // `fill` completes each result.
  void report(const Buffer& bytes, Bytes value, auto fill);
  void retire();
  // Returns false if the get must wait until results have been taken. It then starts afresh.
  bool reserve_memory(uint64_t bytes);
  void release_memory();
  Extras& extras();

  // pending.cpp
  bool is_for_transaction() const { return extras_ && extras_->sight != nullptr; }
  bool awaits_unknown_write();
  void after_unknown_write(Cause cause);
  bool hands_over(const Record& record, const Buffer& bytes);
  Sight sight_of(const Record& record, const Buffer& bytes) const;
  void end_sight(Cause cause, tessera_version stamp = {});
  Task<> read_past_guard(Sight seen);
  Task<> read_in_turn();
  void answer_with(const KeyContents& contents, tessera_version version, const Buffer& owner);

  // absence.cpp
  void check_bucket(SlotIndex first_index, const char* words);
  void next_candidate();
  static bool has_overflow_bucket(const std::array<SlotIndex, kKeyBuckets>& starts) {
    return starts[2] != starts[0] && starts[2] != starts[1] && !TESSERA_MUTANT(no_overflow_read);
  }
  void read_overflow_bucket();
  void conclude_absent();
  void after_strays(Fetch fetch);

  KeyHash hash_;
  Buffer keys_;
  uint64_t tag_;
  std::unique_ptr<Twins> twins_;
  std::unique_ptr<Extras> extras_;
  SlotAt candidate_;  // A slot with the key's fingerprint. It is empty if there is none.
  std::array<Slice, kUsualBuckets> slots_;
  [[no_unique_address]] RecordRead read_;
  uint16_t key_at_;
  uint16_t key_size_ : 14;
  Look look_ : 2 = Look::kBuckets;
};
static_assert(sizeof(Get) <= 192, "a get should take three cache lines");

}  // namespace tessera
