#include "keeper/space/rebuild.h"

#include "base/check.h"

namespace tessera {
namespace {

// Small enough that a client's READ does not wait long behind one, and that its sources stay cached.
constexpr uint64_t kPartBytes = 128 * kKiB;
constexpr uint64_t kPartsAtOnce = 3;  // Of a block.
constexpr uint64_t kStepBytes = 4 * kMiB;
// A step that took longer was held up, and did not keep folding from the servers all that time.
constexpr Duration kLongestStep = 250ms;

uint64_t part_bytes(const Geometry& geometry) { return std::min(kPartBytes, geometry.extent_bytes / 8); }

int64_t count_up(const View& view, const Segment& segment) {
  return std::ranges::count_if(segment.columns,
                               [&](const Column& column) { return view.is_up(column.member); });
}

// Whether a block may go to a more crowded rack. It must not while a better one is merely full or down.
bool keeps_protection(const View& view, Segment segment, uint32_t column, uint32_t target) {
  const IsAlive up = [&](uint32_t member) { return view.is_up(member); };
  const int before = segment_can_lose(view, segment, up);
  segment.columns[column].member = target;
  const int after = segment_can_lose(view, segment, up);
  return after >= before || after >= planned_can_lose(view) || TESSERA_MUTANT(drain_into_rack);
}

}  // namespace

std::optional<uint32_t> Rebuilder::better_place(const Segment& segment, uint32_t column, const Free& free,
                                                const Roles& roles, uint64_t leaving) const {
  const View& view = owner_.view();
  // Its records cross to the working group instead. See crossing.h.
  if (has_block_on(segment, foreigners_) && !TESSERA_MUTANT(blocks_cross)) return std::nullopt;
  auto others = segment.columns;
  others.erase(others.begin() + column);
  const std::span<const Column> rest(others.data(), others.size());
  const uint32_t source = segment.columns[column].member;
  const auto suited = roles.suited_to(segment, column);
  const auto target = pick_member(view, rest, free, suited);
  if (!target) return std::nullopt;
  const uint32_t there = crowding(view, rest, *target);
  // A server that is down may only be paused. Its block is then worth more than a second one elsewhere.
  if (!view.is_up(source))
    return there < kSharesAServer || TESSERA_MUTANT(rebuild_beside) ? target : std::nullopt;
  if (*target == source || !free.contains(source)) return std::nullopt;
  const uint32_t here = crowding(view, rest, source);
  if (!is_eligible(view, source))
    return there <= here || (there < kSharesAServer && keeps_protection(view, segment, column, *target))
               ? target
               : std::nullopt;
  const uint64_t wanted = wanted_.contains(source) ? wanted_.at(source) : 0;
  if (there <= here && extents_.excess_blocks(source) + wanted > leaving) return target;
  // Between equals, a margin keeps blocks from going back and forth.
  const bool suits_better = std::ranges::count(suited, *target) > std::ranges::count(suited, source);
  const uint64_t margin =
      suits_better ? 0 : std::max<uint64_t>(extents_.extents_of(*target) / 16, 2 * shards_in_group(view)) + 2;
  return there < here || (there == here && free.at(*target) > free.at(source) + margin) ? target
                                                                                        : std::nullopt;
}

// The servers that have room may all hold a block of this segment, or share its racks. Blocks of other
// segments can go there, and so make way on a server that suits this one.
void Rebuilder::ask_for_room(const Segment& segment, uint32_t column, const Free& free, const Roles& roles,
                             Free& wanted) const {
  const View& view = owner_.view();
  auto others = segment.columns;
  others.erase(others.begin() + column);
  const std::span<const Column> rest(others.data(), others.size());
  const uint32_t source = segment.columns[column].member;
  for (const auto& [member, extents] : free) {
    if (extents > 0) continue;
    const uint32_t here = is_eligible(view, source) ? crowding(view, rest, source) : kSharesAServer;
    if (here == 0) return;
    if (!is_eligible(view, member) || crowding(view, rest, member) >= here) continue;
    Free with_room = free;
    with_room[member] = 1;
    if (better_place(segment, column, with_room, roles) == member) ++wanted[member];
  }
}

// A block on a silent server may be all that can repair the damage, so it stays until that server has
// returned, ended or been drained by an operator.
bool Rebuilder::is_awaited(const SegmentState& state, uint32_t column) const {
  const View& view = owner_.view();
  const uint32_t member = state.segment.columns[column].member;
  if (state.too_few_blocks == 0 || !owner_.is_silent(member) || TESSERA_MUTANT(rebuild_over_pause))
    return false;
  const ServerSpec* server = view.spec.find(view.member(member)->address);
  return server != nullptr && (!server->draining || server->slow);
}

void Rebuilder::plan() {
  wanted_.clear();
  wanted_ = queue_moves();
  if (!wanted_.empty()) queue_moves();
}

Rebuilder::Free Rebuilder::queue_moves() {
  const Geometry& geometry = owner_.geometry();
  Free free = extents_.free_extents();
  const Roles roles(owner_.view());
  foreigners_ = members_of_other_groups(owner_.view());
  queue_.clear();
  Free leaving;
  Free wanted;
  planned_at_ = owner_.env().now();
  for (auto& [id, state] : segments_.all()) {
    if (count_up(owner_.view(), state.segment) > state.too_few_blocks) state.too_few_blocks = 0;
    Segment planned = state.segment;
    for (const auto& transfer : transfers_) {
      if (transfer && transfer->block.segment == id && state.moving)
        planned.columns[transfer->block.column] = transfer->target;
    }
    const auto up = [&](const Column& column) { return owner_.view().is_up(column.member); };
    const bool decodable = owner_.view().can_decode(planned);
    for (const bool lost : {true, false}) {
      for (uint32_t column = 0; decodable && column < planned.columns.size(); ++column) {
        Column& place = planned.columns[column];
        if (up(place) == lost || place != state.segment.columns[column] || is_awaited(state, column))
          continue;
        const auto target = better_place(planned, column, free, roles, leaving[place.member]);
        if (!target) {
          ask_for_room(planned, column, free, roles, wanted);
          continue;
        }
        // The group's other shards will be doing the same.
        const uint64_t shards =
            lost || !is_eligible(owner_.view(), place.member) ? 1 : shards_in_group(owner_.view());
        free[*target] -= std::min(free[*target], shards);
        if (!lost && extents_.excess_blocks(place.member) <= leaving[place.member]++)
          free[place.member] += shards;
        const int64_t spare = count_up(owner_.view(), planned) - planned.k;
        place.member = *target;
        queue_.push_back({id, column, lost, planned.stripes * geometry.cell_bytes, spare});
      }
    }
  }
  std::ranges::sort(queue_, {}, [](const Block& block) {
    return std::tuple(block.lost, TESSERA_MUTANT(rebuild_in_any_order) ? 0 : -block.spare, block.segment,
                      block.column);
  });
  return wanted;
}

uint64_t Rebuilder::bytes_to_move() const {
  uint64_t bytes = 0;
  for (const Block& block : queue_) bytes += block.bytes;
  for (const auto& transfer : transfers_)
    bytes += transfer ? std::max<uint64_t>(transfer->block.bytes - transfer->next, 1) : 0;
  return bytes;
}

// By the limit as it is now, so that a change of it acts on a wait that has begun.
Time Rebuilder::due(bool gives_way) const {
  const auto under_way = [](const auto& transfer) { return transfer.has_value(); };
  if (queue_.empty() && std::ranges::none_of(transfers_, under_way)) return Time::max();
  Time due = step_ended_ + (step_bytes_ == 0 ? 1ms : 0ms);
  if (gives_way) due += 2 * std::min(step_ended_ - step_began_, kLongestStep);
  return std::max(due, step_began_ + time_to_move(owner_.view(), step_bytes_));
}

Task<bool> Rebuilder::move_more() {
  const uint64_t rate = owner_.tuning().rebuild_mib_per_s * kMiB;
  step_limit_ = std::min({kStepBytes, 4 * owner_.geometry().extent_bytes, rate > 0 ? rate / 32 : kStepBytes});
  step_bytes_ = 0;
  step_began_ = owner_.env().now();
  bool good = true;
  TaskGroup workers(owner_.env());
  for (size_t i = 0; i < transfers_.size(); ++i) workers.spawn(work(transfers_[i], scratches_[i], good));
  co_await workers.join();
  step_ended_ = owner_.env().now();
  co_return good;
}

Task<> Rebuilder::work(std::optional<Transfer>& transfer, Scratch& scratch, bool& good) {
  while (good && step_bytes_ < step_limit_) {
    if (!transfer && !co_await begin(transfer)) co_return;
    if (!transfer) continue;
    if (transfer->walk) {
      co_await rebuild_parts(*transfer, scratch);
    } else {
      const uint64_t bytes = part_bytes(owner_.geometry());
      const MutableBytes room = scratch.resize(kPartsAtOnce * bytes);
      TaskGroup parts(owner_.env());
      for (uint64_t part = 0; part < kPartsAtOnce; ++part)
        parts.spawn(copy_parts(*transfer, room.subspan(part * bytes, bytes)));
      co_await parts.join();
    }
    if (transfer->good && transfer->next < transfer->block.bytes) co_return;
    if (!co_await end(transfer)) good = false;
  }
}

// Takes the next block off the queue, and begins its transfer if it still has a better place. Yields false if
// no block can be taken now.
Task<bool> Rebuilder::begin(std::optional<Transfer>& transfer) {
  if (queue_.empty()) co_return false;
  Block block = queue_.back();
  SegmentState* state = segments_.find_as_of(planned_at_, block.segment);
  // Where a block belongs depends on where the rest of its segment is.
  if (state != nullptr && state->moving) co_return false;
  queue_.pop_back();
  const auto member = state != nullptr ? better_place(state->segment, block.column, extents_.free_extents(),
                                                      Roles(owner_.view()))
                                       : std::nullopt;
  if (!member) co_return true;

  state->moving = true;
  state->mended = false;
  transfer = Transfer{.block = block, .began = planned_at_, .target = {*member}};
  transfer->good = co_await extents_.take_block(transfer->target);
  if (transfer->good) extents_.hold(transfer->target);
  // Stripes that are on their way are part of the block.
  while ((state = segments_.find_as_of(planned_at_, block.segment)) != nullptr && state->writer != nullptr)
    co_await sleep_for(owner_.env(), 1ms);
  if (state != nullptr) transfer->source = state->segment;
  transfer->block.bytes = transfer->source.stripes * owner_.geometry().cell_bytes;
  if (state != nullptr && !owner_.view().is_up(state->segment.columns[block.column].member) &&
      !TESSERA_MUTANT(rebuild_unchecked)) {
    transfer->walk = std::make_unique<SegmentWalk>(
        owner_, segments_, kPartsAtOnce * part_bytes(owner_.geometry()) * state->segment.k);
  }
  co_return true;
}

// Whether this step has more to do for the transfer.
bool Rebuilder::is_wanted(Transfer& transfer) {
  // A segment that has been cleaned meanwhile needs its block no longer.
  if (segments_.find_as_of(transfer.began, transfer.block.segment) == nullptr)
    transfer.next = transfer.block.bytes;
  return transfer.good && transfer.next < transfer.block.bytes && step_bytes_ < step_limit_;
}

// Each takes the next part when its last is written, so some read while others write. A plain copy spreads no
// damage, so nothing is checked, and nothing is decoded.
Task<> Rebuilder::copy_parts(Transfer& transfer, MutableBytes room) {
  const Block& block = transfer.block;
  const uint32_t others = TESSERA_MUTANT(rebuild_unchecked) ? 0 : ~(1U << block.column);
  while (is_wanted(transfer)) {
    const MutableBytes part = room.first(std::min(room.size(), block.bytes - transfer.next));
    const uint64_t offset = std::exchange(transfer.next, transfer.next + part.size());
    step_bytes_ += part.size();
    if (!co_await owner_.reader().read_column(transfer.source, block.column, offset, part, others))
      transfer.good = false;
    if (transfer.good) co_await write_part(transfer, offset, bytes_in(part));
  }
}

// A lost block is made from records that have passed their checksums. Decoded without that, it would take on
// any damage of the others. Stripes that are beyond repair stay as they are, so that the rest is protected.
Task<> Rebuilder::rebuild_parts(Transfer& transfer, Scratch& scratch) {
  const Geometry& geometry = owner_.geometry();
  const Segment& segment = transfer.source;
  std::string parity(geometry.m * geometry.cell_bytes, 0);
  std::string part;
  while (is_wanted(transfer)) {
    transfer.good =
        co_await transfer.walk->look_at_more(segment, scratch) != SegmentWalk::Result::kUnreadable;
    if (!transfer.good) co_return;
    const MutableBytes stripes = transfer.walk->passed_stripes(segment);
    const uint32_t column = transfer.block.column;
    part.clear();
    for (uint64_t at = 0; at < stripes.size(); at += segment.stripe_bytes(geometry)) {
      part.append(column < segment.k ? &stripes[at + (column * geometry.cell_bytes)]
                                     : owner_.reader().code(segment).encode_stripe(
                                           geometry.cell_bytes, &stripes[at], parity.data())[column],
                  geometry.cell_bytes);
    }
    step_bytes_ += std::max<uint64_t>(part.size(), geometry.cell_bytes);
    co_await write_part(transfer, std::exchange(transfer.next, transfer.next + part.size()), part);
  }
}

Task<> Rebuilder::write_part(Transfer& transfer, uint64_t offset, Bytes part) {
  Link* link = owner_.if_up(transfer.target.member);
  Round round;
  if (link != nullptr && !part.empty())
    round.write(*link, owner_.reader().address(transfer.target, offset), part);
  if (link == nullptr || !co_await round) transfer.good = false;
}

Task<bool> Rebuilder::end(std::optional<Transfer>& transfer) {
  const Transfer ended = std::move(*transfer);
  transfer.reset();
  extents_.let_go(ended.target);
  SegmentState* state = segments_.find_as_of(ended.began, ended.block.segment);
  if (state != nullptr) state->moving = false;
  // A plain copy may have taken the damage along before it was repaired.
  const bool outdated = state != nullptr && state->mended && !ended.walk;
  if (state != nullptr && ended.walk && ended.good) {
    state->too_few_blocks = ended.walk->has_passed_over() ? count_up(owner_.view(), state->segment) : 0;
    if (ended.walk->has_met_damage()) suspects_.insert(ended.block.segment);
  }
  const bool awaited = state != nullptr && is_awaited(*state, ended.block.column);
  // The view may have changed between two steps.
  const bool arrived = ended.good && !outdated && !awaited && is_eligible(owner_.view(), ended.target.member);
  if (state == nullptr || !arrived) {
    extents_.ask_for_sweep();
    // The block is not at fault, and need not wait for the next plan.
    if (state != nullptr && (outdated || owner_.disturbed())) queue_.push_back(ended.block);
    co_return ended.good;
  }

  TESSERA_PROBE("block moved");
  Column& column = state->segment.columns[ended.block.column];
  if (owner_.view().is_up(column.member)) extents_.ask_for_sweep();
  column = ended.target;
  owner_.count(&Report::moved_bytes, ended.block.bytes);
  co_return co_await segments_.save_home_last(ended.block.segment);
}

}  // namespace tessera
