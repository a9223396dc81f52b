#include "keeper/split/splitter.h"

#include <ranges>

#include "base/check.h"
#include "format/offspring.h"
#include "keeper/failover/log_transfer.h"
#include "keeper/failover/pause.h"
#include "keeper/failover/receipts.h"
#include "keeper/stream/pass_record.h"

namespace tessera {
namespace {

constexpr Duration kBetweenLooks = 100ms;
constexpr Duration kLongestWaitForBirth = 5s;

// Yields nothing if etcd did not answer.
Task<std::optional<bool>> has_a_view(Coordinator& coordinator, ShardId shard) {
  const auto entries = co_await coordinator.list(view_key(shard));
  co_return entries ? std::optional(!entries->empty()) : std::nullopt;
}

}  // namespace

void Splitter::follow_view(std::function<bool()> birth_is_due) {
  const View& view = owner_.view();
  if ((view.is_to_split() || !view.offspring.empty()) && !std::exchange(watches_, true))
    tasks_.spawn(watch_etcd(std::move(birth_is_due)));
}

Task<> Splitter::watch_etcd(std::function<bool()> birth_is_due) {
  while (!owner_.view().offspring.empty() && !(birth_is_due() && co_await see_to_birth()))
    co_await sleep_for(owner_.env(), kBetweenLooks);
  const ShardId elder = owner_.view().slice().child() - 1U;
  while (owner_.view().is_to_split() && !has_its_turn_) {
    has_its_turn_ = co_await has_a_view(owner_.context().coordinator, elder) == true;
    co_await sleep_for(owner_.env(), kBetweenLooks);
  }
  watches_ = has_its_turn_;
}

bool Splitter::may_bear_child() const {
  return !owner_.view().offspring.empty() &&
         ((owner_.is_spread() &&
           (owner_.is_shown_by_a_copy() || TESSERA_MUTANT(birth_in_the_parents_pause))) ||
          TESSERA_MUTANT(birth_before_quorum));
}

// Yields whether the child has served. Its servers then know of it, should etcd forget.
Task<bool> Splitter::see_to_birth() {
  const std::optional<View> child = offspring_of(owner_.view());
  // A power cut would undo a split that is only a draft, and leave two shards with the same keys.
  if (child_has_served_ || !child || !may_bear_child() || owner_.view().drafts != 0)
    co_return child_has_served_;
  Coordinator& coordinator = owner_.context().coordinator;
  const std::string key = view_key(child->shard);
  Coordinator::Transaction birth{.expects = {{key, ""}}, .puts = {{key, archive::encode(*child)}}};
  record_pause(*child, false, std::nullopt, birth);
  if (co_await coordinator.transact(std::move(birth))) TESSERA_PROBE("child born");
  const auto entries = co_await coordinator.list(key);
  co_return child_has_served_ = entries && archive::decode<View>(value_of(*entries)).value_or(View{}).active;
}

Task<bool> Splitter::forget_child() {
  View next = owner_.view();
  next.offspring.clear();
  return owner_.commit(std::move(next));
}

bool Splitter::ready() {
  const View& view = owner_.view();
  if (!has_its_turn_ || !view.is_to_split() || !view.active || !view.offspring.empty() || !is_aligned(view))
    return false;
  const auto is_in_reach = [&](const Column& column) { return owner_.if_up(column.member) != nullptr; };
  const auto can_be_dealt = [&](const SegmentState& state) {
    return (is_sorted(view, state.segment) || TESSERA_MUTANT(split_unsorted)) &&
           std::ranges::all_of(state.segment.columns, is_in_reach);
  };
  if (!std::ranges::all_of(view.copies, &Copy::complete) || !view.retired.empty() || view.accepts_losses() ||
      view.settles_losses() || !segments_.in_sync() || !segments_.estimated() ||
      !std::ranges::all_of(std::views::values(segments_.all()), can_be_dealt))
    return false;
  if (!owner_.context().board.read()->keepers_suffice) {
    owner_.complain(
        "it cannot split: the keepers have too few file descriptors for more shards (see ulimit)");
    return false;
  }
  if (publishable(lower_half(view, upper_half(view, {}))).size() >
      owner_.directory().room_for_view() / 16 * 15) {
    owner_.complain("it cannot split: its view has no room for its child's");
    return false;
  }
  return true;
}

// A server's first write to a page costs more than the copy, so it makes those before the pause.
Task<bool> Splitter::touch_heads() {
  constexpr uint64_t kPageBytes = 4 * kKiB;
  ChunkTable table;
  if (!co_await read_chunk_table(owner_, Copy(owner_.home()), table)) co_return false;
  const uint64_t unit_bytes = owner_.geometry().log_unit_bytes;
  const CopyOffset log = owner_.layout().log(RecordAddress{0});
  Round round;
  for (CopyOffset at{0}; at < log + (table.size() * unit_bytes); at += kPageBytes) {
    if (at >= log && ChunkEntry(table[(at - log) / unit_bytes]).free()) continue;
    for (const Copy& head : heads_) write_range(round, owner_, head, at, bytes_of(Word{}));
  }
  co_return co_await round;
}

Task<bool> Splitter::give_extents() {
  const View view = owner_.view();
  heads_ = view.copies;
  for (Copy& head : heads_) {
    if (co_await extents_.take_head(head)) continue;
    if (owner_.disturbed()) co_return false;
    has_lacked_room_ = !TESSERA_MUTANT(announcement_keeps_a_childs_room);
    owner_.complain("it cannot split: " + owner_.address_of(head) + " has no room for another log");
    co_return false;
  }
  if (!co_await touch_heads()) co_return false;
  const View child = upper_half(view, heads_);
  Extents::Places gifts;
  for (const Copy& copy : child.copies) {
    for (const uint32_t extent : copy.extents) gifts.emplace(copy.member, extent);
  }
  for (const auto& [id, state] : segments_.all()) {
    if (!is_its_own(child, state.segment)) continue;
    for (const Column& column : state.segment.columns) gifts.emplace(column.member, column.extent);
  }
  if (!TESSERA_MUTANT(split_without_gifts) && !co_await extents_.give(std::move(gifts))) co_return false;
  TESSERA_PROBE("extents given");
  co_return true;
}

Task<bool> Splitter::give_log(Copy from, Copy to) {
  ChunkTable table;
  if (!co_await read_chunk_table(owner_, from, table)) co_return false;
  if (TESSERA_MUTANT(split_without_log)) std::ranges::fill(table, Word{});
  Transferred done;
  co_return co_await transfer_log(owner_, from, std::move(table), {std::move(to)}, done, {}, nullptr);
}

// With this word, gets go on from the child's copies although it has no keeper. It names no view, since
// clients find the child's in the parent's. The CAS fails if it comes after the child's keeper.
Task<bool> Splitter::show_pause(ShardId child, Copy copy) {
  if (!owner_.reaches(copy)) co_return false;
  const EpochWord paused{.epoch = owner_.view().epoch,
                         .paused = 1,
                         .lapses = owner_.servers().settled(*owner_.view().member(copy.member))};
  EpochWord before;
  Round reading;
  reading.read(owner_.link(copy), Directory::signs(child), mutable_bytes_of(before));
  if (!co_await reading) co_return false;
  if (corrected(before).revision != 0) co_return true;
  Word found;
  Round writing;
  writing.cas(owner_.link(copy), Directory::signs(child), as_word(before), with_word_check(as_word(paused)),
              found);
  co_return co_await writing;
}

// Each copy passes on its own log. A write in doubt may know that its record has reached just that one.
Task<bool> Splitter::finish(View& next) {
  View child = upper_half(next, heads_);
  View parent = lower_half(next, child);
  bool good = true;
  TaskGroup writes(owner_.env());
  for (size_t i = 0; i < heads_.size(); ++i) writes.spawn(give_log(next.copies[i], heads_[i]), good);
  for (const Copy& head : heads_) writes.spawn(show_pause(child.shard, head), good);
  writes.spawn(segments_.write_to(heads_), good);
  writes.spawn(give_guarded(owner_, child.shard, next.copies), good);
  co_await writes.join();
  if (!good) co_return false;
  segments_.save_estimate_for(parent);
  segments_.save_estimate_for(child);

  std::vector<std::pair<Link*, Member>> servers;
  for (const Member& member : next.members) {
    if (member.up) servers.emplace_back(&owner_.link({.member = member.id}), member);
  }
  if (!co_await leave_first_receipts(owner_.directory(), child.shard, std::move(servers))) co_return false;
  TESSERA_PROBE("child's log given");
  next = std::move(parent);
  co_return true;
}

Task<bool> await_birth(Env& env, Coordinator& coordinator, ShardId shard) {
  const Time end = env.now() + kLongestWaitForBirth;
  bool has_waited = false;
  for (; env.now() < end && co_await has_a_view(coordinator, shard) == false; has_waited = true)
    co_await sleep_for(env, kBetweenLooks);
  co_return has_waited;
}

}  // namespace tessera
