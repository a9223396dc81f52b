// The failover, in the order in which it happens. docs/protocol.md explains why it is right.
//
// A keeper may die after any step. Its successor finds an inactive view, and starts again with a new fence.
#include "keeper/failover/failover.h"

#include "base/check.h"
#include "base/invariant.h"
#include "format/hollow_chunk.h"
#include "keeper/failover/hollow_chunks.h"
#include "keeper/failover/log_transfer.h"
#include "keeper/failover/new_copies.h"
#include "keeper/failover/replay.h"
#include "keeper/failover/schedule.h"
#include "keeper/failover/survivors.h"
#include "keeper/hidden_chunks.h"
#include "keeper/repair/losses.h"
#include "keeper/stream/pass_record.h"

namespace tessera {
namespace {

// Lets writes that are in flight see the fence and end by themselves, before their connections are cut.
constexpr Duration kGrace = 3ms;
// A failover that would take longer misses the 10 s in which service is to resume, so another keeper may try.
constexpr Duration kTimeAllowed = 9500ms;
constexpr size_t kEndingsKept = 8;

bool is_among(const std::vector<Copy>& copies, const Copy& copy) {
  return std::ranges::count(copies, copy.salt, &Copy::salt) != 0;
}

std::set<uint64_t> salts_of(std::span<const Copy> copies) {
  std::set<uint64_t> salts;
  for (const Copy& copy : copies) salts.insert(copy.salt);
  return salts;
}

// On a slow link the jobs that were under way at a server's death take seconds to end.
Time start_of_outage(const ShardTerm& owner) {
  const Time death = owner.context().board.read()->last_death;
  return owner.env().now() - death < kTimeAllowed / 2 ? death : owner.env().now();
}

class Failover {
 public:
  Failover(ShardTerm& owner, SegmentTable& segments, Extents& extents, Change change, Headway& headway)
      : owner_(owner),
        segments_(segments),
        extents_(extents),
        change_(std::move(change)),
        headway_(headway) {}

  // Each step yields false if a server or etcd interrupted it.
  Task<bool> run(View surveyed) {
    // After a lapse the logs may have gone back.
    if (surveyed.active || surveyed.epoch != headway_.epoch || follows_a_lapse()) headway_ = {};
    if (change_.log_sizer != nullptr && !surveyed.log_shrinks) co_return co_await grow_logs();
    // A planned move that finds no room must disturb nobody. After a loss, the fence starts the lease's
    // clock.
    if (!change_.forced && !co_await allocate()) co_return false;
    if (change_.splitter != nullptr && !co_await change_.splitter->give_extents()) co_return false;
    if (!change_.forced) surveyed = owner_.view();
    if (!co_await fence(std::move(surveyed))) co_return false;
    if (change_.forced && !co_await allocate()) co_return false;
    if (!change_.home) co_return co_await start_empty();

    if (!co_await seal_logs() || !co_await transfer_logs()) co_return false;
    if (change_.while_sealed) co_await change_.while_sealed();
    View next = view_with_new_copies();
    if (change_.resizer != nullptr) co_await change_.resizer->finish(table_, next);
    if (change_.log_sizer != nullptr) change_.log_sizer->shrink(table_, next);
    if (change_.splitter != nullptr && !co_await change_.splitter->finish(next)) co_return false;
    if (replays()) {
      if (!co_await commit_heir(next) || !co_await replay_log()) co_return false;
      if (old_home_may_serve() && !TESSERA_MUTANT(no_lease_wait))
        co_await wait_out(owner_.geometry().lease_ms * 1ms);
      next.must_replay = false;
      next.replayed_epoch = next.epoch;
      if (!TESSERA_MUTANT(replay_leaves_ids))
        next.replayed_ids.note(found().first_id_end_s, owner_.cluster_ms());
    }
    settle_lapses(owner_, change_.lapses);
    co_return co_await activate(std::move(next));
  }

  bool lost_permit() const { return fence_result_ == CommitResult::kLostPermit; }
  // How many milliseconds each step took, for the keeper's log.
  const std::string& timings() const { return timings_; }
  bool follows_a_lapse() const { return !change_.lapses.empty(); }
  Time paused_at() const { return paused_at_; }
  size_t records_replayed() const { return replays() ? found().slots.size() : 0; }
  const Transferred& transferred() const { return headway_.log; }
  // The view that the fence committed, which still has the old copies.
  const View& fenced() const { return fenced_; }

 private:
  const Copy& home() const { return *change_.home; }
  const ReplaySet& found() const { return *headway_.log.found; }
  // A retired copy that becomes the home brings only its index. Its log and its tables are out of date.
  bool revives() const { return !is_among(fenced_.copies, home()); }
  const Copy& log_holder() const { return revives() ? change_.standbys.front() : home(); }
  bool replays_in_place() const { return follows_a_lapse() || change_.mends_home; }
  bool replays() const {
    return fenced_.must_replay || home().salt != fenced_.copies.front().salt ||
           (replays_in_place() && !TESSERA_MUTANT(no_replay_after_lapse));
  }
  // A home that has not seen the fence answers gets for as long as a client's lease lasts.
  bool old_home_may_serve() const {
    return fenced_.must_replay || !fenced_.is_up(fenced_.copies.front().member);
  }

  void note_end_of(const char* step) {
    const Time now = owner_.env().now();
    timings_.append(timings_.empty() ? "" : ", ").append(step).append(" ");
    timings_ += std::to_string((now - std::exchange(step_began_, now)) / 1ms);
  }

  // The copies that go on, and then the new ones. The home is first.
  std::vector<Copy> copies(bool new_ones_too) const {
    std::vector<Copy> all{home()};
    all.insert(all.end(), change_.standbys.begin(), change_.standbys.end());
    if (new_ones_too) all.insert(all.end(), fresh_.begin(), fresh_.end());
    return all;
  }

  Task<bool> allocate() {
    auto fresh = co_await allocate_copies(owner_, extents_, change_, headway_.fresh);
    if (!fresh || (!change_.forced && fresh->size() < change_.wanted)) co_return false;
    headway_.fresh = fresh_ = std::move(*fresh);
    note_end_of("room");
    if (change_.survives_a_crash(fresh_.size())) co_return true;
    owner_.complain("it cannot serve until a second server with room for its index and log is up");
    co_return false;
  }

  // ---- 1. Fence ----

  // From here on no write of the old epoch is acknowledged unless its record is already in these logs.
  Task<bool> fence(View next) {
    paused_at_ = step_began_ = owner_.env().now();
    timings_.clear();
    is_first_try_ = next.active || TESSERA_MUTANT(every_try_is_the_first);
    if (next.active) next.fenced_epoch = next.epoch;
    next.read_from = home_for_gets(next);
    ++next.epoch;
    next.active = next.stranded = false;
    if (!change_.home) lay_out_empty_index(next);
    fence_result_ = co_await owner_.commit(std::move(next), change_.precondition);
    if (fence_result_ != CommitResult::kDone) co_return false;
    fenced_ = owner_.view();
    headway_.epoch = fenced_.epoch;
    fenced_at_ = owner_.env().now();
    note_end_of("fence");
    TESSERA_PROBE("fenced");
    co_return true;
  }

  // See View::read_from. The commit clears it if a copy is down.
  std::vector<Copy> home_for_gets(const View& view) const {
    if (replays_in_place()) return {};
    // A retired copy would miss what gets do to the expiry horizon.
    if (view.active) return view.retired.empty() ? std::vector{view.copies.front()} : std::vector<Copy>();
    // A new copy may need its room.
    return change_.wanted == 0 ? view.read_from : std::vector<Copy>();
  }

  // ---- 2. Seal ----

  // Cuts the owners of open chunks, so that the logs can no longer change. It leaves the chunk table of the
  // log that counts in `table_`.
  Task<bool> seal_logs() {
    std::vector<Copy> kept = copies(false);
    if (revives()) {
      TESSERA_PROBE("index taken from a retired copy");
      if (!co_await seal_log(owner_, home(), table_)) co_return false;
      if (!TESSERA_MUTANT(revival_with_hollow_chunks) && !co_await fill_hollow_standbys()) co_return false;
      kept.erase(kept.begin());
    }
    if (!old_home_may_serve()) co_await sleep_for(owner_.env(), kGrace);
    if (!co_await segments_.load(kept)) co_return false;
    for (size_t i = 0; i < fenced_.copies.size(); ++i) {
      const Copy& copy = fenced_.copies[i];
      if (!is_among(kept, copy) && change_.forced) continue;
      // A move seals the copies that it drops too. A late write that only they took could not tell its fate.
      if (!is_among(kept, copy) && !co_await seal_log(owner_, copy, table_)) co_return false;
      sealed_ |= kHomeCopy << i;
    }
    for (size_t i = kept.size(); i-- > 0;) {
      if (i > 0 && TESSERA_MUTANT(give_without_cut)) continue;
      if (!co_await seal_log(owner_, kept[i], table_, i == 0 && is_first_try_ ? &just_cut_ : nullptr))
        co_return false;
    }
    if (replays() && !co_await recover_hidden_chunks(owner_, log_holder(), table_)) co_return false;
    note_end_of("seal");
    co_return true;
  }

  // From the retired copy, whose own log is good for nothing else. Any other transfer fills them as it goes.
  Task<bool> fill_hollow_standbys() {
    for (const Copy& standby : change_.standbys) {
      for (std::optional<bool> found = true; *found;) {
        found = co_await fill_some_hollow_chunks(owner_, home(), standby);
        if (!found) co_return false;
        if (*found) TESSERA_PROBE("hollow chunks filled in a pause");
      }
    }
    co_return true;
  }

  // ---- 3. Transfer ----

  // None where logs are to be merged, or to mend each other before one of them is dropped.
  bool takes_shortcuts() const {
    return !revives() && !replays_in_place() && fenced_.unreadable_logs == 0 &&
           (change_.forced || !replays());
  }

  // Should the home crash before the new standby is complete, that log and a retired copy must together have
  // everything. A dropped standby has all that was published. But a replay also publishes records that never
  // reached the dropped copies, so then only what those were seen to have can stay behind.
  bool may_stay_behind(uint32_t head) const {
    const ChunkEntry entry(table_[head]);
    if (entry.units() == 0 || entry.open() || !holds_its_units(table_, head)) return false;
    const auto has_it = [&](const Copy& copy) {
      if (copy.salt == home().salt || is_among(change_.standbys, copy)) return true;
      const auto seen = change_.last_seen->find(copy.salt);
      return seen != change_.last_seen->end() && head < seen->second.size() &&
             seen->second[head] == entry.word();
    };
    return !replays() || (entry.used() && (std::ranges::all_of(fenced_.copies, has_it) ||
                                           TESSERA_MUTANT(closed_chunks_stay_behind)));
  }

  std::optional<Shortcuts> shortcuts() const {
    if (!takes_shortcuts()) return std::nullopt;
    Shortcuts shortcuts{.just_cut = just_cut_};
    // A copy that was retired earlier lacks what has been logged since.
    const bool is_settled = std::ranges::all_of(fenced_.copies, &Copy::complete) && fenced_.retired.empty();
    if (fresh_.size() != 1 || change_.last_seen == nullptr ||
        (fenced_.level() < kHollowLevel && !TESSERA_MUTANT(hollow_at_any_level)) ||
        (!is_settled && !TESSERA_MUTANT(hollow_after_any_failover)))
      return shortcuts;
    shortcuts.hollow_copy = fresh_.front().salt;
    for (uint32_t head = 0; head < table_.size(); ++head) {
      if (may_stay_behind(head)) shortcuts.left_behind.insert(head);
    }
    return shortcuts;
  }

  // A replay publishes records that only the heir's log has, and a later replay must not contradict it, so
  // before one the old standbys get that log too.
  std::vector<Copy> find_receivers() const {
    std::vector<Copy> receivers = fresh_;
    if ((replays() && !TESSERA_MUTANT(no_give)) || fenced_.unreadable_logs != 0) receivers = copies(true);
    std::erase_if(receivers, [&](const Copy& copy) { return copy.salt == log_holder().salt; });
    return receivers;
  }

  // Whether the last try's transfer had the same ends, and the same job.
  bool goes_on() const {
    return headway_.source == log_holder().salt && headway_.receivers == salts_of(find_receivers()) &&
           headway_.shortcuts.has_value() == takes_shortcuts() && headway_.log.found.has_value() == replays();
  }

  // Gives the home's log and tables to the new copies.
  Task<bool> transfer_logs() {
    const std::vector<Copy> receivers = find_receivers();
    if (change_.last_seen != nullptr) {
      std::erase_if(*change_.last_seen, [&](const auto& seen) {
        return !takes_shortcuts() || std::ranges::count(receivers, seen.first, &Copy::salt) != 0;
      });
    }
    // These may still have a record that is damaged in the heir's log.
    std::vector<Copy> spare_logs;
    for (size_t i = 0; i < fenced_.copies.size() && replays(); ++i) {
      if ((sealed_ >> i & 1) != 0 && fenced_.copies[i].salt != log_holder().salt)
        spare_logs.push_back(fenced_.copies[i]);
    }
    for (const Copy& other : replays_in_place() ? std::span(spare_logs) : std::span<Copy>()) {
      if (!co_await take_missing_chunks(owner_, log_holder(), table_, other)) co_return false;
    }
    Transferred& done = transferred_to(receivers);
    Schedule schedule(began_at_, began_at_ + kTimeAllowed);
    const auto note_progress = [&](double share) { *pace_ = schedule.note(owner_.env().now(), share); };
    bool has_tables = true;
    TaskGroup beside(owner_.env());
    beside.spawn(carry_tables(), has_tables);
    const bool has_log = co_await transfer_log(owner_, log_holder(), table_, receivers, done, spare_logs,
                                               note_progress, headway_.shortcuts);
    co_await beside.join();
    if (!has_log && replays() && found().unreadable) {
      headway_.source = 0;
      co_await owner_.commit(with_unreadable_logs(owner_));
    }
    if (!has_log || !has_tables) co_return false;
    note_progress(1);
    TESSERA_PROBE("horizon carried");
    note_end_of("transfer");
    co_return true;
  }

  Task<bool> carry_tables() {
    const std::vector<Copy> all = copies(true);
    std::vector<Copy> newcomers = fresh_;
    if (revives()) newcomers.push_back(home());
    const bool are_kept_as_they_are = change_.forced && takes_shortcuts() && segments_.in_sync();
    bool good = true;
    TaskGroup tables(owner_.env());
    tables.spawn(segments_.write_to(are_kept_as_they_are ? fresh_ : all), good);
    tables.spawn(carry_horizon(owner_, log_holder(), newcomers), good);
    tables.spawn(carry_pass_record(owner_, copies(false), all), good);
    co_await tables.join();
    co_return good;
  }

  // What the last try has done of this transfer. Its plan stays too, since a chunk that is done may be
  // hollow.
  Transferred& transferred_to(std::span<const Copy> receivers) {
    if (goes_on()) return headway_.log;
    headway_.source = log_holder().salt;
    headway_.receivers = salts_of(receivers);
    headway_.shortcuts = shortcuts();
    return headway_.log = {.found = replays() ? std::optional(ReplaySet{}) : std::nullopt};
  }

  View view_with_new_copies() const {
    View next = fenced_;
    next.copies = copies(true);
    next.unreadable_logs = 0;
    std::erase_if(next.retired, [&](const Copy& copy) { return copy.salt == home().salt; });

    // A dropped server may only be paused, and a real crash may come before the new standby is complete.
    for (const Copy& copy : fenced_.copies) {
      if (!is_among(next.copies, copy) && copy.complete && next.member(copy.member) != nullptr)
        next.retired.push_back(copy);
    }
    if (std::ranges::all_of(next.copies, &Copy::complete) || TESSERA_MUTANT(no_retired)) next.retired.clear();

    // Writes in doubt go by this. Only the first hand-over after a fence starts from that epoch's copies.
    if (next.endings.empty() || next.endings.back().epoch != next.fenced_epoch)
      next.endings.push_back({next.fenced_epoch, sealed_});
    if (next.endings.size() > kEndingsKept) next.endings.erase(next.endings.begin());
    return next;
  }

  // ---- 4. Commit the heir ----

  // The replay changes the heir's index in place, after which the old home can never be the home again.
  Task<bool> commit_heir(View& next) {
    next.must_replay = true;
    if (!co_await owner_.commit(next)) co_return false;
    note_end_of("commit");
    TESSERA_PROBE("heir committed");
    next = owner_.view();
    co_return true;
  }

  // ---- 5. Replay ----

  Task<bool> replay_log() {
    TESSERA_INVARIANT(8, !owner_.view().active && owner_.home().salt == home().salt, owner_.shard(),
                      owner_.view().epoch);
    if (!co_await replay(owner_, segments_, home(), found().slots) ||
        !co_await find_survivors(owner_, segments_, extents_, headway_.log.found->with_survivors))
      co_return false;
    note_end_of("replay");
    TESSERA_PROBE("replayed");
    co_return true;
  }

  // ---- 6. Wait out the lease ----

  // A lease that began before the fence has then ended, even on a clock that is 5% slow while this one is 5%
  // fast.
  Task<> wait_out(Duration lease) {
    const Time end = fenced_at_ + (lease * 9 / 8);
    while (owner_.env().now() < end) co_await sleep_for(owner_.env(), end - owner_.env().now());
  }

  // ---- 7. Activate ----

  Task<bool> activate(View next) {
    next.active = true;
    return owner_.commit(std::move(next));
  }

  // ---- Steps 1 and 7 alone, for larger logs ----

  // The new epoch only makes clients fetch the new layout. No copy, slot or number changes, so a late append
  // or publish is as harmless as within one epoch, and nobody is cut. The ending tells writers so.
  Task<bool> grow_logs() {
    View grown = owner_.view();
    if (!co_await change_.log_sizer->grow(grown) || !co_await fence(owner_.view())) co_return false;
    View next = view_with_new_copies();
    next.copies = std::move(grown.copies);
    next.log_doublings = grown.log_doublings;
    co_return co_await activate(std::move(next));
  }

  // ---- In place of steps 2 to 6, for a new shard or one whose copies were given up ----

  Task<bool> start_empty() {
    View next = fenced_;
    co_await segments_.load({});
    const uint64_t seed = owner_.env().random();
    const ChunkTable no_chunks(owner_.layout().log_units());
    for (Copy& copy : fresh_) {
      if (!co_await write_words(owner_, copy, CopyLayout::chunk_entry(0), no_chunks)) co_return false;
      if (!co_await clear_slots(owner_, copy, seed)) co_return false;
      copy.complete = true;
    }
    if (!co_await segments_.write_to(fresh_)) co_return false;
    // Copies that were given up have heard of no fence. Clients leave them once the voters show a newer view.
    if (next.replayed_epoch != 0 && !TESSERA_MUTANT(no_give_up_wait)) {
      if (!owner_.is_spread()) co_return false;
      co_await wait_out(kViewLease);
    }
    if (next.replayed_epoch == 0 && next.spec.starts_lost != 0) next.blind_loss = next.losses_accepted = 1;
    next.copies = fresh_;
    next.must_replay = false;
    next.replayed_epoch = next.epoch;
    co_return co_await activate(std::move(next));
  }

  ShardTerm& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  const Change change_;
  Headway& headway_;
  const Time began_at_ = start_of_outage(owner_);
  const std::shared_ptr<HealthBoard::Pace> pace_ = owner_.context().board.begin_failover(began_at_);
  CommitResult fence_result_ = CommitResult::kInterrupted;
  View fenced_;
  Time paused_at_;
  Time fenced_at_;
  std::vector<Copy> fresh_;
  CopySet sealed_ = 0;  // Of the copies in `fenced_`.
  ChunkTable table_;
  bool is_first_try_ = false;    // It has fenced an active epoch.
  std::set<uint32_t> just_cut_;  // See Shortcuts.
  Time step_began_;
  std::string timings_;
};

std::string describe_change(const ShardTerm& owner, bool forced, const Failover& failover) {
  const View& before = failover.fenced();
  const View& next = owner.view();
  std::string story =
      (forced ? "failover to epoch " : "planned change to epoch ") + std::to_string(next.epoch) + ": ";
  if (next.splits != before.splits)
    return story + "half of its keys went to shard " + std::to_string(before.slice().child());
  if (next.rehashes != before.rehashes)
    return story + "index resized from " + std::to_string(before.slots()) + " to " +
           std::to_string(next.slots()) + " slots";
  if (next.log_doublings != before.log_doublings)
    return story + "log resized from " + std::to_string(before.log_bytes() / kKiB) + " to " +
           std::to_string(next.log_bytes() / kKiB) + " KiB";
  if (failover.follows_a_lapse()) story += "no keeper had its servers in view for a while; ";
  for (const Copy& copy : before.copies) {
    if (before.is_up(copy.member)) continue;
    story += (&copy == before.copies.data() ? "lost the home, on " : "lost a standby, on ") +
             owner.address_of(copy) + "; ";
  }
  for (const Copy& copy : next.copies)
    story += (&copy == next.copies.data() ? "home " : ", standby ") + owner.address_of(copy);
  return story + "; " + std::to_string(failover.records_replayed()) + " records replayed, " +
         std::to_string(failover.transferred().read_bytes / kKiB) + " KiB of the log read in full";
}

}  // namespace

Task<CommitResult> reconfigure(ShardTerm& owner, SegmentTable& segments, Extents& extents, View next,
                               Change change, Headway& headway) {
  // A new level or load ends the epoch as a loss does, but nothing has failed.
  const bool is_news = next.level() > owner.view().level() || next.spec.load != owner.view().spec.load;
  const bool forced = change.forced && !(is_news && owner.view().active && change.wanted == 0);
  const bool starts_empty = !change.home;
  Failover failover(owner, segments, extents, std::move(change), headway);
  if (!co_await failover.run(std::move(next)))
    co_return failover.lost_permit() ? CommitResult::kLostPermit : CommitResult::kInterrupted;
  if (!starts_empty) {
    owner.count(&Report::failovers, forced ? 1 : 0);
    owner.log(forced ? Severity::kWarning : Severity::kInfo,
              describe_change(owner, forced, failover) + "; paused for " +
                  std::to_string((owner.env().now() - failover.paused_at()) / 1ms) + " ms (" +
                  failover.timings() + ")");
  }
  headway = {};
  co_return CommitResult::kDone;
}

}  // namespace tessera
