#include "keeper/repair/scrub.h"

#include "base/check.h"
#include "keeper/log_io.h"
#include "keeper/repair/slot_repair.h"

namespace tessera {
namespace {

// Between the steps that hold folding up, in a pass that nobody waits for.
constexpr Duration kLeisure = 100ms;
// Damage that cannot be repaired raises the alarm again and again.
constexpr Duration kBetweenAlarms = 5s;
constexpr Duration kLongestRest = 1h;
// Each save is a new view, which clients must fetch, and which keeps a status from vouching for the shard.
constexpr int64_t kBetweenSavesMs = 600'000;
constexpr uint64_t kLogBytesPerStep = 4 * kMiB;
constexpr uint64_t kAskedBytesAtOnce = 4 * kMiB;

enum Stretch : uint8_t { kInIndex, kInLog, kInSegments };
struct Bookmark {
  uint32_t offset;  // Of a slot in its table, or else a unit of the log or the id of a segment.
  uint32_t position : 24;
  uint32_t stretch : 8;
};

// Whether a checkpoint may hold `saved` while the live slot is `live`, with no move interrupted. A record is
// in the checkpoints before its slot leaves the log.
bool may_lag(const Geometry& geometry, Slot saved, Slot live) {
  return saved == live || (saved.version() < live.version() && !segment_of(geometry, live));
}

// No anchor is above its slot, so one of the two is damaged.
bool has_sunk(IndexWalk& walk, SlotAt seen) {
  return !walk.vouches_for(seen) &&
         (!seen.slot.intact() || seen.slot.version() < walk.anchor(seen.index).version());
}

void refresh_anchor(Round& round, ShardOwner& owner, const Copy& copy, IndexWalk& walk, SlotAt sound) {
  Anchor& anchor = walk.anchor(sound.index);
  if (are_close(anchor.version(), sound.slot.version())) return;
  TESSERA_PROBE("anchor refreshed");
  anchor = Anchor(sound.slot);
  write_range(round, owner, copy, owner.layout().anchor(sound.index), bytes_of(anchor));
}

}  // namespace

// Each shard has its own time in the interval, so that the servers do not carry all their scrubs at once.
bool Scrubber::routine_pass_due() {
  const View& view = owner_.view();
  const int64_t interval_ms = int64_t{owner_.tuning().scrub_interval_s} * 1000;
  if (interval_ms == 0 || view.members.empty()) return false;
  const auto joined_at_ms =
      static_cast<int64_t>(std::ranges::min_element(view.members, {}, &Member::joined_at_ms)->joined_at_ms);
  const int64_t offset_ms = (interval_ms * view.shard / view.slice().count()) -
                            static_cast<int64_t>(view.geometry().cluster_id % interval_ms);
  const auto period = [&](int64_t time_ms) { return (time_ms + offset_ms) / interval_ms; };
  const int64_t last_ms = std::max(view.scrubbed_at_ms, scrubbed_at_ms_);
  return period(owner_.cluster_ms()) > period(last_ms != 0 ? last_ms : joined_at_ms);
}

// Slots are checked against a checkpoint, so a new request stands for as long as none is complete.
uint64_t Scrubber::request_to_answer() const {
  const bool can_check =
      std::ranges::any_of(owner_.standbys(), &Copy::complete) || TESSERA_MUTANT(scrub_without_a_checkpoint);
  return can_check ? owner_.view().spec.scrubs_requested : owner_.view().scrubs_done;
}

void Scrubber::begin_pass(bool with_segments) {
  const uint64_t requested = request_to_answer();
  pass_ = {.answers = requested,
           .requested = requested > owner_.view().scrubs_done,
           .has_segments = with_segments,
           .began_at_ms = owner_.cluster_ms()};
  for (const auto& [id, state] : segments_.all()) {
    if (with_segments) pass_->segments.push_back(id);
  }
  pass_->total_segments = pass_->segments.size();
  walk_.end();
}

Task<bool> Scrubber::resume() {
  if (inherited_bookmark_) co_return true;
  Report last;
  Round round;
  round.read(owner_.link(owner_.home()), owner_.directory().report(owner_.shard()), mutable_bytes_of(last));
  if (!co_await round) co_return false;
  inherited_bookmark_ = last.scrub_bookmark;
  co_return true;
}

void Scrubber::describe(Report& report) const {
  report.scrub_percent = percent_;
  report.scrub_bookmark = pass_ && pass_->routine ? bookmark() : inherited_bookmark_.value_or(0);
}

// Segments are read from the highest id down.
uint64_t Scrubber::bookmark() const {
  const auto at = [](Stretch stretch, uint32_t position, uint32_t offset) {
    return std::bit_cast<uint64_t>(Bookmark{offset, position, stretch});
  };
  if (pass_->next_slot < kEndOfIndex) return at(kInIndex, pass_->next_slot.position, pass_->next_slot.offset);
  if (pass_->next_log_unit < owner_.layout().log_units()) return at(kInLog, 0, pass_->next_log_unit);
  uint32_t highest = walk_.current() != nullptr ? walk_.current()->segment.id : 0;
  for (const uint32_t id : pass_->segments) highest = std::max(highest, id);
  return at(kInSegments, 0, highest);
}

// A bookmark has no check. A wrong one leaves some of the shard to the next pass.
void Scrubber::skip_to(uint64_t bookmark) {
  const auto at = std::bit_cast<Bookmark>(bookmark);
  pass_->next_slot = at.stretch == kInIndex ? IndexPoint{at.position, at.offset} : kEndOfIndex;
  if (at.stretch == kInLog) pass_->next_log_unit = at.offset;
  if (at.stretch != kInSegments) return;
  pass_->next_log_unit = owner_.layout().log_units();
  std::erase_if(pass_->segments, [&](uint32_t id) { return id > at.offset; });
}

// Whoever asked for a pass reads its outcome from status as soon as it ends. A slot's repair takes a new
// home, and only the next count tells whether its key was lost.
bool Scrubber::awaits_outcome() {
  return is_among_segments() && pass_->requested && pass_->segments.empty() && walk_.current() == nullptr &&
         (!owner_.damaged_slots().empty() || !segments_.counted());
}

bool Scrubber::due() {
  if (!owner_.suspect_slots().empty()) return true;
  const Time now = owner_.env().now();
  const bool requested = request_to_answer() > (pass_ ? pass_->answers : owner_.view().scrubs_done);
  const bool alarmed = alarmed_ && now >= next_alarm_ && !(pass_ && pass_->alarm);
  const bool whole = requested || (!pass_ && owner_.certain() && routine_pass_due());
  if (!whole && !alarmed)
    return pass_ && !awaits_outcome() &&
           (pass_->requested || pass_->alarm || now >= next_step_ || is_among_segments());

  if (whole || !pass_) begin_pass(whole || now >= next_alarmed_segments_);
  if (whole) {
    pass_->routine = !requested;
    const uint64_t inherited = std::exchange(inherited_bookmark_, 0).value_or(0);
    if (pass_->routine) skip_to(inherited);
  }
  if (alarmed) {
    alarmed_ = false;
    pass_->alarm = now;
    pass_->next_slot = {};
    pass_->next_log_unit = 0;
    for (const uint32_t id : std::exchange(suspects_, {})) {
      const SegmentState* suspect = segments_.find(id);
      if (suspect == nullptr || suspect->segment.damaged) continue;
      pass_->total_segments += 1 - std::erase(pass_->segments, id);
      pass_->segments.push_back(id);
    }
  }
  // Writing the table and the view again repairs them.
  segments_.doubt_copies();
  owner_.doubt_published();
  return false;
}

bool Scrubber::is_among_segments() {
  return owner_.suspect_slots().empty() && pass_ && pass_->next_slot >= kEndOfIndex &&
         pass_->next_log_unit >= owner_.layout().log_units();
}

Task<bool> Scrubber::scrub_more() {
  if (!owner_.suspect_slots().empty()) co_return co_await scrub_suspect_slot();
  const Time now = owner_.env().now();
  next_step_ = now + kLeisure;
  percent_ = 100 - (100 * (pass_->segments.size() + 1) / (pass_->total_segments + 1));
  if (IndexWalk walk(owner_, pass_->next_slot); walk.more()) {
    pass_->answers = std::min(pass_->answers, request_to_answer());
    if (!co_await scrub_slots(walk)) co_return false;
    pass_->next_slot = walk.advance();
    co_return true;
  }
  if (pass_->next_log_unit < owner_.layout().log_units()) co_return co_await scrub_logs();
  // Alarms may take a tenth of the time.
  if (const auto began = std::exchange(pass_->alarm, std::nullopt))
    next_alarm_ = *began + std::max(kBetweenAlarms, 10 * (now - *began));
  for (; walk_.current() == nullptr && !pass_->segments.empty(); pass_->segments.pop_back())
    walk_.begin(pass_->segments.back());
  if (SegmentState* state = walk_.current()) co_return co_await scrub_segment(*state);
  co_return awaits_outcome() || co_await end_pass();
}

Task<bool> Scrubber::end_pass() {
  if (pass_->has_segments) {
    // Without etcd the time is not saved, and a later pass makes up for it.
    const bool worth_saving =
        !pass_->routine || pass_->began_at_ms - owner_.view().scrubbed_at_ms >= kBetweenSavesMs;
    if (pass_->requested || (owner_.certain() && worth_saving)) {
      View next = owner_.view();
      next.scrubs_done = std::max(next.scrubs_done, pass_->answers);
      next.scrubbed_at_ms = pass_->began_at_ms;
      if (!co_await owner_.commit(std::move(next))) co_return false;
    }
    scrubbed_at_ms_ = pass_->began_at_ms;
    // A pass that has repaired nothing will do no better the next time.
    rest_ = pass_->repaired ? 0s : std::clamp(2 * rest_, kBetweenAlarms, kLongestRest);
    next_alarmed_segments_ = owner_.env().now() + rest_;
  }
  percent_ = 100;
  pass_.reset();
  co_return true;
}

void Scrubber::count_repair() {
  if (pass_) pass_->repaired = true;
  owner_.count(&Report::repairs);
}

// Where the copies differ in a way that no write explains, only the records can tell which is damaged. An
// interrupted move leaves two slots that are both right.
Task<Scrubber::Damaged> Scrubber::ask_records(const Copy& standby, SlotAt live, Slot saved) {
  const bool is_ahead = saved.version() > live.slot.version();
  if (!live.slot.full() || live.slot.lost() || saved.lost() || TESSERA_MUTANT(scrub_trusts_checks))
    co_return is_ahead ? Damaged::kSaved : Damaged::kNeither;
  const bool live_is_right = co_await matches_its_record(owner_, segments_, owner_.home(), live);
  const bool saved_is_right =
      !saved.full() || co_await matches_its_record(owner_, segments_, standby, {live.index, saved});
  if (owner_.disturbed()) co_return Damaged::kNeither;
  if (saved_is_right && !live_is_right) co_return Damaged::kLive;
  co_return is_ahead || (live_is_right && !saved_is_right) ? Damaged::kSaved : Damaged::kNeither;
}

Task<Scrubber::Damaged> Scrubber::judge(const Copy& standby, SlotAt live, IndexWalk& index,
                                        IndexWalk& checkpoint) {
  const SlotAt saved = checkpoint.slots()[live.index - checkpoint.slots().front().index];
  if (!live.slot.intact()) co_return Damaged::kLive;
  if (!index.vouches_for(live)) {
    const Standing standing = co_await ask_its_record(owner_, segments_, live);
    if (standing == Standing::kUnknown) co_return Damaged::kUnknown;
    const bool was_copied = saved.slot.version() == live.slot.version() && !checkpoint.vouches_for(saved);
    if (standing == Standing::kDamaged) co_return was_copied ? Damaged::kBoth : Damaged::kLive;
  }
  if (has_sunk(checkpoint, saved)) co_return Damaged::kSaved;
  live.slot = live.slot.with_claims(0);
  if (may_lag(owner_.geometry(), saved.slot, live.slot)) co_return Damaged::kNeither;
  co_return co_await ask_records(standby, live, saved.slot);
}

// An interrupted move leaves thousands of slots to ask about, and folding waits meanwhile, so they go
// together.
Task<std::vector<Scrubber::Damaged>> Scrubber::compare(const Copy& standby, IndexWalk& index,
                                                       IndexWalk& checkpoint) {
  const std::span<const SlotAt> live = index.slots();
  std::vector<Damaged> verdicts(live.size(), Damaged::kNeither);
  const auto ask = [](Task<Damaged> question, Damaged& verdict) -> Task<> {
    verdict = co_await std::move(question);
  };
  for (size_t i = 0; i < live.size();) {
    TaskGroup questions(owner_.env());
    for (uint64_t bytes = 0; i < live.size() && bytes < kAskedBytesAtOnce; ++i) {
      const Slot now = live[i].slot;
      const SlotAt saved = checkpoint.slots()[i];
      if (index.vouches_for(live[i]) && checkpoint.vouches_for(saved) &&
          may_lag(owner_.geometry(), saved.slot, now.with_claims(0)))
        continue;
      bytes += std::max(now.full() ? now.length() : 0, kKiB);
      questions.spawn(ask(judge(standby, live[i], index, checkpoint), verdicts[i]));
    }
    co_await questions.join();
  }
  co_return verdicts;
}

// Nobody can change a slot that fails its check, so putting back the very word that it was is safe. A move of
// its record may have passed it by, but has then told the checkpoints.
Task<bool> Scrubber::mend_live_slot(SlotAt& live, Slot saved) {
  std::optional<Slot> mended;
  if (!live.slot.intact() && saved.intact())
    mended = co_await work_out_slot(owner_, segments_, Copy(owner_.home()), live);
  if (mended && mended->version() == saved.version() && segment_of(owner_.geometry(), saved) &&
      !TESSERA_MUTANT(mend_ignores_moves))
    mended = mended->with_address(saved.address());
  // Clients and repairs go by the check.
  const Slot next = mended.value_or(live.slot.intact() ? live.slot.spoiled() : live.slot);
  if (next != live.slot && !co_await swap_live_slot(owner_, live, next)) co_return false;
  owner_.slot_watch().note(live.index);
  live.slot = next;
  if (mended) TESSERA_PROBE("live slot mended in place");
  if (mended) co_return true;
  owner_.damaged_slots().insert(live.index);
  needs_new_home_ = true;
  await_new_home_.emplace(owner_.view().epoch, live.index);
  co_return true;
}

Task<bool> Scrubber::scrub_suspect_slot() {
  const Epoch epoch = owner_.view().epoch;
  const SlotIndex index = owner_.suspect_slots().extract(owner_.suspect_slots().begin()).value();
  std::erase_if(await_new_home_, [&](const auto& slot) { return slot.first != epoch; });
  if (!owner_.layout().index().holds(index) || await_new_home_.contains({epoch, index})) co_return true;
  co_return co_await scrub_slots(IndexWalk(owner_, index, 1));
}

Task<bool> Scrubber::scrub_slots(IndexWalk index) {
  IndexWalk checkpoint = index;
  if (!co_await index.read(owner_.home())) co_return false;
  for (const Copy& standby : owner_.standbys()) {
    if (!standby.complete) continue;
    if (!co_await checkpoint.read(standby)) co_return false;
    const std::vector<Damaged> verdicts = co_await compare(standby, index, checkpoint);
    Round round;
    const auto save = [&](SlotAt& saved, Slot slot) {
      saved.slot = slot;
      write_slot(round, owner_, owner_.link(standby), standby, saved.index, slot);
    };
    for (size_t i = 0; i < verdicts.size(); ++i) {
      SlotAt& live = index.slots()[i];
      SlotAt& saved = checkpoint.slots()[i];
      if (verdicts[i] == Damaged::kUnknown) continue;
      if (verdicts[i] == Damaged::kLive || verdicts[i] == Damaged::kBoth) {
        TESSERA_PROBE("live slot damaged");
        if (!co_await mend_live_slot(live, saved.slot)) co_return false;
        if (verdicts[i] == Damaged::kBoth && saved.slot.intact()) save(saved, saved.slot.spoiled());
        if (saved.slot.intact()) count_repair();
        continue;
      }
      if (verdicts[i] == Damaged::kSaved) {
        TESSERA_PROBE("checkpoint slot repaired");
        save(saved, live.slot.with_claims(0));
        count_repair();
        segments_.recount();
      }
      refresh_anchor(round, owner_, owner_.home(), index, live);
      if (saved.slot.version() <= live.slot.version())
        refresh_anchor(round, owner_, standby, checkpoint, saved);
    }
    if (!co_await round) co_return false;
  }
  co_return true;
}

// Open chunks too. A frame is repaired only once its trailer has arrived, and to the bytes that its owner
// sent.
Task<bool> Scrubber::scrub_logs() {
  const Geometry& geometry = owner_.geometry();
  const auto end = static_cast<uint32_t>(
      std::min<uint64_t>(owner_.layout().log_units(),
                         pass_->next_log_unit + divide_up(kLogBytesPerStep, geometry.log_unit_bytes)));
  ChunkTable table;
  std::vector<ChunkBytes> chunks;
  std::vector<Frame> frames;
  for (const Copy& copy : owner_.view().copies) {
    if (!co_await read_chunk_table(owner_, copy, table)) co_return false;
    std::vector<uint32_t> heads;
    for (uint32_t unit = pass_->next_log_unit; unit < end; ++unit) {
      if (ChunkEntry(table[unit]).units() > 0 && holds_its_units(table, unit)) heads.push_back(unit);
    }
    if (!co_await read_chunks(owner_, copy, table, heads, false, scratch_, chunks)) co_return false;
    for (const ChunkBytes& chunk : chunks) {
      if (!co_await repair_frames(owner_, copy, chunk, frames)) co_return false;
      pass_->repaired |= std::ranges::count(frames, Frame::State::kRepaired, &Frame::state) != 0;
    }
  }
  pass_->next_log_unit = end;
  co_return true;
}

// The walk has gone past stripes that may still be damaged.
bool Scrubber::start_again(const SegmentState& state) {
  walk_.begin(state.segment.id);
  return false;
}

// The walk repairs the records. Parity is then computed from them, and written where it differs.
Task<bool> Scrubber::scrub_segment(SegmentState& state) {
  const Geometry& geometry = owner_.geometry();
  const auto columns = state.segment.columns;
  std::vector<Candidate> records;
  const auto result = co_await walk_.read_more(state, scratch_, records);
  pass_->repaired |= walk_.has_repaired();
  if (result == SegmentWalk::Result::kUnreadable) {
    // Status lists a segment that has too few columns. Any other must be tried again.
    if (owner_.view().can_decode(state.segment)) co_return false;
    walk_.end();
    co_return true;
  }
  if (walk_.finished(state)) walk_.end();

  const MutableBytes data = walk_.passed_stripes(state.segment);
  const uint64_t stripes = data.size() / state.segment.stripe_bytes(geometry);
  const uint64_t first = walk_.passed_from() / state.segment.k;
  std::string stored(stripes * geometry.cell_bytes, 0);
  std::string parity(geometry.m * stored.size(), 0);
  for (uint64_t stripe = 0; stripe < stripes; ++stripe) {
    owner_.reader()
        .code(state.segment)
        .encode_stripe(geometry.cell_bytes, &data[stripe * state.segment.stripe_bytes(geometry)],
                       &parity[stripe * geometry.m * geometry.cell_bytes]);
  }
  for (uint32_t row = 0; row < geometry.m; ++row) {
    const Column& column = columns[state.segment.k + row];
    Link* link = owner_.if_up(column.member);
    if (link == nullptr) continue;
    Round reading;
    reading.read(*link, owner_.reader().address(column, first), stored);
    if (!co_await reading) co_return start_again(state);
    Round writing;
    bool mends = false;
    for (uint64_t stripe = 0; stripe < stripes; ++stripe) {
      // Its parity may yet repair it, once a server has returned.
      if (!walk_.is_sound((first / geometry.cell_bytes) + stripe)) continue;
      const Bytes right =
          Bytes(parity).substr(((stripe * geometry.m) + row) * geometry.cell_bytes, geometry.cell_bytes);
      if (right == Bytes(stored).substr(stripe * geometry.cell_bytes, geometry.cell_bytes)) continue;
      TESSERA_PROBE("parity repaired");
      writing.write(*link, owner_.reader().address(column, first + (stripe * geometry.cell_bytes)), right);
      mends = true;
      count_repair();
    }
    const bool written = co_await writing;
    state.mended = state.mended || mends;
    if (!written) co_return start_again(state);
  }
  // A block that has moved meanwhile was repaired where it no longer lies.
  co_return state.segment.columns == columns || !state.mended || start_again(state);
}

}  // namespace tessera
