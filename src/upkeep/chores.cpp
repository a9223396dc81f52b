#include "upkeep/chores.h"

#include "base/check.h"
#include "upkeep/losses.h"

namespace tessera {
namespace {

constexpr Duration kStockInterval = 1s;
constexpr Duration kSettles = 10s;
constexpr Duration kReportInterval = 150ms;
constexpr Duration kAfterInterruption = 5ms;

}  // namespace

Chores::Chores(Tenure& tenure)
    : tenure_(tenure),
      segments_(tenure),
      extents_(tenure),
      indexer_(tenure, extents_),
      folder_(tenure, segments_, extents_),
      cleaner_(tenure, segments_, extents_, scratch_),
      mover_(tenure, segments_, extents_, scratch_),
      reaper_(tenure, segments_, scratch_),
      scrubber_(tenure, segments_, scratch_) {}

Task<Time> Chores::step() {
  busy_ = false;
  const bool finished = co_await work();
  const Time now = tenure_.env().now();
  if (!finished) {
    queue_report();
    tenure_.link(tenure_.home()).flush();
    co_return now + kAfterInterruption;
  }
  // A job that is due and was passed over waits for something, which a loop without a pause would never see.
  co_return busy_ ? now
                  : std::max(std::min(folder_.next_poll(), mover_.due().value_or(Time::max())), now + 1ms);
}

bool Chores::may_be_on(uint32_t member) {
  const auto& copies = tenure_.view().copies;
  const auto has_column = [member](const auto& entry) {
    return std::ranges::count(entry.second.segment.columns, member, &Column::member) != 0;
  };
  return std::ranges::count(copies, member, &Copy::member) != 0 || (!copies.empty() && !segments_.loaded()) ||
         std::ranges::any_of(segments_.all(), has_column);
}

Task<bool> Chores::work() {
  const auto& copies = tenure_.view().copies;
  if (!segments_.in_sync() && !(co_await segments_.load(copies) && co_await segments_.write_to(copies)))
    co_return false;
  // A server that was taken over can be swept only once a view has it as up.
  const bool new_view = std::exchange(swept_revision_, tenure_.view().revision) != tenure_.view().revision;
  if (tenure_.take_newcomers() || new_view) extents_.ask_for_sweep();
  if (extents_.sweep_due() && !co_await extents_.sweep(segments_)) co_return false;
  if (!co_await take_stock()) co_return false;
  if (tenure_.env().now() >= folder_.next_poll()) {
    // A report that is newer than a write must count it in the log, unless it has been folded.
    const int64_t polled_at_ms = tenure_.env().wall_ms();
    if (!co_await folder_.poll()) co_return false;
    tenure_.report().written_at_ms = polled_at_ms;
    queue_report();
    answer_call(folder_.call());
    spreader_.count_writers(folder_.chunk_table());
  }
  co_return co_await do_due_jobs();
}

// One job's trouble must not starve those after it.
Task<bool> Chores::do_due_jobs() {
  const auto& copies = tenure_.view().copies;
  bool finished = true;
  const auto due = [&](bool is_due) {
    is_due = is_due && segments_.in_sync() && !tenure_.disturbed();
    busy_ = busy_ || is_due;
    return is_due;
  };
  if (due(indexer_.copy_due())) finished &= co_await indexer_.copy_more();
  if (TESSERA_MUTANT(copy_beside_fold) && indexer_.copy_due() && tenure_.view().retired.empty() &&
      segments_.counted_copy() != nullptr) {
    std::vector<Word> slots(tenure_.layout().slots());
    if (!co_await read_words(tenure_, tenure_.home(), tenure_.layout().slot(0), slots) ||
        !co_await reclaim_and_fold())
      co_return false;
    if (!copies.back().complete)
      co_await write_words(tenure_, copies.back(), tenure_.layout().slot(0), slots);
  }
  // A retired copy stands in for the new standby's index only while the log still has everything since.
  if (!tenure_.view().retired.empty() && finished) co_return true;
  if (due(indexer_.growth_due())) {
    // Inserts may be waiting, and will ask at once if one more level is not enough. A fold would delay that.
    if (co_await indexer_.grow()) co_return finished;
    finished = false;
  }
  if (due(segments_.counted_copy() != nullptr && !segments_.counted()))
    finished &= co_await segments_.count_more();
  if (tenure_.view().retired.empty() && segments_.counted_copy() != nullptr) {
    if (segments_.in_sync()) finished &= co_await reclaim_and_fold();
    if (segments_.in_sync() && segments_.counted() && !indexer_.copy_due() &&
        std::exchange(look_for_unused_, false)) {
      finished &= co_await forget_unused(tenure_, segments_, extents_);
    }
    if (due(tenure_.view().spec.losses_accepted > tenure_.view().losses_accepted && tenure_.certain())) {
      finished &= co_await give_up_records(tenure_, segments_, extents_);
    }
  }
  if (due(mover_.due().value_or(Time::max()) <= tenure_.env().now())) finished &= co_await mover_.move_next();
  if (due(spreader_.due())) co_await spreader_.spread();
  if (due(reaper_.due())) finished &= co_await reaper_.reap_more();
  if (due(scrubber_.due())) finished &= co_await scrubber_.scrub_more();
  if (scrubber_.take_need_for_new_home()) replace_home_ = tenure_.home().salt;
  busy_ = busy_ || extents_.sweep_due() || !segments_.in_sync();
  co_return finished;
}

void Chores::answer_call(Word call) {
  if (call == Word{}) return;
  tenure_.link(tenure_.home()).write(tenure_.directory().call(tenure_.shard()), bytes_of(Word{}));
  if (call.high != tenure_.view().epoch) return;
  if (call.low == static_cast<uint64_t>(Call::kGrowIndex)) indexer_.ask_for_growth();
  if (call.low == static_cast<uint64_t>(Call::kClearClaims)) replace_home_ = tenure_.home().salt;
  if (call.low == static_cast<uint64_t>(Call::kScrub)) scrubber_.hurry();
}

Task<bool> Chores::reclaim_and_fold() {
  const bool short_of_memory = segments_.weight() > quota_ + borrowed_;
  const bool idle = tenure_.env().now() - folder_.last_write() > 2 * tenure_.tuning().fold_age_ms * 1ms &&
                    tenure_.report().log_bytes == 0;
  // Cleaning hurries from a segment before that, so that folding seldom has to wait for it.
  const bool hurries = segments_.weight() > quota_ + (std::max<uint64_t>(borrowed_, 1) - 1);
  const auto mood = hurries ? Cleaner::Mood::kShortOfMemory
                    : idle  ? Cleaner::Mood::kIdle
                            : Cleaner::Mood::kBusy;
  const bool folds = folder_.due() && tenure_.tuning().fold_paused == 0;
  bool finished = true;
  if ((short_of_memory || !folder_.awaited()) && cleaner_.due(mood)) {
    busy_ = true;
    TaskGroup fetching(tenure_.env());
    if (folds && !short_of_memory) fetching.spawn(folder_.fetch());
    finished = heed(co_await cleaner_.clean_more());
    co_await fetching.join();
    // Writers then wait for the log, which is better than being refused while there is garbage.
    if ((short_of_memory && finished) || !segments_.in_sync()) co_return finished;
  }
  if (!folds) co_return finished;
  busy_ = true;
  co_return heed(co_await folder_.fold()) && finished;
}

bool Chores::heed(Packer::Result result) {
  if (result == Packer::Result::kDamagedSlot) scrubber_.hurry();
  if (result == Packer::Result::kNoRoom) tenure_.complain("there is no room for another segment");
  return result == Packer::Result::kMoved;
}

// Works out the shard's share of the memory, what must move, and whether to refuse puts.
Task<bool> Chores::take_stock() {
  const Geometry& geometry = tenure_.geometry();
  const Time now = tenure_.env().now();
  if (now >= next_stock_ || stock_revision_ != tenure_.view().revision) {
    tenure_.renew_words();
    co_await extents_.refresh();
    next_stock_ = now + kStockInterval;
    if (std::exchange(stock_revision_, tenure_.view().revision) != tenure_.view().revision)
      unsettled_at_ = now;
    const auto quota = extents_.quota(segments_);
    quota_known_ = quota_known_ || quota;
    quota_ = quota.value_or(quota_);
    lendable_ = quota_ > 0 && extents_.missing_servers() == 0
                    ? divide_up(geometry.log_bytes, geometry.segment_bytes())
                    : 0;
    // Planning weighs every block against every server, and in a settled shard it finds nothing.
    if (now < unsettled_at_ + kSettles || now >= planned_at_ + kSettles) {
      mover_.plan();
      planned_at_ = now;
      if (mover_.due()) unsettled_at_ = now;
    }
    look_for_unused_ = true;
  }
  if (std::exchange(stock_segments_, segments_.all().size()) != segments_.all().size() ||
      now + kStockInterval == next_stock_) {
    room_for_copy_ = extents_.has_room_for_copy();
  }

  Report& report = tenure_.report();
  uint64_t needed = 0;
  uint64_t reclaimable = 0;
  uint64_t in_nearly_empty = 0;
  uint64_t cells = 0;
  uint64_t blocks = 0;
  report.garbage_bytes = report.damaged_segments = 0;
  for (const auto& [id, state] : segments_.all()) {
    const uint64_t garbage = state.garbage_bytes(geometry);
    needed += (state.open ? state.filled_bytes(geometry) : state.segment.capacity(geometry)) -
              (state.damaged ? 0 : garbage);
    const uint64_t gain = state.damaged || !segments_.counted() ? 0 : garbage;
    reclaimable += gain;
    if (gain > 9 * state.live_bytes) in_nearly_empty += gain;
    cells += state.segment.stripes * state.segment.columns.size();
    blocks += state.segment.columns.size();
    report.garbage_bytes += segments_.counted() ? garbage : 0;
    report.damaged_segments += state.damaged ? 1 : 0;
  }
  // The last twentieth is left to garbage: cleaning cannot get below that at a useful speed.
  report.usable_bytes = quota_ * geometry.segment_bytes() / 20 * 19;
  // The room that is kept for a full log is needed only once puts are refused. Until then it holds garbage,
  // which makes cleaning much cheaper on small servers.
  borrowed_ = std::min(lendable_, reclaimable / 4 * 3 / geometry.segment_bytes());
  // Each keeper that dies leaves segments nearly empty. They take no time to clean, and must refuse no put.
  const bool overdrawn =
      segments_.weight() > quota_ + std::max(borrowed_, in_nearly_empty / geometry.segment_bytes()) + 2;
  // A new keeper takes back no refusal before it knows the room.
  if (segments_.counted() && (quota_known_ || report.full == 0))
    report.full = needed >= report.usable_bytes || overdrawn || !room_for_copy_ || indexer_.stuck() ? 1 : 0;
  tenure_.set_full(report.full != 0);

  const View& view = tenure_.view();
  const uint64_t copy_bytes = tenure_.layout().bytes() - geometry.log_bytes + report.log_bytes;
  report.used_bytes =
      (cells * geometry.cell_bytes) + ((view.copies.size() + view.retired.size()) * copy_bytes);
  report.allocated_bytes =
      (blocks + ((view.copies.size() + view.retired.size()) * tenure_.layout().extents())) *
      geometry.extent_bytes;
  report.index_slots = tenure_.layout().slots();
  report.scrubs_done = view.scrubs_done;
  co_return co_await tenure_.publish();
}

// It leaves with the next message to the home. Until a poll has succeeded, the last keeper's report stands.
void Chores::queue_report() {
  if (tenure_.env().now() < next_report_ || tenure_.report().written_at_ms == 0) return;
  next_report_ = tenure_.env().now() + kReportInterval;
  write_report();
}

void Chores::write_report() {
  Report report = tenure_.report();
  report.to_move_bytes += move_waits_ ? tenure_.layout().bytes() : 0;
  tenure_.link(tenure_.home()).write(tenure_.directory().report(tenure_.shard()), bytes_of(report));
}

// At once, so that it arrives ahead of the view that calls for the move.
void Chores::report_waiting_move(bool waiting) {
  if (!std::exchange(move_waits_, waiting) && waiting && tenure_.reaches(tenure_.home())) write_report();
}

}  // namespace tessera
