// The part of a Rebuilder that has other keepers make blocks. It never depends on them: it goes on making
// blocks itself, and those are the offers that nobody has taken, or has finished in good time.
#include "base/check.h"
#include "keeper/space/rebuild.h"

namespace tessera {
namespace {

// The next step takes two of them back, and each helper takes two. No more are made until that step ends,
// which is slow just when help is needed most.
constexpr ptrdiff_t kLeastOffers = 16;
constexpr size_t kMostLoans = 64;

}  // namespace

// An operator's limit is kept by one keeper alone. And a block that is only moved needs its room twice.
bool Rebuilder::may_lend() const {
  return owner_.tuning().rebuild_mib_per_s == 0 && rates_.most == 0 && !queue_.empty() &&
         (queue_.back().lost || extents_.plentiful()) && !owner_.disturbed();
}

Task<bool> Rebuilder::tend_loans() {
  const auto count_open = [&] {
    return std::ranges::count_if(
        lent_, [](const auto& each) { return each && each->loan->stage() <= LoanState::kOffered; });
  };
  const ptrdiff_t were_open = count_open();
  bool good = true;
  TaskGroup tasks(owner_.env());
  for (auto& transfer : lent_) {
    if (transfer) tasks.spawn(collect(transfer), good);
  }
  co_await tasks.join();
  lent_.remove_if(std::logical_not());
  const ptrdiff_t taken = were_open - count_open();
  for (ptrdiff_t wanted = kLeastOffers + (2 * taken) - count_open();
       wanted > 0 && lent_.size() < kMostLoans && good && may_lend(); --wanted)
    tasks.spawn(lend(lent_.emplace_back()), good);
  co_await tasks.join();
  lent_.remove_if(std::logical_not());
  post_notices();
  co_return good;
}

Task<bool> Rebuilder::lend(std::optional<Transfer>& transfer) {
  co_await begin(transfer);
  if (!transfer) co_return true;
  transfer->loan = std::make_unique<Loan>(owner_, transfer->target);
  if (transfer->good && transfer->maker)
    transfer->good = co_await transfer->loan->offer(transfer->source, transfer->block.column);
  co_return (transfer->good && transfer->maker) || co_await end(transfer);
}

// Enters the block if its helper has made it.
Task<bool> Rebuilder::collect(std::optional<Transfer>& transfer) {
  Loan& loan = *transfer->loan;
  transfer->good = co_await loan.look();
  if (transfer->good && loan.stage() != LoanState::kDone) co_return true;
  if (transfer->good) transfer->good = co_await loan.vouch_for_sources();
  if (transfer->good) transfer->good = co_await loan.take_back() && loan.stage() == LoanState::kNotLent;
  if (transfer->good) TESSERA_PROBE("block made by a helper");
  co_return co_await end(transfer);
}

// Makes the oldest loan that is not worth waiting for a transfer of this keeper's own, if there is one.
Task<bool> Rebuilder::take_back(std::optional<Transfer>& transfer, bool idle) {
  const Duration patience = idle ? (2 * longest_own_block_) + 100ms : (4 * longest_own_block_) + 1s;
  for (auto& lent : lent_) {
    if (!lent || lent->loan->stage() == LoanState::kDone ||
        (lent->loan->stage() == LoanState::kTaken && lent->loan->time_in_stage() < patience))
      continue;
    transfer = std::exchange(lent, std::nullopt);
    transfer->good = co_await transfer->loan->take_back();
    if (!transfer->good) co_return co_await end(transfer);
    if (transfer->loan->stage() == LoanState::kNotLent) break;
    lent = std::exchange(transfer, std::nullopt);
  }
  co_return true;
}

void Rebuilder::post_notices() {
  std::map<uint32_t, LoanNotice> notices;
  for (const uint32_t member : std::exchange(noticed_, {})) notices[member] = {};
  for (const auto& transfer : lent_) {
    if (transfer->loan->stage() != LoanState::kOffered) continue;
    const auto [member, extent] = transfer->target;
    LoanNotice& notice = notices[member];
    if (noticed_.insert(member).second) notice.first = extent;
    notice = {std::min(notice.first, extent), std::max(notice.end, extent + 1)};
  }
  for (const auto& [member, notice] : notices) {
    Link* link = owner_.if_up(member);
    if (link == nullptr) continue;
    link->write(LoanNotice::place(owner_.directory(), owner_.shard()), bytes_of(notice));
    link->flush();
  }
}

}  // namespace tessera
