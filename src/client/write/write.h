// A write carries the requests on one key through to an outcome, across lost races, broken connections and
// failovers. It is always in one State, which says what it waits for, and step() names what follows each.
// The steps are in these files:
//
//   write.cpp      how it begins and ends, and which step follows each state
//   find_slot.cpp  which slot holds the key, or should
//   take_over.cpp  how it goes on with a put that has left its batch
//   turn.cpp       when to claim that slot, and when to wait for other writers
//   claims.cpp     what to read beside the claim, of a full slot or an empty one
//   record.cpp     what to log, and what to make of the publish
//   in_doubt.cpp   whether a logged record was applied, or a put counts as overwritten
//   outbid.cpp     how to keep an earlier record from ever being applied
#pragma once

#include "client/engine/memory_line.h"
#include "client/engine/row.h"
#include "client/policy/contention.h"
#include "client/write/buckets.h"
#include "client/write/key_writes.h"

namespace tessera {

class Write final : public Row, public KeyWrites {
 public:
  // `first` only names the key. Requests are added to queued().
  Write(Party& party, const Submission& first);

  // take_over.cpp. For a put that has left its batch: at the start, when the home has failed it, with what
  // its first round has shown, after waiting for a rival, or with a record that was not published.
  Write(Party& party, KeyWrites& put);
  void take_over() { set_out(); }
  void take_over_trouble() { retry(); }
  void take_over_slot() { see(seen_); }
  void take_over_buckets(std::array<Slice, kKeyBuckets> buckets);
  void take_over_claim();
  void take_over_insert(std::array<Slice, kKeyBuckets> buckets, const BucketBytes& anchors);
  void take_over_wait(SlotAt first_sight);
  void take_over_record(const Publication& publication, bool has_read_slot);

  Time expire(Time now) override;
  void end(Cause cause) override;
  uint64_t awaited_bytes() const override { return seen_.slot.length(); }

  // Names the write that will usually step after this one, and its first request.
  void precede(const Write& next, const Submission& request) {
    ahead_ = {&next, &request, request.data.data(), next.hash_};
  }

 private:
  // What it waits for. A usual put passes through kSlot or kBuckets, one of the claims, and kCommit.
  enum class State : uint8_t {
    kFreshStart,  // A pause, or its turn to insert.
    kSlot,
    kBuckets,
    kCandidate,  // The record of a slot that has the key's fingerprint.
    kAnchors,
    kStrays,  // The records of slots for which no anchor vouches.

    kPause,  // While another writer has the slot.
    kLook,

    kRoomToUpdate,
    kClaim,     // Of a slot that is known to hold the key.
    kKey,       // The start of the slot's record, beside the claim if there is one.
    kRecord,    // All of it, likewise.
    kCurrent,   // The same, by other means.
    kWinner,    // The record of a slot whose claim was lost.
    kStandbys,  // To vouch for a plan that changes nothing, or to have their horizon raised for it.
    kRoomToInsert,
    kInsertClaim,
    kRival,  // The record of another slot that has the key's fingerprint.

    kRoomToLog,  // Or for the horizon to be raised.
    kCommit,

    kKeyOfOverwriter,
    kOverwriter,
    kStandbysOfOverwritten,
    kMovedSlot,  // The key's buckets, after a rehash.
    kNewest,     // The record that has come since this write logged.
    kOwnFrame,   // Whether that is still in the log.

    kAbandonedSlot,
    kRecordToOutbid,
    kRoomToOutbid,
    kOutbidClaim,
    kOutbidCommit,
  };
  // What has been shown of the key, for which `plan_` writes something.
  enum class Basis : uint8_t {
    kNone,
    kAbsence,  // `seen_` is the slot that was chosen for the key.
    kRecord,
  };
  enum class Identity : uint8_t { kMine, kOther, kChanged, kTrouble, kLost };

  // This write's own first reading of a slot.
  struct FirstSight {
    SlotAt seen;
    std::shared_ptr<Route> route;  // Null if there has been none.
  };

  // For a write whose hint has not led it to its key.
  struct Search : Pooled {
    Search() {}  // NOLINT(modernize-use-equals-default): that would clear the room for the slots.

    uint32_t next = 0;             // In `buckets`.
    bool met_lost_record = false;  // In a slot with the key's fingerprint.
    std::optional<Cause> lost_candidate;
    std::vector<SlotAt> other_keys;
    BucketAnchors anchors;
    Buckets buckets;
  };

  // What only a write that meets other writers, or trouble, needs.
  struct Extras : Pooled {
    Extras(Shard& shard, KeyHash hash, Time begin) : contention(shard, hash, begin) {}

    Contention contention;
    Fetched current;  // What a detour has fetched.
    Time hidden_since = Time::max();
  };

  // The memory of the next write, which may have ended. It is only prefetched.
  struct Ahead {
    const void* row = nullptr;
    const void* request = nullptr;
    const char* frame = nullptr;
    KeyHash hash;
  };

  // write.cpp
  void start() override;
  void set_out();
  // `fetch` is what a detour has yielded.
  void step(Fetch fetch);
  void go_on() { step(Fetch::kFound); }
  void await_home(State state);
  void await_unfenced(State state);
  [[gnu::cold]] void await(State state, Task<Fetch> task);
  // It retries if the detour yields false.
  [[gnu::cold]] void await(State state, Task<bool> task);
  [[gnu::cold]] void await_record(State state, SlotAt seen);
  [[gnu::cold]] void sleep(State state, Duration pause);
  // These three return false if there is no need to wait.
  bool awaits_standbys(State state, Trust trust);
  bool awaits_room(State state, uint64_t bytes);
  bool awaits_horizon(State state);
  void prefetch_next() const;
  Extras& extras();
  Contention& contention() { return extras().contention; }
  [[gnu::cold]] void retry() override;
  void applied(tessera_version version);
  [[gnu::cold]] void damaged(std::optional<SlotIndex> slot);

  // find_slot.cpp
  ShardId find_shard() const override { return cluster().shard_of(hash_); }
  void look_up() override;
  void use_hint(Hint& hint);
  void read_slot(State state, SlotIndex index);
  SlotAt shown() const { return {seen_.index, route().loaded(shown_)}; }
  Search& search();
  void read_buckets(State state);
  void after_buckets();
  Search& keep_buckets();
  void search_buckets();
  [[gnu::cold]] void after_candidate(Identity identity);
  void place_absent_key();
  void read_anchors();
  void check_neighbours();
  void after_strays(Fetch fetch);
  std::optional<Identity> identify_from_read(bool needs_whole_record, Fetched& current);
  bool note_key_if_read();
  Identity identify(SlotAt seen, Fetch fetch);
  Identity identify(SlotAt seen, const Record& record);
  bool knows_key_in(SlotAt seen) const { return KeyWrites::knows_key_in(party(), seen); }
  // The same, and its record has nothing that a write would have to carry along.
  bool knows_plain(SlotAt seen) { return !seen.slot.annotated() && knows_key_in(seen); }
  bool is_other_key(SlotAt seen) const;

  // turn.cpp
  void see(SlotAt seen);
  void decide();
  void take_turn();
  bool waits_for_its_turn();
  bool must_stand_back() {
    return shard().priorities().any_is_taken() && contention().must_stand_back(route());
  }
  void set_racing(bool racing);
  void race_if_late();
  // Whether this is a plain put, and so was the slot's last write.
  bool is_among_plain_puts() const { return seen_.slot.blind() && all_blind(requests_); }
  void wait_for_others();
  void look_again(Duration patience = {});
  void after_look();
  void admit_queued();
  [[gnu::cold]] void back_off();

  // claims.cpp
  void update();
  void read_current(bool claims);
  bool reserve_memory(uint64_t bytes);
  void release_memory();
  void after_update_claim();
  void after_current(Identity identity, const Fetched& current);
  void finish_unchanged();
  void insert();
  void after_insert_claim();
  void check_rivals();
  [[gnu::cold]] void after_rival(Identity identity);
  [[gnu::cold]] void bury_stale_claim();
  void lose_claim();
  void release_number();

  // record.cpp
  void plan(const Fetched* current, SlotAt seen) { KeyWrites::plan(party(), current, seen, horizon_); }
  void start_commit();
  std::optional<Publication> step_commit();
  void after_commit(const Publication& publication);

  // in_doubt.cpp
  bool saw_newer_put();
  void check_overwritten();
  void after_key_of_overwriter();
  void after_overwriter(Identity identity);
  void overwritten_if_confirmed();
  void overwritten();
  [[gnu::cold]] void follow_rehash();
  [[gnu::cold]] void find_moved_slot();
  void settle_doubt();
  [[gnu::cold]] void after_newest(Fetch fetch);
  [[gnu::cold]] void compare_with_newest();
  Task<std::optional<bool>> keeps_number();
  Task<bool> learn_if_number_is_kept();
  [[gnu::cold]] void give_up_on_fate();
  void start_over();
  bool has_first_sight(SlotIndex index) const;
  bool is_in_doubt() const { return logged_ && logged_->is_in_doubt(route(), shard().view()); }

  // outbid.cpp
  [[gnu::cold]] bool awaits_abandoned_record();
  [[gnu::cold]] void after_abandoned_slot();
  [[gnu::cold]] void after_record_to_outbid(Fetch fetch);
  Record unchanged_record(SlotAt base) const;
  [[gnu::cold]] void outbid();
  [[gnu::cold]] void after_outbid_claim();
  [[gnu::cold]] void step_outbid_commit();

  State state_ = State::kFreshStart;
  Basis basis_ = Basis::kNone;
  bool racing_ = false;          // See Store::is_racing().
  uint32_t admitted_bytes_ = 0;  // For a large record that it reads.
  Ahead ahead_;
  std::unique_ptr<Extras> extras_;
  std::unique_ptr<Search> search_;
  Word shown_;  // Where a READ of `seen_` lands.
  std::array<Slice, kKeyBuckets> buckets_;
  FirstSight first_;
  RecordRead read_;
  HorizonRead horizon_;
  LogWriter::Ticket ticket_;
  Commit commit_;
  MemoryLine* admitted_by_ = nullptr;
};

}  // namespace tessera
