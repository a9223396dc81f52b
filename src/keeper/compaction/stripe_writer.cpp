#include "keeper/compaction/stripe_writer.h"

#include "base/invariant.h"
#include "format/guard.h"
#include "format/offspring.h"
#include "format/page_key.h"
#include "keeper/compaction/save_slots.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

constexpr uint64_t kCellsAtOnce = 128;  // The largest slice of SpareLinks.
constexpr size_t kRecordsAhead = 2;

void prefetch_record(Bytes bytes) { pool::prefetch(bytes.data(), std::min(bytes.size(), 2 * kKiB)); }

// Of a piece of some work, which lies between those shares of it. A round plans to take three quarters of its
// time, and so do the pieces together.
Time deadline_of_piece(Time start, Time deadline, double from, double to) {
  if (deadline == Time::max() || deadline <= start) return deadline;
  return start + std::chrono::duration_cast<Duration>((deadline - start) * (to - (from / 4)));
}

}  // namespace

Task<StripeWriter::Result> StripeWriter::move_live(std::span<const Candidate> candidates, Hand* hand) {
  const Result result = co_await copy_and_publish(candidates, hand);
  for (const SegmentTail::Run& run : std::exchange(runs_, {})) tail_->release(run);
  co_return result;
}

void StripeWriter::note_record(ShardOwner& on, const Record& record, SlotAt slot, Move& move) {
  move.expires_at_ms = record.expires_at_ms;
  move.is_pending = is_pending(record);
  if (move.is_pending) pending_.emplace_back(slot, record.key);
  move.is_page = is_page(record.key) && !record.ghost;
  if (move.is_page) pages_.push_back(record.key);
  move.overwrites = move.from_log && record.version - record.replaced <= kEmptySlotJump;
  if (move.from_log)
    move.deed = Deed::for_slot(KeyHash(record.key, on.geometry().hash_seed).identity(), slot.slot);
}

// Fills `moves_` with the candidates that are live.
StripeWriter::Result StripeWriter::choose_moves(ShardOwner& on, std::span<const Candidate> candidates,
                                                std::span<const SlotAt> slots) {
  Result result = Result::kMoved;
  std::vector<Move>& moves = moves_;
  moves.clear();
  expired_.clear();
  pending_.clear();
  pages_.clear();
  dead_bytes_ = 0;
  const int64_t wall_ms = on.cluster_ms();
  std::vector<Move> already_moved;
  for (size_t i = 0; i < candidates.size(); ++i) {
    prefetch_header(candidates, i);
    const auto& [bytes, address] = candidates[i];
    const auto [index, live] = slots[i];
    const Record header = RecordCodec::peek(bytes.data());
    if (!live.intact()) {
      on.suspect_slots().insert(index);
      return Result::kDamagedSlot;
    }
    if (live.version() != header.version) dead_bytes_ += bytes.size();
    // By version, wherever the slot points: a checkpoint may point here although the live slot does not.
    if (live.version() != header.version || (live.lost() && !in_log(owner_.geometry(), address))) continue;
    if (!live.full()) {
      if (!TESSERA_MUTANT(drop_tombstones)) moves.push_back({index, live});
      continue;
    }
    // An interrupted move leaves a record in two places. Copying both would keep both alive for ever.
    if (live.address() != address && !in_log(owner_.geometry(), live.address())) {
      TESSERA_PROBE("record moved already");
      already_moved.push_back({index, live});
      continue;
    }
    // A rehash drops claims, so it gives out again the number of a record that was logged and never
    // published. A published record has only one place in the log.
    const bool from_log = in_log(owner_.geometry(), address);
    if (from_log && live.address() != address && !TESSERA_MUTANT(fold_by_number)) continue;
    Move move{index, live, bytes, 0, from_log, address};
    if (sorts_) move.slice = label_for(on.view(), RecordCodec::peek_key(bytes));
    if (move.from_log || live.expires()) {
      const auto record = owner_.codec().decode(
          bytes, move.from_log ? RecordCodec::Place::kLog : RecordCodec::Place::kStripe);
      if (!record && live.address() == address) result = Result::kDamagedRecord;
      if (!record) continue;
      note_record(on, *record, slots[i], move);
      if (record->expired(wall_ms)) {
        expired_.push_back({slots[i], *record, moves.size()});
        // If it has to be moved after all, it must not count as garbage at once, and so be moved again.
        move.expires_at_ms = wall_ms + Reaper::kTryAgainMs;
      }
    }
    moves.push_back(move);
  }

  // These only bring the checkpoints into line. They go first, in case the other place is moved here too.
  moves.insert(moves.begin(), already_moved.begin(), already_moved.end());
  for (Reaper::Key& key : expired_) key.origin += already_moved.size();
  return result;
}

Task<bool> StripeWriter::find_moves(ShardOwner& on, std::span<const Candidate> candidates, Result& result) {
  std::vector<SlotAt> slots;
  if (!co_await read_live_slots(on, &on == &owner_ ? &segments_ : nullptr, candidates, slots))
    co_return false;
  result = choose_moves(on, candidates, slots);
  co_return true;
}

Task<StripeWriter::Result> StripeWriter::copy_and_publish(std::span<const Candidate> candidates, Hand* hand) {
  const uint64_t releases = segments_.slot_lock().releases();
  Result result = Result::kInterrupted;
  sorts_ = owner_.view().is_to_split();
  const Errand find = [&](ShardOwner& on) { return find_moves(on, candidates, result); };
  if (!co_await run_on(hand, owner_, find)) co_return Result::kInterrupted;
  // A hand can neither tell damage from drift, nor report it.
  if (hand != nullptr && result == Result::kDamagedSlot && !co_await find(owner_))
    co_return Result::kInterrupted;
  if (result == Result::kDamagedSlot) co_return result;
  std::vector<Move>& moves = moves_;
  co_await drop_expired();
  if (held_back_ != nullptr) hold_back(moves);
  if (!co_await drop_unpublished_copies(moves)) co_return Result::kInterrupted;
  // Those without bytes have the label 0, and so stay first.
  if (sorts_)
    std::ranges::sort(moves, {}, [](const Move& move) { return std::pair(move.slice, move.old_address); });
  if (const Result written = co_await write_stripes(moves, hand); written != Result::kMoved)
    co_return written;
  std::erase_if(moves, [](const Move& move) { return move.dropped; });
  TESSERA_PROBE("stripes written");
  if (moves.empty()) co_return result;
  // Writers with hands share the lock, unless a record is in two places. Each then reads its slots again on
  // the one connection to the home, and queues its checkpoints as soon as that is answered. So the
  // checkpoints get a slot's versions in the order in which the home showed them.
  const auto is_in_one_place = [](const Move& move) {
    return move.bytes.empty() ? !move.live.full() : move.live.address() == move.old_address;
  };
  const bool shares = hand != nullptr && std::ranges::all_of(moves, is_in_one_place);
  AsyncMutex& lock = segments_.slot_lock();
  const auto guard = co_await (shares ? lock.lock_shared() : lock.lock());
  if ((shares || lock.releases() != releases) && !TESSERA_MUTANT(publish_stale_slots)) {
    if (const Result read = co_await read_slots_again(moves); read != Result::kMoved) co_return read;
  }
  if (shares && !std::ranges::all_of(moves, is_in_one_place)) co_return Result::kInterrupted;
  if (!TESSERA_MUTANT(free_before_ckpt) && !co_await write_checkpoints(moves)) co_return Result::kInterrupted;
  TESSERA_PROBE("checkpoints written");
  co_return co_await move_live_slots(moves) ? result : Result::kInterrupted;
}

// Padding is garbage. If it came near the share for which an idle shard cleans a segment, each cleaning would
// call for the next.
void StripeWriter::hold_back(std::vector<Move>& moves) {
  constexpr uint64_t kBytesForOneOfPadding = 128;
  const uint32_t k = std::max(widest_k(owner_.view(), extents_.free_extents()), 1U);
  const uint64_t stripe_bytes = uint64_t{k} * owner_.geometry().cell_bytes;
  uint64_t bytes = 0;
  for (const Move& move : moves) bytes += move.bytes.size();
  for (; round_up(bytes, stripe_bytes) - bytes > bytes / kBytesForOneOfPadding; moves.pop_back()) {
    if (moves.back().bytes.empty()) return;
    held_back_->push_back({moves.back().bytes, moves.back().old_address});
    bytes -= moves.back().bytes.size();
  }
}

Task<> StripeWriter::drop_expired() {
  if (reaper_ == nullptr) co_return;
  for (const auto& [seen, key] : pending_) reaper_->leftovers().note(seen, key);
  for (const Bytes key : pages_) reaper_->orphans().note(key);
  if (expired_.empty()) co_return;
  co_await reaper_->reap(expired_);
  for (const Reaper::Key& key : expired_) moves_[key.origin].dropped = key.gone;
  std::erase_if(moves_, [](const Move& move) { return move.dropped; });
}

// An interrupted fold leaves copies in stripes while the live slots still point into the log. Such a copy
// matters only if a checkpoint points at it. Moving the others would take room, and where there is none, a
// segment that holds nothing else could never be freed. But nobody can ask a retired copy where it points.
Task<bool> StripeWriter::drop_unpublished_copies(std::vector<Move>& moves) {
  const auto is_copy = [&](const Move& move) {
    return !move.bytes.empty() && !move.from_log && in_log(owner_.geometry(), move.live.address());
  };
  if (std::ranges::none_of(moves, is_copy) || saved_slots_ != nullptr) co_return true;
  std::vector<bool> needed(moves.size());
  for (const Copy& standby : owner_.standbys()) {
    const Word mask = standby.mask();
    std::vector<Word> stored(moves.size());
    Round round;
    for (size_t i = 0; i < moves.size(); ++i) {
      if (is_copy(moves[i]))
        read_slot(round, owner_, owner_.link(standby), standby, moves[i].index, stored[i]);
    }
    if (!co_await round) co_return false;
    for (size_t i = 0; i < moves.size(); ++i) {
      const Slot saved(stored[i] ^ mask);
      // A damaged checkpoint may have pointed here.
      needed[i] = needed[i] || !saved.intact() || (saved.full() && saved.address() == moves[i].old_address);
    }
  }
  size_t left = 0;
  for (size_t i = 0; i < moves.size(); ++i) {
    if ((needed[i] && !TESSERA_MUTANT(drop_saved_copy)) || !is_copy(moves[i])) moves[left++] = moves[i];
  }
  if (left < moves.size()) TESSERA_PROBE("unpublished copy dropped");
  moves.resize(left);
  co_return true;
}

// Another job has changed slots since these were read. It may have saved a later version in the checkpoints,
// or moved a record and freed its old place, and neither may be undone.
Task<StripeWriter::Result> StripeWriter::read_slots_again(std::vector<Move>& moves) {
  const Copy& home = owner_.home();
  Link& link = owner_.link(home);
  const Word mask = home.mask();
  std::vector<Word> stored(moves.size());
  Round round;
  for (size_t i = 0; i < moves.size(); ++i) read_slot(round, owner_, link, home, moves[i].index, stored[i]);
  if (!co_await round) co_return Result::kInterrupted;
  size_t left = 0;
  for (size_t i = 0; i < moves.size(); ++i) {
    const Slot live(stored[i] ^ mask);
    if (!live.intact()) co_return Result::kDamagedSlot;
    // The next try finds out whether it is damaged or much written.
    if (!live.fits(moves[i].live.version())) co_return Result::kInterrupted;
    if (live.version() != moves[i].live.version()) continue;
    moves[left] = moves[i];
    moves[left++].live = live;
  }
  moves.resize(left);
  co_return Result::kMoved;
}

Task<bool> StripeWriter::take_back(std::span<const Candidate> candidates, std::optional<uint32_t> from) {
  const auto guard = co_await segments_.slot_lock().lock();
  std::vector<SlotAt> slots;
  if (!co_await read_live_slots(owner_, &segments_, candidates, slots)) co_return false;
  moves_.clear();
  for (size_t i = 0; i < candidates.size(); ++i) {
    const auto& [bytes, address] = candidates[i];
    const auto [index, live] = slots[i];
    const Record header = RecordCodec::peek(bytes.data());
    if (!live.intact() || !live.full() || live.lost() || live.version() != header.version ||
        in_log(owner_.geometry(), live.address()))
      continue;
    // Where the live slot never moved, a checkpoint may have.
    if (!from || live.address() == address || segment_place(owner_.geometry(), live.address()).id == from)
      moves_.push_back({.index = index, .live = live, .bytes = bytes, .new_address = address});
  }
  co_return co_await write_checkpoints(moves_) && co_await move_live_slots(moves_);
}

Task<StripeWriter::Result> StripeWriter::write_stripes(std::span<Move> moves, Hand* hand) {
  const Geometry& geometry = owner_.geometry();
  for (;;) {
    while (!moves.empty() && moves.front().bytes.empty()) moves = moves.subspan(1);
    if (moves.empty()) co_return Result::kMoved;
    uint64_t size = 0;
    size_t count = 0;
    const uint8_t slice = moves.front().slice;
    const auto has_more = [&] { return count < moves.size() && moves[count].slice == slice; };
    const auto run = co_await tail_->reserve(moves.front().bytes.size(), slice, [&](uint64_t room) {
      for (; has_more() && size + moves[count].bytes.size() <= room; ++count)
        size += moves[count].bytes.size();
      return std::pair(size, has_more());
    });
    // A server that has just failed takes its room with it, until the view has caught up.
    if (!run && (!segments_.in_sync() || owner_.disturbed())) co_return Result::kInterrupted;
    if (!run) {
      Move& move = moves.front();
      const uint32_t k = widest_k(owner_.view(), extents_.free_extents());
      if (!move.from_log || move.bytes.size() <= k * geometry.extent_bytes) co_return Result::kNoRoom;
      TESSERA_PROBE("record left in the log");
      left_in_log_.push_back(move.old_address);
      move.dropped = true;
      moves = moves.subspan(1);
      continue;
    }

    runs_.push_back(*run);
    const std::span<Move> taken = moves.first(count);
    give_addresses(*run, taken);
    const Segment segment = run->state->segment;
    const bool sent = co_await run_on(
        hand, owner_, [&](ShardOwner& on) { return pack_and_send(on, segment, *run, taken); });
    if (!co_await tail_->finish(*run, sent)) co_return Result::kInterrupted;
    owner_.count(moved_bytes_, size);
    moves = moves.subspan(count);
  }
}

void StripeWriter::give_addresses(const SegmentTail::Run& run, std::span<Move> moves) {
  SegmentState& state = *run.state;
  const int64_t wall_ms = owner_.cluster_ms();
  RecordAddress next = segment_address(
      owner_.geometry(), {state.segment.id, run.first * state.segment.stripe_bytes(owner_.geometry())});
  for (Move& move : moves) {
    if (move.expires_at_ms != 0) state.note_expiry(move.expires_at_ms, move.bytes.size(), wall_ms);
    if (move.is_pending && !TESSERA_MUTANT(keeper_forgets_intents))
      state.note_expiry(wall_ms + Leftovers::kNamedAgainAfterMs, 1, wall_ms);
    if (move.is_page) state.note_expiry(wall_ms + Orphans::kNamedAgainAfterMs, 1, wall_ms);
    move.new_address = std::exchange(next, next + move.bytes.size());
  }
}

// A stripe's parity is computed as soon as it is full, while it is still cached. Stripes that leave in slices
// anyway are packed a few at a time, in memory that stays cached too.
Task<bool> StripeWriter::pack_and_send(ShardOwner& on, const Segment& segment, SegmentTail::Run run,
                                       std::span<const Move> moves) {
  const uint64_t cell_bytes = on.geometry().cell_bytes;
  const uint64_t stripe_bytes = segment.k * cell_bytes;
  const uint64_t parity_bytes = on.geometry().m * cell_bytes;
  const Time start = on.env().now();
  const uint64_t at_once = start < gives_way_until_
                               ? std::min<uint64_t>(kCellsAtOnce / segment.columns.size(), run.stripes)
                               : run.stripes;
  uint64_t largest = 0;
  for (const Move& move : moves) largest = std::max(largest, move.bytes.size());
  data_ = data_room_.resize((at_once * stripe_bytes) + largest);
  parity_ = parity_room_.resize(at_once * parity_bytes);

  uint64_t offset = 0;
  for (uint32_t done = 0; done < run.stripes;) {
    const SegmentTail::Run piece{
        .first = run.first + done,
        .stripes = static_cast<uint32_t>(std::min<uint64_t>(at_once, run.stripes - done))};
    const uint64_t size = piece.stripes * stripe_bytes;
    ErasureCode& code = on.reader().code(segment);
    uint64_t encoded = 0;
    const auto encode_up_to = [&](uint64_t end) {
      for (; (encoded + 1) * stripe_bytes <= end; ++encoded)
        code.encode_stripe(cell_bytes, &data_[encoded * stripe_bytes], &parity_[encoded * parity_bytes]);
    };
    for (; !moves.empty() && offset < size; moves = moves.subspan(1)) {
      if (moves.size() > kRecordsAhead) prefetch_record(moves[kRecordsAhead].bytes);
      const Move& move = moves.front();
      if (move.bytes.empty()) continue;
      // No checksum covers the zeros behind a record, so they are not copied.
      const Bytes record = move.bytes.substr(0, RecordCodec::peek_size(move.bytes.data()));
      std::fill_n(append(&data_[offset], record), move.bytes.size() - record.size(), 0);
      if (move.from_log) RecordCodec::move_to_stripe(&data_[offset]);
      offset += move.bytes.size();
      encode_up_to(std::min(offset, size));
    }
    if (offset < size) {
      std::ranges::fill(data_.subspan(offset, size - offset), 0);
      store(&data_[offset], on.codec().padding_mark((piece.first * stripe_bytes) + offset));
      offset = size;
    }
    encode_up_to(size);
    const double from = 1.0 * done / run.stripes;
    done += piece.stripes;
    const Time until = deadline_of_piece(start, gives_way_until_, from, 1.0 * done / run.stripes);
    if (!co_await send_stripes(on, segment, piece, until)) co_return false;
    // The rest would be in vain, and in a failover's way.
    if (done < run.stripes && on.disturbed()) co_return false;
    // The rest of a record that did not fit.
    offset -= size;
    std::memmove(data_.data(), data_.data() + size, offset);
  }
  co_return true;
}

Task<bool> StripeWriter::send_stripes(ShardOwner& on, const Segment& segment, SegmentTail::Run run,
                                      Time gives_way_until) {
  const Geometry& geometry = on.geometry();
  std::vector<Link*> links;
  for (const Column& column : segment.columns) links.push_back(on.if_up(column.member));
  if (std::ranges::count(links, nullptr) != 0) co_return false;

  SpareRound round(&on.spare(), gives_way_until);
  for (uint64_t stripe = 0; stripe < run.stripes; ++stripe) {
    for (uint32_t column = 0; column < links.size(); ++column) {
      const char* cell = column < segment.k
                             ? &data_[((stripe * segment.k) + column) * geometry.cell_bytes]
                             : &parity_[((stripe * geometry.m) + column - segment.k) * geometry.cell_bytes];
      const uint64_t offset = (run.first + stripe) * geometry.cell_bytes;
      round.write(*links[column], on.reader().address(segment.columns[column], offset),
                  {cell, geometry.cell_bytes});
    }
  }
  TESSERA_PROBE("stripes sent");
  co_return co_await round.carry();
}

// Whether these bytes lie in stripes that have been written in full.
bool StripeWriter::is_written(RecordAddress address, uint64_t size) const {
  const SegmentPlace place = segment_place(owner_.geometry(), address);
  const SegmentState* state = segments_.find(place.id);
  return state != nullptr && place.offset + size <= state->filled_bytes(owner_.geometry());
}

// This never lowers a version: a checkpoint holds only what the live index showed earlier.
Task<bool> StripeWriter::write_checkpoints(std::span<const Move> moves) {
  std::vector<SlotAt> slots;
  slots.reserve(moves.size());
  for (const Move& move : moves) {
    TESSERA_INVARIANT(7, move.bytes.empty() || is_written(move.new_address, move.bytes.size()),
                      owner_.shard(), move.index, move.new_address);
    if (TESSERA_MUTANT(ckpt_strictly_higher) && !move.from_log && !move.bytes.empty()) continue;
    const Slot moved = move.bytes.empty() ? move.live : move.live.with_address(move.new_address);
    slots.push_back({move.index, moved.full() && moved.claims() == 0 ? moved : moved.with_claims(0)});
    // It counts only once the standby is the home, and so after a replay, which frees the number.
    if (move.deed == Deed() || !owner_.layout().has_deed(move.index)) continue;
    for (const Copy& standby : owner_.standbys()) {
      owner_.link(standby).write(owner_.layout().locate(standby, owner_.layout().deed(move.index)),
                                 bytes_of(move.deed));
    }
  }
  const std::optional<int64_t> growth = co_await save_slots(owner_, segments_, slots);
  if (!growth) co_return false;
  growth_ += *growth;
  segments_.note_replaced_keys(
      std::ranges::count_if(moves, [](const Move& move) { return move.overwrites || !move.live.full(); }));
  if (saved_slots_ != nullptr) saved_slots_->insert(saved_slots_->end(), slots.begin(), slots.end());
  co_return true;
}

Task<bool> StripeWriter::move_live_slots(std::vector<Move>& moves) {
  const Copy& home = owner_.home();
  Link& link = owner_.link(home);
  const Word mask = home.mask();
  std::erase_if(moves, [](const Move& move) { return move.bytes.empty(); });
  while (!moves.empty()) {
    std::vector<Word> before(moves.size());
    Round round;
    for (size_t i = 0; i < moves.size(); ++i) {
      const Move& move = moves[i];
      round.cas(link, owner_.layout().locate(home, owner_.layout().slot(move.index)), move.live.word() ^ mask,
                move.live.with_address(move.new_address).word() ^ mask, before[i]);
    }
    if (!co_await round) co_return false;
    // A claim does not end a version, so such a slot must still be moved.
    size_t left = 0;
    for (size_t i = 0; i < moves.size(); ++i) {
      // Only now can a rehash read the new address.
      if (!TESSERA_MUTANT(rehash_misses_moves)) owner_.slot_watch().note(moves[i].index);
      const Slot found(before[i] ^ mask);
      if (found == moves[i].live || found.version() != moves[i].live.version() || !found.intact()) continue;
      TESSERA_PROBE("slot claimed while it was moved");
      moves[left] = moves[i];
      moves[left++].live = found;
    }
    moves.resize(left);
  }
  co_return true;
}

}  // namespace tessera
