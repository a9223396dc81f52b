#include "upkeep/losses.h"

#include <deque>

#include "upkeep/placement.h"

namespace tessera {
namespace {

// More than any slot's version reaches in days of being written flat out.
constexpr uint64_t kVersionJump = uint64_t{1} << 40;

bool is_lost(const View& view, const Segment& segment) {
  return std::ranges::count_if(segment.columns,
                               [&](const Column& column) { return view.is_up(column.member); }) < segment.k;
}

// Empties a slot at a version above every number that it can have granted. The live slot goes first: if
// this keeper dies before the checkpoints follow, the key is merely unreadable again.
Task<bool> erase_slot(Tenure& tenure, Sighting seen, uint64_t& erased) {
  const Copy& home = tenure.home();
  const uint64_t version =
      seen.slot.intact() ? seen.slot.version() + kMaxClaims + 2 : tenure.view().first_version + kVersionJump;
  const Slot empty = Slot::unused(version);
  Word before;
  Round swapping;
  swapping.cas(tenure.link(home), tenure.layout().locate(home, tenure.layout().slot(seen.index)),
               seen.slot.word() ^ home.mask(), empty.word() ^ home.mask(), before);
  if (!co_await swapping || before != (seen.slot.word() ^ home.mask())) co_return false;
  Round round;
  for (const Copy& standby : tenure.standbys())
    write_slot(round, tenure, tenure.link(standby), standby, seen.index, empty);
  ++erased;
  co_return co_await round;
}

Task<bool> salvage(Tenure& tenure, const Segment& segment, Sighting seen, std::string& bytes) {
  const uint64_t offset = segment_place(tenure.geometry(), seen.slot.address()).offset;
  bytes.resize(
      std::min(round_up(seen.slot.length(), kRecordAlignment), tenure.geometry().segment_bytes() - offset));
  for (uint32_t without = 0; without <= segment.k; ++without) {
    if (!co_await tenure.reader().read(segment, offset, bytes, (1U << without) >> 1)) continue;
    const auto record = tenure.codec().decode(bytes, RecordCodec::Place::kStripe);
    if (!record || record->slot != seen.index || record->version != seen.slot.version()) continue;
    bytes.resize(record->stored_size());
    co_return true;
  }
  co_return false;
}

}  // namespace

View give_up_index(View view) {
  view.copies.clear();
  view.retired.clear();
  view.active = view.stranded = view.must_replay = false;
  view.first_version += kVersionJump;
  view.losses_accepted = view.spec.losses_accepted;
  return view;
}

Task<bool> forget_unused(Tenure& tenure, SegmentTable& segments, Extents& extents) {
  std::set<uint32_t> unused;
  for (const auto& [id, state] : segments.all()) {
    if (state.live_bytes == 0 && !state.searched_for && is_lost(tenure.view(), state.segment))
      unused.insert(id);
  }
  const std::set<uint32_t> suspects = unused;
  std::vector<Word> words;
  for (const Copy& copy : tenure.view().copies) {
    for (uint64_t first = 0; first < tenure.layout().slots() && !unused.empty(); first += kSlotsPerStep) {
      words.resize(std::min(tenure.layout().slots() - first, kSlotsPerStep));
      if (!co_await read_words(tenure, copy, tenure.layout().slot(first), words)) co_return false;
      for (const Word word : words) {
        const Slot slot(word);
        if (!slot.intact()) unused.clear();
        if (slot.full() && !in_log(tenure.geometry(), slot.address()))
          unused.erase(segment_place(tenure.geometry(), slot.address()).id);
      }
    }
  }
  for (const uint32_t id : suspects) segments.find(id)->searched_for = true;
  for (const uint32_t id : unused) {
    extents.ask_for_sweep();
    if (!co_await segments.erase(id)) co_return false;
  }
  co_return true;
}

Task<bool> give_up_records(Tenure& tenure, SegmentTable& segments, Extents& extents) {
  std::set<uint32_t> hopeless;
  for (auto& [id, state] : segments.all()) {
    if (!state.damaged && segment_can_lose(tenure.view(), state.segment,
                                           [&](uint32_t member) { return tenure.view().is_up(member); }) >= 0)
      continue;
    hopeless.insert(id);
    state.open = false;
    state.doomed = true;
  }
  Packer packer(tenure, segments, extents, tenure.report().cleaned_bytes);
  uint64_t erased = 0;
  for (uint64_t first = 0; first < tenure.layout().slots(); first += kSlotsPerStep) {
    std::vector<Word> words(std::min(tenure.layout().slots() - first, kSlotsPerStep));
    if (!co_await read_words(tenure, tenure.home(), tenure.layout().slot(first), words)) co_return false;
    std::deque<std::string> saved;
    std::vector<Candidate> candidates;
    for (size_t i = 0; i < words.size(); ++i) {
      const Sighting seen{static_cast<uint32_t>(first + i), Slot(words[i])};
      if (seen.slot.intact()) {
        if (!seen.slot.full() || in_log(tenure.geometry(), seen.slot.address())) continue;
        const uint32_t id = segment_place(tenure.geometry(), seen.slot.address()).id;
        if (!hopeless.contains(id)) continue;
        if (co_await salvage(tenure, segments.find(id)->segment, seen, saved.emplace_back())) {
          candidates.push_back({saved.back(), seen.slot.address()});
          continue;
        }
        saved.pop_back();
      }
      // A read that failed for a passing reason must not cost a key.
      if (tenure.disturbed() || !co_await erase_slot(tenure, seen, erased)) co_return false;
    }
    if (co_await packer.move_live(candidates) != Packer::Result::kMoved) co_return false;
  }
  for (const uint32_t id : hopeless) {
    if (!co_await segments.erase(id)) co_return false;
  }
  for (auto& [id, state] : segments.all()) state.open = false;
  segments.recount();
  extents.ask_for_sweep();
  if (erased > 0) tenure.log(Severity::kWarning, "gave up " + std::to_string(erased) + " unreadable keys");
  View next = tenure.view();
  next.losses_accepted = next.spec.losses_accepted;
  co_return co_await tenure.commit(std::move(next));
}

}  // namespace tessera
