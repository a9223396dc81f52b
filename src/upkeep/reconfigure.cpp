#include "upkeep/reconfigure.h"

#include "base/check.h"
#include "upkeep/give_log.h"
#include "upkeep/losses.h"
#include "upkeep/placement.h"
#include "upkeep/replay.h"

namespace tessera {
namespace {

// Lets writes that are in flight see the fence and end by themselves, before their connections are cut.
constexpr Duration kGrace = 3ms;

class Reconfiguration {
 public:
  Reconfiguration(Tenure& tenure, SegmentTable& segments, Extents& extents, Change change)
      : tenure_(tenure), segments_(segments), extents_(extents), change_(std::move(change)) {}

  Task<bool> run(View next) {
    began_ = tenure_.env().now();
    if (change_.forced) {
      if (!co_await fence(std::move(next)) || !co_await allocate()) co_return false;
    } else {
      // A move that finds no room must not disturb anyone.
      if (!co_await allocate() || fresh_.size() < change_.wanted || !co_await fence(tenure_.view()))
        co_return false;
    }
    if (!change_.survives_a_crash(fresh_.size())) {
      tenure_.complain("it cannot serve until a second server with room for its index and log is up");
      co_return false;
    }

    co_return co_await (change_.home ? hand_over() : create());
  }

 private:
  Task<bool> allocate() {
    // The servers' view may be all that outlasts etcd, so it must not name what is freed.
    if (!TESSERA_MUTANT(free_unpublished) && !co_await tenure_.publish()) co_return false;
    co_await extents_.sweep_copies();
    // A broken connection is no reason to settle for a shared rack, or for fewer copies: the next survey
    // mends it, or finds its server down.
    bool missed_one = false;
    for (const uint32_t member : change_.sites) {
      if (fresh_.size() == change_.wanted) break;
      if (missed_one && shares_a_rack(member) && !TESSERA_MUTANT(settle_for_rack)) co_return false;
      if (auto copy = co_await extents_.new_copy(member, tenure_.layout().extents()))
        fresh_.push_back(std::move(*copy));
      missed_one = missed_one || tenure_.if_up(member) == nullptr;
    }
    co_return fresh_.size() == change_.wanted || !missed_one;
  }

  bool shares_a_rack(uint32_t member) const {
    std::vector<Column> others;
    if (change_.home) others.push_back({change_.home->member});
    for (const auto* copies : {&change_.standbys, &fresh_}) {
      for (const Copy& copy : *copies) others.push_back({copy.member});
    }
    return crowding(tenure_.view(), others, member) > 0;
  }

  // From here on no write of the old epoch is acknowledged unless its record is already in these logs.
  Task<bool> fence(View next) {
    if (next.active) next.fenced_epoch = next.epoch;
    ++next.epoch;
    next.active = next.stranded = false;
    if (TESSERA_MUTANT(read_log_first) && change_.home && tenure_.reaches(*change_.home)) {
      if (!co_await read_chunk_table(tenure_, *change_.home, table_)) co_return false;
      if (!co_await give_log(tenure_, *change_.home, table_, {}, &found_)) co_return false;
    }
    if (!co_await tenure_.commit(std::move(next), change_.ticket)) co_return false;
    fenced_at_ = tenure_.env().now();
    TESSERA_PROBE("fenced");
    co_return true;
  }

  Task<bool> create() {
    View next = tenure_.view();
    co_await segments_.load({});
    const ChunkTable no_chunks(tenure_.geometry().log_units());
    for (Copy& copy : fresh_) {
      if (!co_await write_words(tenure_, copy, CopyLayout::chunk_entry(0), no_chunks)) co_return false;
      if (!co_await clear_slots(tenure_, copy, 0, tenure_.layout().slots(), next.first_version))
        co_return false;
      copy.complete = true;
    }
    if (!co_await segments_.write_to(fresh_)) co_return false;
    next.copies = fresh_;
    next.active = true;
    next.must_replay = false;
    next.replayed_epoch = next.epoch;
    co_return co_await tenure_.commit(std::move(next));
  }

  Task<bool> hand_over() {
    const View before = tenure_.view();
    const Copy& home = *change_.home;
    const bool replays = before.must_replay || home.salt != before.copies.front().salt;
    // A home that has not seen the fence answers gets for as long as a client's lease lasts.
    const bool awaits_lease = before.must_replay || !before.is_up(before.copies.front().member);

    std::vector<Copy> copies{home};
    copies.insert(copies.end(), change_.standbys.begin(), change_.standbys.end());
    if (!awaits_lease) co_await sleep_for(tenure_.env(), kGrace);
    if (!co_await segments_.load(copies)) co_return false;
    CopySet cut_on = 0;
    std::vector<Copy> witnesses;
    if (!co_await seal_dropped(before, copies, cut_on, witnesses)) co_return false;
    if (!replays) witnesses.clear();
    for (size_t i = copies.size(); i-- > 0;) {
      if (i > 0 && TESSERA_MUTANT(give_without_cut)) continue;
      if (!co_await seal_log(tenure_, copies[i], table_)) co_return false;
    }
    // A replay publishes records that only this log has, and must never be contradicted by a later one.
    std::vector<Copy> receivers = fresh_;
    if ((replays && !TESSERA_MUTANT(no_give)) || before.unreadable_logs != 0)
      receivers.insert(receivers.end(), change_.standbys.begin(), change_.standbys.end());
    const bool collects = replays && !TESSERA_MUTANT(read_log_first);
    if (!co_await give_log(tenure_, home, table_, receivers, collects ? &found_ : nullptr, witnesses)) {
      if (found_.unreadable) co_await tenure_.commit(with_unreadable_logs(tenure_));
      co_return false;
    }
    for (const Copy& copy : TESSERA_MUTANT(no_fold_old) ? fresh_ : std::vector<Copy>()) {
      co_await write_words(tenure_, copy, CopyLayout::chunk_entry(0), ChunkTable(table_.size()));
    }
    copies.insert(copies.end(), fresh_.begin(), fresh_.end());
    if (!co_await segments_.write_to(copies)) co_return false;

    View next = before;
    next.copies = std::move(copies);
    next.unreadable_logs = 0;
    retire_dropped(before, next);
    note_ending({before.fenced_epoch, cut_on}, next);
    if (replays) {
      // The replay changes the heir's index in place, after which the old home can never be the home again.
      next.must_replay = true;
      if (!co_await tenure_.commit(next)) co_return false;
      TESSERA_PROBE("heir committed");
      next = tenure_.view();
      if (!home.complete && !co_await fill_from_retired(home)) co_return false;
      if (!co_await replay(tenure_, segments_, home, found_.slots)) co_return false;
      TESSERA_PROBE("replayed");
      // An eighth more, for clocks that run up to 5% fast or slow.
      const Time lease_end = fenced_at_ + (Duration(tenure_.geometry().lease_ms * 1ms) * 9 / 8);
      while (awaits_lease && !TESSERA_MUTANT(no_lease_wait) && tenure_.env().now() < lease_end) {
        co_await sleep_for(tenure_.env(), lease_end - tenure_.env().now());
      }
      next.copies.front().complete = true;
      next.must_replay = false;
      next.replayed_epoch = next.epoch;
    }
    next.active = true;
    const std::string story = tell(before, next);
    if (!co_await tenure_.commit(std::move(next))) co_return false;
    tenure_.report().failovers += change_.forced ? 1 : 0;
    tenure_.log(change_.forced ? Severity::kWarning : Severity::kInfo,
                story + "; paused for " + std::to_string((tenure_.env().now() - began_) / 1ms) + " ms");
    co_return true;
  }

  // Notes in `cut_on` those copies and the ones that go on, and in `witnesses` all of them but the new home.
  Task<bool> seal_dropped(const View& before, const std::vector<Copy>& copies, CopySet& cut_on,
                          std::vector<Copy>& witnesses) {
    for (size_t i = 0; i < before.copies.size(); ++i) {
      const Copy& copy = before.copies[i];
      const bool goes_on = std::ranges::count(copies, copy.salt, &Copy::salt) != 0;
      if (!goes_on && change_.forced) continue;
      // A late write that only a dropped copy took could not tell its fate.
      if (!goes_on && !co_await seal_log(tenure_, copy, table_)) co_return false;
      cut_on |= kHomeCopy << i;
      if (copy.salt != copies.front().salt) witnesses.push_back(copy);
    }
    co_return true;
  }

  // Only the first hand-over after a fence starts from that epoch's copies.
  static void note_ending(Ending ending, View& next) {
    if (!next.endings.empty() && next.endings.back().epoch == ending.epoch) return;
    next.endings.push_back(ending);
    if (next.endings.size() > kRecordEpochs) next.endings.erase(next.endings.begin());
  }

  // A dropped server may only be paused, and a real crash may come before the new standby is complete.
  static void retire_dropped(const View& before, View& next) {
    if (std::ranges::all_of(next.copies, &Copy::complete) || TESSERA_MUTANT(no_retired))
      return next.retired.clear();
    for (const Copy& copy : before.copies) {
      const bool kept = std::ranges::count(next.copies, copy.salt, &Copy::salt) != 0;
      if (!kept && copy.complete && next.member(copy.member) != nullptr) next.retired.push_back(copy);
    }
  }

  // Nothing has been folded since that copy was dropped, so all that it lacks is in the heir's log.
  Task<bool> fill_from_retired(const Copy& heir) {
    TESSERA_PROBE("index taken from a retired copy");
    const auto& retired = tenure_.view().retired;
    const auto donor = std::ranges::find_if(retired, [&](const Copy& copy) { return tenure_.reaches(copy); });
    if (donor == retired.end()) co_return false;
    for (uint64_t first = 0; first < tenure_.layout().slots(); first += kSlotsPerStep) {
      if (!co_await copy_slots(tenure_, *donor, std::vector(1, heir), first)) co_return false;
    }
    co_return true;
  }

  std::string tell(const View& before, const View& next) const {
    std::string story = (change_.forced ? "failover to epoch " : "planned change to epoch ") +
                        std::to_string(next.epoch) + ": ";
    for (const Copy& copy : before.copies) {
      if (before.is_up(copy.member)) continue;
      story += (&copy == before.copies.data() ? "lost the home, on " : "lost a standby, on ") +
               tenure_.address_of(copy) + "; ";
    }
    for (const Copy& copy : next.copies)
      story += (&copy == next.copies.data() ? "home " : ", standby ") + tenure_.address_of(copy);
    return story + "; " + std::to_string(found_.slots.size()) + " records replayed";
  }

  Tenure& tenure_;
  SegmentTable& segments_;
  Extents& extents_;
  Change change_;
  Time began_;
  Time fenced_at_;
  std::vector<Copy> fresh_;
  ChunkTable table_;
  Findings found_;
};

}  // namespace

Task<bool> reconfigure(Tenure& tenure, SegmentTable& segments, Extents& extents, View next, Change change) {
  Reconfiguration reconfiguration(tenure, segments, extents, std::move(change));
  co_return co_await reconfiguration.run(std::move(next));
}

}  // namespace tessera
