#include "keeper/space/rebuild.h"

#include "base/check.h"
#include "format/much_read.h"
#include "keeper/failover/election.h"

namespace tessera {
namespace {

constexpr uint64_t kStepBytes = 4 * kMiB;
constexpr Duration kStepTime = 50ms;
// A part that took longer was held up, which is no reason to wait longer for a helper.
constexpr Duration kLongestPart = 500ms;
constexpr Duration kBetweenLooksAtLoans = 10ms;
constexpr uint64_t kRepairedBytesAtOnce = 128 * kKiB;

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
  const auto suited = roles.suited_to_take(segment, column);
  auto target = pick_member(view, rest, free, suited);
  if (!target) return std::nullopt;
  const uint32_t there = crowding(view, rest, *target);
  if (relapses_.members().contains(*target) && !TESSERA_MUTANT(rebuild_onto_a_crash_loop)) {
    Free steady = free;
    for (const uint32_t member : relapses_.members()) steady[member] = 0;
    const auto other = pick_member(view, rest, steady, suited);
    if (other && crowding(view, rest, *other) == there) target = other;
  }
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
  if (there != here) return there < here ? target : std::nullopt;
  // After a loss the links have nothing to spare, and the roles will change again. A block then moves only so
  // that no server fills long before the others.
  if (has_loss_ && 2 * free.at(source) >= free.at(*target)) return std::nullopt;
  // Between equals, a margin keeps blocks from going back and forth.
  const bool suits_better =
      !has_loss_ && std::ranges::count(suited, *target) > std::ranges::count(suited, source);
  const uint64_t margin =
      suits_better ? 0 : std::max<uint64_t>(extents_.extents_of(*target) / 16, 2 * shards_in_group(view)) + 2;
  return free.at(*target) > free.at(source) + margin ? target : std::nullopt;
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

// A block on a server that is out may be all that can repair the damage, so it stays until that server has
// returned, restarted or been drained by an operator.
bool Rebuilder::is_awaited(const SegmentState& state, uint32_t column) const {
  const View& view = owner_.view();
  const uint32_t member = state.segment.columns[column].member;
  if (state.too_few_blocks == 0 || !may_return(view, member) || TESSERA_MUTANT(rebuild_over_pause))
    return false;
  const ServerSpec* server = view.spec.find(view.member(member)->address);
  return server != nullptr && (!server->draining || server->slow);
}

void Rebuilder::note_losses() {
  const View& view = owner_.view();
  const Time now = owner_.env().now();
  const bool lacks_blocks = std::ranges::any_of(segments_.all(), [&](const auto& entry) {
    return count_up(view, entry.second.segment) < std::ssize(entry.second.segment.columns);
  });
  has_loss_ = (lacks_blocks || group_of(view).missing > 0) && !TESSERA_MUTANT(moves_beside_a_rebuild);
  rates_ = lacks_blocks ? rebuild_rates(view) : RebuildRates();
  reserve_.set_rate(rates_.least);
  if (lacks_blocks) {
    lost_since_ = lost_since_.value_or(now);
  } else if (const auto since = std::exchange(lost_since_, std::nullopt)) {
    owner_.log(Severity::kInfo, "has all its blocks again, after " + std::to_string((now - *since) / 1s) +
                                    " s; " + std::to_string(std::exchange(rebuilt_bytes_, 0) / kMiB) +
                                    " MiB were rebuilt");
  }
}

void Rebuilder::plan() {
  note_losses();
  relapses_.look(owner_.view(), owner_.env().now());
  wanted_.clear();
  wanted_ = queue_moves();
  if (!wanted_.empty()) queue_moves();
  if (bytes_to_move() > 0) return;
  reads_.clear();
  relapses_.end_rebuild();
  longest_own_block_ = 0s;
}

std::vector<const Rebuilder::Transfer*> Rebuilder::under_way() const {
  std::vector<const Transfer*> all;
  const auto add = [&](const std::optional<Transfer>& transfer) {
    if (transfer) all.push_back(&*transfer);
  };
  std::ranges::for_each(transfers_, add);
  std::ranges::for_each(lent_, add);
  return all;
}

Rebuilder::Free Rebuilder::queue_moves() {
  const Geometry& geometry = owner_.geometry();
  Free free = extents_.free_extents();
  const Roles& roles = extents_.roles();
  foreigners_ = members_of_other_groups(owner_.view());
  queue_.clear();
  Free leaving;
  Free wanted;
  planned_at_ = owner_.env().now();
  const std::vector<const Transfer*> transfers = under_way();
  for (auto& [id, state] : segments_.all()) {
    if (count_up(owner_.view(), state.segment) > state.too_few_blocks) state.too_few_blocks = 0;
    Segment planned = state.segment;
    for (const Transfer* transfer : transfers) {
      if (transfer->block.segment == id && state.moving)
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
        queue_.push_back(
            {id, column, lost, planned.stripes * geometry.cell_bytes, spare, column < planned.k});
      }
    }
  }
  sort_queue();
  return wanted;
}

// Each get of a lost block of data reads k others. Where no client has told, the newest is the likeliest.
void Rebuilder::sort_queue() {
  std::ranges::sort(queue_, {}, [this](const Block& block) {
    const auto reads = TESSERA_MUTANT(rebuild_unread_first) ? reads_.end() : reads_.find(block.segment);
    return std::tuple(block.lost, TESSERA_MUTANT(rebuild_in_any_order) ? 0 : -block.spare,
                      block.lost && block.is_data, reads != reads_.end() ? reads->second : 0, block.segment,
                      block.column);
  });
}

Task<> Rebuilder::hear_readers() {
  const RegionOffset place = MuchRead::place(owner_.directory(), owner_.shard());
  MuchRead told;
  Round round;
  round.read(owner_.link(owner_.home()), place, mutable_bytes_of(told));
  owner_.link(owner_.home()).write(place, bytes_of(MuchRead{}));
  if (!co_await round || told.samples == MuchRead{}.samples) co_return;
  for (const uint32_t sample : told.samples) ++reads_[sample - 1];
  sort_queue();
}

uint64_t Rebuilder::bytes_to_move() const {
  uint64_t bytes = 0;
  for (const Block& block : queue_) bytes += block.bytes;
  for (const Transfer* transfer : under_way())
    bytes += std::max<uint64_t>(transfer->block.bytes - transfer->next, 1);
  return bytes;
}

// By the limit as it is now, so that a change of it acts on a wait that has begun.
Time Rebuilder::due() const {
  if (queue_.empty() && under_way().empty()) return Time::max();
  const Duration when_idle = lent_.empty() ? 1ms : kBetweenLooksAtLoans;
  return std::max({step_ended_ + (step_bytes_ == 0 ? when_idle : 0ms),
                   step_began_ + time_to_move(owner_.view(), step_bytes_),
                   step_began_ + (rates_.most != 0 ? time_for(step_bytes_, rates_.most) : 0ns)});
}

Task<bool> Rebuilder::move_more() {
  const uint64_t rate = owner_.tuning().rebuild_mib_per_s * kMiB;
  step_limit_ = std::min({kStepBytes, 4 * owner_.geometry().extent_bytes, rate > 0 ? rate / 32 : kStepBytes,
                          rates_.most > 0 ? rates_.most / 32 : kStepBytes});
  step_bytes_ = 0;
  step_began_ = owner_.env().now();
  bool good = true;
  TaskGroup workers(owner_.env());
  for (size_t i = 0; i < transfers_.size(); ++i) workers.spawn(work(transfers_[i], scratches_[i], good));
  if (!queue_.empty() && queue_.back().lost) workers.spawn(hear_readers());
  co_await workers.join();
  if (good && (!lent_.empty() || may_lend()) && !owner_.disturbed()) good = co_await tend_loans();
  step_ended_ = owner_.env().now();
  co_return good;
}

// A failover waits for the step to end.
bool Rebuilder::step_goes_on() const {
  return step_bytes_ == 0 ||
         (step_bytes_ < step_limit_ && owner_.env().now() < step_began_ + kStepTime && !owner_.disturbed());
}

Task<> Rebuilder::work(std::optional<Transfer>& transfer, Scratch& scratch, bool& good) {
  while (good && step_goes_on()) {
    if (!transfer && !co_await take_back(transfer, false)) good = false;
    if (!transfer && good && !co_await begin(transfer)) {
      if (!co_await take_back(transfer, true)) good = false;
      if (!transfer) co_return;
    }
    if (!transfer) continue;
    while (is_wanted(*transfer))
      co_await (transfer->walk ? repair_part(*transfer, scratch) : make_part(*transfer, scratch));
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
  const auto member =
      state != nullptr ? better_place(state->segment, block.column, extents_.free_extents(), extents_.roles())
                       : std::nullopt;
  if (!member) co_return true;

  relapses_.watch(*owner_.view().member(*member));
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
  if (state != nullptr) {
    transfer->decodes = !owner_.view().is_up(state->segment.columns[block.column].member);
    transfer->maker = std::make_unique<BlockMaker>(owner_.geometry(), owner_.shard(), state->segment,
                                                   block.column, transfer->decodes, transfer->target);
  }
  co_return true;
}

// Whether this step has more to do for the transfer.
bool Rebuilder::is_wanted(Transfer& transfer) {
  // A segment that has been cleaned meanwhile needs its block no longer.
  if (segments_.find_as_of(transfer.began, transfer.block.segment) == nullptr)
    transfer.next = transfer.block.bytes;
  return transfer.good && transfer.next < transfer.block.bytes && step_goes_on();
}

Task<> Rebuilder::make_part(Transfer& transfer, Scratch& scratch) {
  const Time began = owner_.env().now();
  const Flow owed = transfer.decodes && !TESSERA_MUTANT(arrears_are_lost) ? reserve_.owed(began) : Flow();
  const auto result =
      co_await (owed.bytes != 0 ? catch_up(transfer, owed)
                                : transfer.maker->make_more(owner_.reader(), owner_.spare(), scratch,
                                                            rates_.least / transfers_.size()));
  transfer.worked += std::min(owner_.env().now() - began, kLongestPart);
  longest_own_block_ = std::max(longest_own_block_, transfer.worked);
  const uint64_t made = transfer.maker->bytes_made();
  if (owed.bytes == 0) reserve_.note(owner_.env().now(), made - transfer.next);
  step_bytes_ += made - std::exchange(transfer.next, made);
  transfer.good = result != BlockMaker::Result::kInterrupted;
  if (result != BlockMaker::Result::kDamaged) co_return;
  const uint64_t part_bytes = std::min(kRepairedBytesAtOnce, owner_.geometry().extent_bytes / 2);
  transfer.walk = std::make_unique<SegmentWalk>(owner_, segments_, part_bytes * transfer.source.k);
  transfer.next = 0;
}

// Its bytes are noted first, so that the other transfer takes only what is left.
Task<BlockMaker::Result> Rebuilder::catch_up(Transfer& transfer, Flow flow) {
  TESSERA_PROBE("rebuild catches up");
  Env& env = owner_.env();
  flow.bytes =
      std::min(round_up(flow.bytes, owner_.geometry().cell_bytes), transfer.block.bytes - transfer.next);
  reserve_.note(env.now(), flow.bytes);
  const Time end = env.now() + (2 * RebuildReserve::kCatchUp);
  const auto result = co_await transfer.maker->make_more(env, owner_.reader(), flow, [&] {
    return env.now() < end && !owner_.disturbed() && !owner_.jobs_are_awaited();
  });
  reserve_.take_back(transfer.next + flow.bytes - transfer.maker->bytes_made());
  co_return result;
}

// The block is made from records that the walk has repaired. Stripes that are beyond repair stay as they are,
// so that the rest is protected.
Task<> Rebuilder::repair_part(Transfer& transfer, Scratch& scratch) {
  const Geometry& geometry = owner_.geometry();
  const Segment& segment = transfer.source;
  transfer.good = co_await transfer.walk->look_at_more(segment, scratch) != SegmentWalk::Result::kUnreadable;
  if (!transfer.good) co_return;
  const MutableBytes stripes = transfer.walk->passed_stripes(segment);
  const uint32_t column = transfer.block.column;
  std::string parity(geometry.m * geometry.cell_bytes, 0);
  std::string part;
  for (uint64_t at = 0; at < stripes.size(); at += segment.stripe_bytes(geometry)) {
    part.append(column < segment.k ? &stripes[at + (column * geometry.cell_bytes)]
                                   : owner_.reader().code(segment).encode_stripe(
                                         geometry.cell_bytes, &stripes[at], parity.data())[column],
                geometry.cell_bytes);
  }
  step_bytes_ += std::max<uint64_t>(part.size(), geometry.cell_bytes);
  Link* link = owner_.if_up(transfer.target.member);
  SpareRound round(&owner_.spare());
  if (link != nullptr && !part.empty())
    round.write(*link, owner_.reader().address(transfer.target, transfer.next), part);
  transfer.next += part.size();
  transfer.good = link != nullptr && co_await round.carry();
}

Task<bool> Rebuilder::end(std::optional<Transfer>& transfer) {
  const Transfer ended = std::move(*transfer);
  transfer.reset();
  extents_.let_go(ended.target);
  SegmentState* state = segments_.find_as_of(ended.began, ended.block.segment);
  if (state != nullptr) state->moving = false;
  // A plain copy may have taken the damage along before it was repaired.
  const bool outdated = state != nullptr && state->mended && !ended.decodes;
  if (state != nullptr && ended.decodes && ended.good) state->too_few_blocks = 0;
  if (state != nullptr && ended.walk && ended.good) {
    if (ended.walk->has_passed_over()) state->too_few_blocks = count_up(owner_.view(), state->segment);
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
  rebuilt_bytes_ += ended.block.lost ? ended.block.bytes : 0;
  column = ended.target;
  owner_.count(&Report::moved_bytes, ended.block.bytes);
  co_return co_await segments_.save_home_last(ended.block.segment);
}

}  // namespace tessera
