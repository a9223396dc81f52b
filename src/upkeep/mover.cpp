#include "upkeep/mover.h"

#include "base/check.h"

namespace tessera {
namespace {

// Small enough that a client's READ does not wait long behind one, and that its sources stay cached.
constexpr uint64_t kPartBytes = 128 * kKiB;
constexpr uint64_t kPartsAtOnce = 4;  // Of a block.
// One is copied while another takes its extent or is entered in the tables.
constexpr uint64_t kBlocksAtOnce = 3;
// After this, no further block is begun until the other chores have had a turn.
constexpr Duration kTurn = 20ms;
// One that took longer was held up, and did not keep folding from the servers all that time.
constexpr Duration kLongestTurn = 1s;
constexpr Duration kLongestCatchUp = 500ms;

}  // namespace

std::optional<uint32_t> Mover::better_place(const Segment& segment, uint32_t column, const Free& free,
                                            const Roles& roles) const {
  const View& view = tenure_.view();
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
    return there < kMaxColumns || TESSERA_MUTANT(rebuild_beside) ? target : std::nullopt;
  if (*target == source || !free.contains(source)) return std::nullopt;
  const uint32_t here = crowding(view, rest, source);
  // A planned move never puts two blocks on one server.
  if (!is_eligible(view, source)) return there < kMaxColumns || there <= here ? target : std::nullopt;
  // Between equals, a margin keeps blocks from going back and forth.
  const bool suits_better = std::ranges::count(suited, *target) > std::ranges::count(suited, source);
  const uint64_t margin =
      suits_better ? 0 : std::max<uint64_t>(extents_.extents_of(*target) / 16, 2 * shards_in_group(view)) + 2;
  return there < here || (there == here && free.at(*target) > free.at(source) + margin) ? target
                                                                                        : std::nullopt;
}

// A server that went silent has held requests up for the whole silence. They need the processors first.
void Mover::let_clients_catch_up() {
  const auto outlook = tenure_.workplace().board.read();
  const auto silent = std::ranges::count_if(tenure_.view().members, [&](const Member& member) {
    return !member.up && outlook->dead.contains(member.address) &&
           !outlook->refusing.contains(member.address);
  });
  if (std::exchange(silent_servers_, silent) >= silent) return;
  const Duration catch_up = std::min<Duration>(tenure_.tuning().silence_ms * 1ms, kLongestCatchUp);
  not_before_ = std::max(not_before_, tenure_.env().now() + catch_up);
}

void Mover::plan() {
  let_clients_catch_up();
  const Geometry& geometry = tenure_.geometry();
  Free free = extents_.free_extents();
  const Roles roles(tenure_.view());
  uint64_t& to_move = tenure_.report().to_move_bytes = 0;
  queue_.clear();
  planned_at_ = tenure_.env().now();
  for (const auto& [id, state] : segments_.all()) {
    Segment planned = state.segment;
    const auto up = [&](const Column& column) { return tenure_.view().is_up(column.member); };
    const bool decodable = tenure_.view().can_decode(planned);
    for (const bool lost : {true, false}) {
      for (uint32_t column = 0; decodable && column < planned.columns.size(); ++column) {
        Column& place = planned.columns[column];
        const auto target = up(state.segment.columns[column]) != lost
                                ? better_place(planned, column, free, roles)
                                : std::nullopt;
        if (!target) continue;
        // The group's other shards will be doing the same.
        const uint64_t shards =
            lost || !is_eligible(tenure_.view(), place.member) ? 1 : shards_in_group(tenure_.view());
        free[*target] -= std::min(free[*target], shards);
        if (!lost) free[place.member] += shards;
        place.member = *target;
        queue_.push_back({id, column, lost, planned.stripes * geometry.cell_bytes});
        to_move += queue_.back().bytes;
      }
    }
  }
  std::ranges::sort(queue_, {},
                    [](const Block& block) { return std::tuple(block.lost, block.segment, block.column); });
}

// Each lane takes the next part when its last is written, so some read while others decode and write.
Task<> Mover::copy_parts(Copying& copying, MutableBytes room) {
  while (copying.good && copying.next < copying.size) {
    const uint64_t offset = std::exchange(copying.next, copying.next + room.size());
    const MutableBytes part = room.first(std::min(room.size(), copying.size - offset));
    const bool read = co_await tenure_.reader().read_column(copying.segment, copying.column, offset, part);
    Link* link = read ? tenure_.if_up(copying.target.member) : nullptr;
    Round round;
    if (link != nullptr) round.write(*link, tenure_.reader().address(copying.target, offset), bytes_in(part));
    // A failover must not wait for a large block.
    if (link == nullptr || !co_await round || tenure_.disturbed()) copying.good = false;
  }
}

Task<bool> Mover::move_next() {
  const Time start = tenure_.env().now();
  const uint64_t room_bytes = kPartsAtOnce * std::min(kPartBytes, tenure_.geometry().extent_bytes / 8);
  const MutableBytes room = scratch_.resize(kBlocksAtOnce * room_bytes);
  bool good = true;
  TaskGroup lanes(tenure_.env());
  for (uint64_t lane = 0; lane < kBlocksAtOnce; ++lane)
    lanes.spawn(move_blocks(room.subspan(lane * room_bytes, room_bytes), start + kTurn, good));
  co_await lanes.join();

  // Writers are about to wait for folding, which then gets two thirds of the time.
  if (const Time now = tenure_.env().now(); tenure_.report().log_bytes > tenure_.geometry().log_bytes / 2)
    not_before_ = std::max(not_before_, now + (2 * std::min<Duration>(now - start, kLongestTurn)));
  co_return good;
}

Task<> Mover::move_blocks(MutableBytes room, Time until, bool& good) {
  do {
    if (due().value_or(Time::max()) > tenure_.env().now()) break;
    const Block block = queue_.back();
    // Where a block belongs depends on where the rest of its segment is.
    if (!moving_.insert(block.segment).second) break;
    queue_.pop_back();
    if (!co_await move(block, room)) good = false;
    moving_.erase(block.segment);
  } while (good && tenure_.env().now() < until);
}

Task<bool> Mover::move(Block block, MutableBytes room) {
  Report& report = tenure_.report();
  report.to_move_bytes -= std::min(report.to_move_bytes, block.bytes);
  SegmentState* state = segments_.find_as_of(planned_at_, block.segment);
  const auto member = state != nullptr ? better_place(state->segment, block.column, extents_.free_extents(),
                                                      Roles(tenure_.view()))
                                       : std::nullopt;
  if (!member) co_return true;

  const uint64_t size = state->segment.stripes * tenure_.geometry().cell_bytes;
  if (const uint64_t rate = tenure_.tuning().rebuild_mib_per_s * kMiB; rate > 0) {
    const double seconds =
        static_cast<double>(size * shards_in_group(tenure_.view())) / static_cast<double>(rate);
    not_before_ =
        tenure_.env().now() + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }

  Copying copying{.segment = state->segment, .column = block.column, .target = {*member}, .size = size};
  copying.good = co_await extents_.take_block(copying.target);
  const uint64_t part_bytes = room.size() / kPartsAtOnce;
  TaskGroup lanes(tenure_.env());
  for (uint64_t lane = 0; lane < kPartsAtOnce; ++lane)
    lanes.spawn(copy_parts(copying, room.subspan(lane * part_bytes, part_bytes)));
  co_await lanes.join();
  if (!copying.good) {
    extents_.ask_for_sweep();
    // The block is not at fault, and need not wait for the next plan.
    if (tenure_.disturbed()) {
      queue_.push_back(block);
      report.to_move_bytes += block.bytes;
    }
    co_return false;
  }

  TESSERA_PROBE("block moved");
  if (tenure_.view().is_up(state->segment.columns[block.column].member)) extents_.ask_for_sweep();
  state->segment.columns[block.column] = copying.target;
  report.moved_bytes += size;
  co_return co_await segments_.save_home_last(block.segment);
}

}  // namespace tessera
