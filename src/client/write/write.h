// A write carries the requests on one key through to an outcome, across lost races, broken connections and
// failovers. Its steps are in five files:
//
//   find_slot.cpp  which slot holds the key, or should
//   write.cpp      when to claim that slot, and what to write there
//   commit.cpp     the claim, the log step and the publish themselves
//   in_doubt.cpp   whether a logged record was applied, or a put counts as overwritten
//   outbid.cpp     how to keep an earlier record from ever being applied
#pragma once

#include "client/policy/contention.h"
#include "client/read/expiry.h"
#include "client/write/abandoned.h"
#include "client/write/commit.h"
#include "client/write/plan.h"

namespace tessera {

class Write final : public Commit {
 public:
  // `first` only names the key. Requests are added to queued().
  Write(Engine& engine, Cluster& cluster, const Submission& first);
  ~Write() override;

  // The requests that wait for those under way.
  List<Submission>& queued() { return queued_; }
  void set_begin(Moment begin) override;
  Time expire(Time now) override;
  void end(Cause cause) override;

  KeyHash hash() const { return hash_; }
  Bytes key() const { return key_; }
  Write* next_in_table = nullptr;

 private:
  enum class Identity : uint8_t { kMine, kOther, kChanged, kTrouble, kLost };
  using AfterIdentity = void (Write::*)(Identity);

  // A record of this write that a replay could still find.
  struct Logged : LoggedAt {
    SlotVersion number;  // The lowest, if it has logged more than once.
    bool unanswered;     // A publish of it may have succeeded unseen.
    CopySet reached = 0;
    CopySet may_hold = ~CopySet{0};
    // These are of the last record.
    bool met_fence = false;
    FrameEnd frame_end;
    std::optional<bool> keeps_number;  // Whether no other write can have got it. Empty until that matters.
  };

  // This write's own first reading of a slot.
  struct FirstSight {
    SlotAt seen;
    std::shared_ptr<Route> route;
  };

  // find_slot.cpp
  void look_up() override;
  void use_hint(Hint& hint);
  void read_slot(SlotIndex index);
  void after_slot();
  void search_buckets();
  void after_search_identity(Identity identity);
  void place_absent_key();
  void check_neighbours();
  void after_strays(Fetch fetch);
  void identify(SlotAt seen, AfterIdentity next);
  Task<Identity> fetch_identity(SlotAt seen);
  Identity identity_of_current(SlotAt seen);
  bool knows_key_in(SlotAt seen);
  // The same, and its record has nothing that a write would have to carry along.
  bool knows_plain(SlotAt seen) { return !seen.slot.annotated() && knows_key_in(seen); }
  bool is_other_key(SlotAt seen) const;
  uint32_t holding_period() const;

  // write.cpp
  void prefetch_self() const override {
    pool::prefetch(this, sizeof *this - sizeof anchors_ - sizeof buckets_);
  }
  void prefetch_more() const override;
  void see(SlotAt seen);
  void decide();
  void take_turn();
  void set_racing(bool racing);
  void race_if_late();
  // Whether this is a plain put, and so was the slot's last write.
  bool is_among_plain_puts() const { return seen_.slot.blind() && all_blind(requests_); }
  void wait_for_others();
  void look_again() { look_again_within({}); }
  void look_again_within(Duration patience);
  void after_look();
  void admit_queued();
  void update();
  void read_current();
  void after_update_claim();
  void after_winner_identity(Identity identity);
  void after_update_identity(Identity identity);
  void insert();
  void after_insert_claim();
  void check_rivals();
  void after_rival_identity(Identity identity);
  void bury_stale_claim();
  void back_off();
  void start_commit();
  Buffer take_draft(const Record& record);
  void after_commit(const Publication& publication) override;
  void remember_published(SlotAt published, SlotAt base, bool claimed);
  void finish_unchanged();
  template <class Step>
  bool awaits_room(uint64_t bytes, Step again) {
    if (shard_->log().has_room(route_, bytes, *ticket_)) {
      race_if_late();
      return false;
    }
    detour_then(shard_->log().make_room(route_, bytes, *ticket_), again);
    return true;
  }
  void lose_claim();
  void release_claim();
  void retry() override;
  bool mark_old_attempts();
  void plan(const Fetched* current, SlotAt seen);
  void applied(tessera_version version);
  void damaged(std::optional<SlotIndex> slot);

  // in_doubt.cpp
  bool saw_newer_put();
  void check_overwritten();
  void after_overwriter_read();
  void after_overwriter_identity(Identity identity);
  void overwritten_if_confirmed();
  void overwritten();
  void follow_rehash();
  void find_moved_slot();
  void settle_doubt();
  void after_newest_fetched(Fetch fetch);
  void compare_with_newest();
  Task<std::optional<bool>> keeps_number();
  void after_number_check(std::optional<bool> keeps);
  void give_up_on_fate();
  void start_over();
  void forget_record();
  bool has_first_sight(SlotIndex index) const;
  CopySet cut_at_ending() const;
  bool missed_every_log() const;
  bool is_in_doubt() const;
  bool began_before(const Record& newest) const;

  // outbid.cpp
  bool awaits_abandoned_record();
  void after_abandoned_slot();
  void after_outbid_fetch(Fetch fetch);
  Record unchanged_record(SlotAt base) const;
  void outbid();
  void after_outbid_claim();

  Buffer data_;  // It holds the key.
  Bytes key_;
  KeyHash hash_;
  List<Submission> requests_;  // Each leaves at its deadline, whatever the write is doing.
  List<Submission> queued_;
  // These two exist once the shard is known.
  std::optional<Contention> contention_;
  std::optional<LogWriter::Ticket> ticket_;

  SlotAt seen_;                 // The slot that the write is working on, as the home last showed it.
  Word shown_;                  // Where a READ of that slot lands.
  std::optional<Claim> claim_;  // Set from when a claim is sent until it is released or its commit has ended.
  std::shared_ptr<Link> held_on_;  // Set instead while the write uses a number that this client holds.
  HorizonRead horizon_;
  RecordRead read_;
  Fetched current_;
  Plan plan_;

  bool racing_ = false;  // See Store::is_racing().
  bool needs_whole_record_ = false;
  bool needs_no_record_ = false;
  bool lost_a_request_ = false;  // Since `plan_` was made.
  bool planned_as_full_ = false;
  bool doubts_absence_ = false;
  bool inserting_ = false;        // `plan_` is for an absent key, and `seen_` is the slot chosen for it.
  bool outbidding_ = false;       // The commit under way changes nothing, and is for no request.
  bool surely_writes_ = false;    // An unclaimed reading of the record has shown that.
  bool met_lost_record_ = false;  // In a slot with the key's fingerprint.
  bool logged_before_ = false;    // The commit under way is not the first that `logged_` stands for.
  bool maybe_applied_ = false;    // An earlier record's fate was hidden, and planning afresh is safe.
  uint32_t next_in_buckets_ = 0;  // How far a search of `buckets_` has come.
  std::optional<Logged> logged_;
  std::unique_ptr<AbandonedRecords::Note> note_;  // Set from before the first record until the write ends.
  // The number and epoch of each record that `logged_` stands for. No other write of the slot has the same.
  boost::container::small_vector<std::pair<SlotVersion, RecordEpoch>, 1> attempts_;
  std::optional<FirstSight> first_;
  std::optional<Time> hidden_since_;
  std::optional<Cause> lost_candidate_;
  std::vector<SlotAt> other_keys_;
  BucketAnchors anchors_;
  Buckets buckets_;
};

}  // namespace tessera
