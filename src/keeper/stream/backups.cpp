#include "keeper/stream/backups.h"

namespace tessera {
namespace {

using archiver::Stride;

constexpr size_t kMostBackups = 4;
// For the first try. Later ones wait longer, up to so many times that.
constexpr Duration kPatience = 250ms;
constexpr uint32_t kMostPatience = 4;

bool all_have_reached(const Feed& feed, Stride::Step step) {
  return feed.stride().step == step && feed.receipt().all.round == feed.stride().round &&
         feed.receipt().all.step >= step;
}

bool is_due(const Feed& feed) { return all_have_reached(feed, Stride::kCaughtUp); }

}  // namespace

bool Backups::answer(const Doorbell& bell, archiver::Author author, const Feed::Passes& passes) {
  const auto is_it = [&](const Feed& feed) { return feed.stream().basis == bell.id; };
  if (bell.id == 0 || bell.check != bell.checksum()) return false;
  if (const auto known = std::ranges::find_if(feeds_, is_it); known != feeds_.end()) {
    known->hear_bell();
    return false;
  }
  if (feeds_.size() == kMostBackups) return false;
  feeds_.emplace_back(owner_, Feed::Start{bell.address(), {bell.id, 0}, author, 0, bell.id}, passes,
                      [this] { heard_.notify(); });
  return true;
}

void Backups::review() {
  feeds_.remove_if(
      [](const Feed& feed) { return feed.has_ended() || feed.receipt().all.step == Stride::kTaken; });
  // A new epoch would set the copying of an index back.
  if (!std::ranges::all_of(owner_.view().copies, &Copy::complete)) return;
  // Otherwise backups that follow each other closely would never leave it its turn.
  if (move_waits_ &&
      owner_.env().now() < paused_at_ + (archiver::kSilencesForAMove * owner_.tuning().silence_ms * 1ms) &&
      !TESSERA_MUTANT(backups_leave_no_gap))
    return;
  for (Feed& feed : feeds_) {
    const uint32_t round = feed.receipt().all.round;
    if (feed.is_sound() && feed.stride().round != round && feed.delay() < kPatience / 2 &&
        !feed.trails_the_log())
      feed.set_stride({round, Stride::kCaughtUp});
  }
}

bool Backups::instant_is_due() const { return std::ranges::any_of(feeds_, is_due); }

Task<bool> Backups::meet(Stride::Step step, Duration patience) {
  Feed& feed = *paused_for_;
  const uint32_t round = feed.stride().round;
  const Time deadline = owner_.env().now() + (patience * std::min(round, kMostPatience));
  if (feed.stride().step + 1 != step) co_return false;
  feed.set_stride({round, step});
  while (!all_have_reached(feed, step)) {
    if (owner_.env().now() >= deadline || feed.receipt().all.round != round || owner_.disturbed())
      co_return false;
    co_await heard_.wait_at_most(5ms);
  }
  co_return true;
}

Task<bool> Backups::get_ready() {
  paused_for_ = &*std::ranges::find_if(feeds_, is_due);
  if (!co_await meet(Stride::kReady, kPatience)) co_return false;
  TESSERA_PROBE("all are ready for a backup");
  co_return true;
}

Task<> Backups::hold_still() {
  TESSERA_PROBE("paused for a backup");
  if (TESSERA_MUTANT(instant_awaits_no_shard) || co_await meet(Stride::kPaused, kPatience))
    paused_for_->set_stride({paused_for_->stride().round, Stride::kTaken});
}

void Backups::go_on() {
  Feed* feed = std::exchange(paused_for_, nullptr);
  paused_at_ = owner_.env().now();
  if (feed != nullptr && feed->stride().step != Stride::kTaken) feed->set_stride({feed->stride().round});
}

}  // namespace tessera
