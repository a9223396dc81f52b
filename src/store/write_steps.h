// One write as it goes from step to step. Three files define the steps:
//
//   write_lookup.cpp  which slot holds the key, or should
//   write.cpp         the loop, and claiming and publishing in that slot
//   write_doubt.cpp   whether a logged record was applied, or a put counts as overwritten
#pragma once

#include "store/contention.h"
#include "store/plan.h"
#include "store/publish.h"

namespace tessera {

class Write {
 public:
  Write(Shard& shard, Job& job, List<Submission>& requests, Bytes key, KeyHash hash)
      : shard_(shard),
        cluster_(shard.cluster()),
        job_(job),
        requests_(requests),
        key_(key),
        hash_(hash),
        write_id_(1 + cluster_.random().below((uint64_t{1} << kWriteIdBits) - 1)),
        contention_(shard, hash, write_id_, job.begin.time) {}

  Task<Cause> run();

 private:
  using Trust = Shard::Trust;

  enum class Step : uint8_t {
    kLookUp,  // Find the slot afresh.
    kSeen,    // `seen_` is what the home has just shown.
    kTrouble,
    kDone,
    kUnknown,
  };
  enum class Identity : uint8_t { kMine, kOther, kChanged, kTrouble };

  // A record of this write that a replay could still find.
  struct Logged {
    uint32_t index;
    uint64_t built_on;
    uint64_t number;  // The lowest, if it has logged more than once.
    uint32_t epoch;
    bool unanswered;  // A publish of it may have succeeded unseen.
    CopySet reached = 0;
    CopySet may_hold = ~CopySet{0};
  };
  // This write's own first reading of a slot.
  struct FirstSight {
    Sighting seen;
    std::shared_ptr<Route> route;
  };

  Task<Step> look_up();
  Task<Step> search_buckets();
  Task<Step> place_absent_key(const Buckets& buckets);
  Task<Step> act();
  Task<Step> resolve();
  Task<Step> finish_if_overwritten();
  Task<Step> update();
  Task<Step> insert();
  Task<Step> commit(Sighting base, const Claim* claim);
  Task<Step> read_slot(uint32_t index);
  Task<Step> wait_for_others();
  void admit_queued();
  Task<Step> make_room(uint64_t bytes);
  Task<Step> finish_unchanged();
  Task<Identity> identify(Sighting seen, RecordRead& read, bool answered, bool whole = false);
  Step overwritten();
  bool saw_newer_put();
  bool has_first_sight(uint32_t index) const;
  CopySet cut_at_ending() const;
  bool missed_every_log() const;
  bool began_before(const Record& newest) const;
  bool knows_plain(Sighting seen);
  bool is_other_key(Sighting seen) const;
  void plan(const Fetched* current, Sighting seen);
  void forget_record();
  Step applied(tessera_version version);
  Step damaged(Cause cause);
  Link& home() const { return route_->home().peer->link(); }
  Task<bool> exchange(Round& round, bool* answered = nullptr);

  Shard& shard_;
  Cluster& cluster_;
  Job& job_;
  List<Submission>& requests_;
  Bytes key_;
  KeyHash hash_;
  uint64_t write_id_;
  // Before any READ. A plan that takes a value for expired at once writes nothing, and so counts from its
  // READ.
  int64_t began_ms_ = cluster_.env().wall_ms();
  Contention contention_;
  LogWriter::Ticket ticket_{shard_.log(), job_};

  std::shared_ptr<Route> route_;
  Sighting seen_;
  Fetched current_;
  Plan plan_;
  bool planned_as_full_ = false;
  bool inserting_ = false;        // `plan_` is for an absent key, and `seen_` is the slot chosen for it.
  bool surely_writes_ = false;    // An unclaimed reading of the record has shown that.
  bool maybe_applied_ = false;    // An earlier record's fate was hidden, and planning afresh is safe.
  bool met_lost_record_ = false;  // In a slot with the key's fingerprint.
  std::optional<Logged> logged_;
  std::optional<FirstSight> first_;
  std::optional<Time> hidden_since_;
  std::vector<Sighting> other_keys_;
};

}  // namespace tessera
