#include "upkeep/packer.h"

#include "base/check.h"
#include "upkeep/placement.h"

namespace tessera {

Task<bool> read_live_slots(Tenure& tenure, std::span<const Candidate> candidates, std::vector<Slot>& slots) {
  const Copy& home = tenure.home();
  Link& link = tenure.link(home);
  const Word mask = home.mask();
  std::vector<Word> stored(candidates.size(), mask);
  Round round;
  for (size_t i = 0; i < candidates.size(); ++i) {
    const uint32_t index = RecordCodec::peek(candidates[i].bytes.data()).slot;
    if (index < tenure.layout().slots()) read_slot(round, tenure, link, home, index, stored[i]);
  }
  if (!co_await round) co_return false;
  slots.clear();
  slots.reserve(stored.size());
  for (const Word word : stored) slots.emplace_back(word ^ mask);
  co_return true;
}

Task<Packer::Result> Packer::move_live(std::span<const Candidate> candidates) {
  std::vector<Slot> slots;
  if (!co_await read_live_slots(tenure_, candidates, slots)) co_return Result::kInterrupted;

  Result result = Result::kMoved;
  std::vector<Move>& moves = moves_;
  moves.clear();
  std::vector<Move> already_moved;
  for (size_t i = 0; i < candidates.size(); ++i) {
    const auto& [bytes, address] = candidates[i];
    const Slot live = slots[i];
    const Record header = RecordCodec::peek(bytes.data());
    if (!live.intact()) co_return Result::kDamagedSlot;
    // By version, wherever the slot points: a checkpoint may point here although the live slot does not.
    if (live.version() != header.version) continue;
    if (TESSERA_MUTANT(live_by_address) && live.full() && live.address() != address) continue;
    if (!live.full()) {
      if (!TESSERA_MUTANT(drop_tombstones)) moves.push_back({header.slot, live});
      continue;
    }
    // An interrupted move leaves a record in two places. Copying both would keep both alive for ever.
    if (live.address() != address && !in_log(tenure_.geometry(), live.address())) {
      TESSERA_PROBE("record moved already");
      already_moved.push_back({header.slot, live});
      continue;
    }
    Move move{header.slot, live, bytes, 0, in_log(tenure_.geometry(), address)};
    if (move.from_log || live.expires()) {
      const auto record = tenure_.codec().decode(
          bytes, move.from_log ? RecordCodec::Place::kLog : RecordCodec::Place::kStripe);
      // A torn record was never published, but a replay may have let another take its number.
      if (!record && live.address() == address) result = Result::kDamagedRecord;
      if (!record) continue;
      move.expires_at_ms = record->expires_at_ms;
    }
    moves.push_back(move);
  }

  // These only bring the checkpoints into line. They go first, in case the other place is moved here too.
  moves.insert(moves.begin(), already_moved.begin(), already_moved.end());

  if (const Result written = co_await write_stripes(moves); written != Result::kMoved) co_return written;
  TESSERA_PROBE("stripes written");
  if (TESSERA_MUTANT(free_before_ckpt))
    co_return co_await move_live_slots(moves) ? result : Result::kInterrupted;
  if (!co_await write_checkpoints(moves)) co_return Result::kInterrupted;
  TESSERA_PROBE("checkpoints written");
  co_return co_await move_live_slots(moves) ? result : Result::kInterrupted;
}

Task<bool> Packer::take_back(std::span<const Candidate> candidates) {
  std::vector<Slot> slots;
  if (!co_await read_live_slots(tenure_, candidates, slots)) co_return false;
  moves_.clear();
  for (size_t i = 0; i < candidates.size(); ++i) {
    const auto& [bytes, address] = candidates[i];
    const Slot live = slots[i];
    const Record header = RecordCodec::peek(bytes.data());
    if (live.intact() && live.full() && !live.lost() && live.version() == header.version &&
        !in_log(tenure_.geometry(), live.address()))
      moves_.push_back({.index = header.slot, .live = live, .bytes = bytes, .new_address = address});
  }
  co_return co_await write_checkpoints(moves_) && co_await move_live_slots(moves_);
}

bool Packer::can_append(const SegmentState& state) const {
  return !state.doomed && !state.damaged &&
         std::ranges::all_of(state.segment.columns, [&](const Column& column) {
           return tenure_.if_up(column.member) != nullptr && is_eligible(tenure_.view(), column.member);
         });
}

std::optional<Segment> Packer::plan_segment(uint64_t record_bytes) const {
  const View& view = tenure_.view();
  const Geometry& geometry = tenure_.geometry();
  auto free = extents_.free_extents();
  // A record that is too large for so few servers stays in the log, where it is safe. Two columns on one
  // server would not be.
  const uint32_t k = widest_k(view, free);
  if (record_bytes > k * geometry.extent_bytes) return std::nullopt;
  auto segment = place_segment(view, k, free);
  size_t entries = segments_.all().size() + 1;
  for (uint32_t spare_k = 0; segment && reserve_ == Reserve::kLeave && spare_k < geometry.k; ++entries) {
    const auto spare = place_segment(view, widest_k(view, free), free);
    if (!spare) return std::nullopt;
    spare_k += spare->k;
  }
  return entries <= geometry.max_segments ? segment : std::nullopt;
}

// Each fault leaves a segment unfinished, which must not use up the reserve. Whoever wrote past its last
// stripe has been cut since.
SegmentState* Packer::reopen_segment(uint64_t record_bytes) {
  const Geometry& geometry = tenure_.geometry();
  // Only cleaning takes the table's last entry. If it was interrupted, it needs that room to free another.
  if (reserve_ == Reserve::kLeave && segments_.all().size() >= geometry.max_segments) return nullptr;
  SegmentState* best = nullptr;
  uint64_t most_room = record_bytes - 1;
  for (auto& [id, state] : segments_.all()) {
    const uint64_t room = state.segment.capacity(geometry) - state.filled_bytes(geometry);
    if (room <= most_room || !can_append(state)) continue;
    best = &state;
    most_room = room;
  }
  if (best != nullptr) TESSERA_PROBE("segment reopened");
  return best;
}

Task<SegmentState*> Packer::open_segment(uint64_t record_bytes) {
  if (SegmentState* state = open_ ? segments_.find(*open_) : nullptr; state != nullptr && state->open) {
    if (can_append(*state)) co_return state;
    state->open = false;
  }
  if (!extents_.plentiful()) co_await extents_.refresh();
  auto planned = plan_segment(record_bytes);
  if (!planned) {
    SegmentState* state = reopen_segment(record_bytes);
    if (state != nullptr) open_ = state->segment.id;
    co_return state;
  }
  Segment& segment = *planned;
  if (segment.k < tenure_.geometry().k) TESSERA_PROBE("narrow segment");
  bool good = true;
  TaskGroup takes(tenure_.env());
  for (Column& column : segment.columns) takes.spawn(extents_.take_block(column), good);
  co_await takes.join();
  SegmentState* state = good ? segments_.add(segment) : nullptr;
  if (state == nullptr) {
    extents_.ask_for_sweep();
    co_return nullptr;
  }
  open_ = state->segment.id;
  co_return co_await segments_.save(*open_) ? state : nullptr;
}

Task<Packer::Result> Packer::write_stripes(std::span<Move> moves) {
  const Geometry& geometry = tenure_.geometry();
  for (;;) {
    while (!moves.empty() && moves.front().bytes.empty()) moves = moves.subspan(1);
    if (moves.empty()) co_return Result::kMoved;
    SegmentState* state = co_await open_segment(moves.front().bytes.size());
    if (state == nullptr) co_return segments_.in_sync() ? Result::kNoRoom : Result::kInterrupted;

    const uint64_t start = state->filled_bytes(geometry);
    const uint64_t capacity = state->segment.capacity(geometry);
    const uint64_t stripe_bytes = state->segment.stripe_bytes(geometry);
    uint64_t size = 0;
    size_t count = 0;
    for (; count < moves.size() && start + size + moves[count].bytes.size() <= capacity; ++count) {
      size += moves[count].bytes.size();
    }
    const uint64_t stripes = divide_up(size, stripe_bytes);
    pack(*state, moves.first(count), stripes);
    if (!co_await send_stripes(state->segment, stripes)) {
      // Some columns may hold part of these stripes. Nothing points at them, and nothing ever will.
      state->open = false;
      co_return Result::kInterrupted;
    }
    moved_bytes_ += size;
    moves = moves.subspan(count);
    state->segment.stripes += static_cast<uint32_t>(stripes);
    state->segment.packed = !moves.empty();
    state->open = moves.empty();
    if (!co_await segments_.save(state->segment.id)) co_return Result::kInterrupted;
  }
}

// A stripe's parity is computed as soon as it is full, while it is still cached.
void Packer::pack(SegmentState& state, std::span<Move> moves, uint64_t stripes) {
  const Geometry& geometry = tenure_.geometry();
  const uint64_t start = state.filled_bytes(geometry);
  const uint64_t stripe_bytes = state.segment.stripe_bytes(geometry);
  const uint64_t parity_bytes = geometry.m * geometry.cell_bytes;
  const int64_t wall_ms = tenure_.env().wall_ms();
  data_ = data_room_.resize(stripes * stripe_bytes);
  parity_ = parity_room_.resize(stripes * parity_bytes);
  ErasureCode& code = tenure_.reader().code(state.segment);
  uint64_t encoded = 0;
  const auto encode_up_to = [&](uint64_t end) {
    for (; (encoded + 1) * stripe_bytes <= end; ++encoded)
      code.encode_stripe(geometry.cell_bytes, &data_[encoded * stripe_bytes],
                         &parity_[encoded * parity_bytes]);
  };

  uint64_t offset = 0;
  for (Move& move : moves) {
    if (move.bytes.empty()) continue;
    append(&data_[offset], move.bytes);
    if (move.from_log) RecordCodec::move_to_stripe(&data_[offset]);
    if (move.expires_at_ms != 0) state.note_expiry(move.expires_at_ms, move.bytes.size(), wall_ms);
    move.new_address = segment_address(geometry, {state.segment.id, start + offset});
    offset += move.bytes.size();
    encode_up_to(offset);
  }
  std::ranges::fill(data_.subspan(offset), 0);
  if (offset < data_.size()) store(&data_[offset], tenure_.codec().padding_mark(start + offset));
  encode_up_to(data_.size());
}

Task<bool> Packer::send_stripes(const Segment& segment, uint64_t stripes) {
  const Geometry& geometry = tenure_.geometry();
  std::vector<Link*> links;
  for (const Column& column : segment.columns) links.push_back(tenure_.if_up(column.member));
  if (std::ranges::count(links, nullptr) != 0) co_return false;

  Round round;
  for (uint64_t stripe = 0; stripe < stripes; ++stripe) {
    for (uint32_t column = 0; column < links.size(); ++column) {
      const char* cell = column < segment.k
                             ? &data_[((stripe * segment.k) + column) * geometry.cell_bytes]
                             : &parity_[((stripe * geometry.m) + column - segment.k) * geometry.cell_bytes];
      const uint64_t offset = (segment.stripes + stripe) * geometry.cell_bytes;
      round.write(*links[column], tenure_.reader().address(segment.columns[column], offset),
                  {cell, geometry.cell_bytes});
    }
  }
  TESSERA_PROBE("stripes sent");
  co_return co_await round;
}

// This never lowers a version: a checkpoint holds only what the live index showed earlier.
Task<bool> Packer::write_checkpoints(std::span<const Move> moves) {
  const auto checkpoint = [](const Move& move) {
    return (move.bytes.empty() ? move.live : move.live.with_address(move.new_address)).with_claims(0);
  };
  const Copy* counted = segments_.counted_copy();
  std::vector<Word> replaced(moves.size());
  Round round;
  for (const Copy& standby : tenure_.standbys()) {
    Link& link = tenure_.link(standby);
    for (size_t i = 0; i < moves.size(); ++i) {
      if (&standby == counted) read_slot(round, tenure_, link, standby, moves[i].index, replaced[i]);
      if (TESSERA_MUTANT(ckpt_strictly_higher) && !moves[i].from_log && !moves[i].bytes.empty()) continue;
      write_slot(round, tenure_, link, standby, moves[i].index, checkpoint(moves[i]));
    }
  }
  if (!co_await round) {
    segments_.recount();
    co_return false;
  }
  if (counted == nullptr) co_return true;
  const Word mask = counted->mask();
  for (size_t i = 0; i < moves.size(); ++i)
    segments_.replace(moves[i].index, Slot(replaced[i] ^ mask), checkpoint(moves[i]));
  co_return true;
}

Task<bool> Packer::move_live_slots(std::vector<Move>& moves) {
  const Copy& home = tenure_.home();
  Link& link = tenure_.link(home);
  const Word mask = home.mask();
  std::erase_if(moves, [](const Move& move) { return move.bytes.empty(); });
  while (!moves.empty()) {
    std::vector<Word> before(moves.size());
    Round round;
    for (size_t i = 0; i < moves.size(); ++i) {
      const Move& move = moves[i];
      round.cas(link, tenure_.layout().locate(home, tenure_.layout().slot(move.index)),
                move.live.word() ^ mask, move.live.with_address(move.new_address).word() ^ mask, before[i]);
    }
    if (!co_await round) co_return false;
    // A claim does not end a version, so such a slot must still be moved.
    size_t left = 0;
    for (size_t i = 0; i < moves.size(); ++i) {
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
