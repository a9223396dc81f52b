#include "upkeep/scrubber.h"

#include "base/check.h"
#include "upkeep/chunks.h"

namespace tessera {
namespace {

// Between the steps of a pass that nobody waits for: about 40 MB a second.
constexpr Duration kLeisure = 100ms;
// Damage that cannot be repaired raises the alarm again and again.
constexpr Duration kBetweenAlarms = 5s;
constexpr uint64_t kLogBytesPerStep = 4 * kMiB;

}  // namespace

bool Scrubber::due() {
  const Time now = tenure_.env().now();
  const uint64_t requested = tenure_.view().spec.scrubs_requested;
  const bool urgent = requested > (pass_ ? pass_->answers : tenure_.view().scrubs_done) ||
                      (alarmed_ && now >= next_alarm_ && !(pass_ && pass_->urgent));
  const Duration interval = tenure_.tuning().scrub_interval_s * 1s;
  if (urgent || (!pass_ && interval > 0s && now - last_began_ >= interval)) {
    pass_ = {.answers = requested, .urgent = urgent};
    for (const auto& [id, state] : segments_.all()) pass_->segments.push_back(id);
    pass_->total_segments = pass_->segments.size();
    walk_.end();
    alarmed_ = false;
    last_began_ = now;
    next_alarm_ = now + kBetweenAlarms;
    // Writing the table and the view again repairs them.
    segments_.doubt_copies();
    tenure_.doubt_published();
    return false;
  }
  return pass_ && (pass_->urgent || now >= next_step_);
}

Task<bool> Scrubber::scrub_more() {
  next_step_ = tenure_.env().now() + kLeisure;
  tenure_.report().scrub_percent = 100 - (100 * (pass_->segments.size() + 1) / (pass_->total_segments + 1));
  if (pass_->next_slot < tenure_.layout().slots()) co_return co_await scrub_slots();
  if (pass_->next_log_unit < tenure_.geometry().log_units()) co_return co_await scrub_logs();
  for (; walk_.current(segments_) == nullptr && !pass_->segments.empty(); pass_->segments.pop_back())
    walk_.begin(pass_->segments.back());
  if (SegmentState* state = walk_.current(segments_)) co_return co_await scrub_segment(*state);

  if (pass_->answers > tenure_.view().scrubs_done) {
    View next = tenure_.view();
    next.scrubs_done = pass_->answers;
    if (!co_await tenure_.commit(std::move(next))) co_return false;
  }
  tenure_.report().scrub_percent = 100;
  pass_.reset();
  co_return true;
}

Task<bool> Scrubber::scrub_slots() {
  IndexWalk live(tenure_, pass_->next_slot);
  IndexWalk checkpoint(tenure_, pass_->next_slot);
  if (!co_await live.read(tenure_.home())) co_return false;
  for (const Copy& standby : tenure_.standbys()) {
    if (!standby.complete) continue;
    if (!co_await checkpoint.read(standby)) co_return false;
    Round round;
    for (size_t i = 0; i < live.slots().size(); ++i) {
      const auto [index, now] = live.slots()[i];
      const Slot then = checkpoint.slots()[i].slot;
      if (!now.intact()) {
        TESSERA_PROBE("live slot damaged");
        needs_new_home_ = true;
        if (!then.intact()) tenure_.damaged_slots().insert(index);
        tenure_.report().repairs += then.intact() ? 1 : 0;
      } else if (!then.intact() || then.version() > now.version()) {
        TESSERA_PROBE("checkpoint slot repaired");
        write_slot(round, tenure_, tenure_.link(standby), standby, index, now.with_claims(0));
        ++tenure_.report().repairs;
        segments_.recount();
      }
    }
    if (!co_await round) co_return false;
  }
  pass_->next_slot = live.advance();
  co_return true;
}

// Open chunks too. A frame is repaired only once its trailer has arrived, and to the bytes that its owner
// sent.
Task<bool> Scrubber::scrub_logs() {
  const Geometry& geometry = tenure_.geometry();
  const auto end = static_cast<uint32_t>(std::min<uint64_t>(
      geometry.log_units(), pass_->next_log_unit + divide_up(kLogBytesPerStep, geometry.log_unit_bytes)));
  ChunkTable table;
  std::vector<ChunkBytes> chunks;
  std::vector<Frame> frames;
  for (const Copy& copy : tenure_.view().copies) {
    if (!co_await read_chunk_table(tenure_, copy, table)) co_return false;
    std::vector<uint32_t> heads;
    for (uint32_t unit = pass_->next_log_unit; unit < end; ++unit) {
      if (ChunkEntry(table[unit]).units() > 0 && holds_its_units(table, unit)) heads.push_back(unit);
    }
    if (!co_await read_chunks(tenure_, copy, table, heads, false, scratch_, chunks)) co_return false;
    for (const ChunkBytes& chunk : chunks) {
      if (!co_await repair_frames(tenure_, copy, chunk, frames)) co_return false;
    }
  }
  pass_->next_log_unit = end;
  co_return true;
}

// The walk repairs the records. Parity is then computed from them, and written where it differs.
Task<bool> Scrubber::scrub_segment(SegmentState& state) {
  const Geometry& geometry = tenure_.geometry();
  std::vector<Candidate> records;
  const auto result = co_await walk_.read_more(state, scratch_, records);
  if (result != SegmentWalk::Result::kRead || walk_.finished(state)) walk_.end();
  if (result != SegmentWalk::Result::kRead) co_return true;

  const MutableBytes data = walk_.checked_stripes(state.segment);
  const uint64_t stripes = data.size() / state.segment.stripe_bytes(geometry);
  const uint64_t first = walk_.checked_from() / state.segment.k;
  std::string stored(stripes * geometry.cell_bytes, 0);
  std::string parity(geometry.m * stored.size(), 0);
  for (uint64_t stripe = 0; stripe < stripes; ++stripe) {
    tenure_.reader()
        .code(state.segment)
        .encode_stripe(geometry.cell_bytes, &data[stripe * state.segment.stripe_bytes(geometry)],
                       &parity[stripe * geometry.m * geometry.cell_bytes]);
  }
  for (uint32_t row = 0; row < geometry.m; ++row) {
    const Column& column = state.segment.columns[state.segment.k + row];
    Link* link = tenure_.if_up(column.member);
    if (link == nullptr) continue;
    Round reading;
    reading.read(*link, tenure_.reader().address(column, first), stored);
    if (!co_await reading) co_return false;
    Round writing;
    for (uint64_t stripe = 0; stripe < stripes; ++stripe) {
      const Bytes right =
          Bytes(parity).substr(((stripe * geometry.m) + row) * geometry.cell_bytes, geometry.cell_bytes);
      if (right == Bytes(stored).substr(stripe * geometry.cell_bytes, geometry.cell_bytes)) continue;
      TESSERA_PROBE("parity repaired");
      writing.write(*link, tenure_.reader().address(column, first + (stripe * geometry.cell_bytes)), right);
      ++tenure_.report().repairs;
    }
    if (!co_await writing) co_return false;
  }
  co_return true;
}

}  // namespace tessera
