#include "keeper/stream/log_tail.h"

#include <memory_resource>
#include <unordered_map>

#include "format/fold_note.h"

namespace tessera {
namespace {

constexpr uint64_t kBytesPerPass = 16 * kMiB;

}  // namespace

uint64_t LogTail::settled_in(ChunkEntry entry) const {
  const auto found = chunks_.find(entry.nonce());
  return found == chunks_.end() ? 0 : found->second.settled_in;
}

uint64_t LogTail::bytes_settled_between(uint64_t after, uint64_t before) const {
  uint64_t bytes = 0;
  for (const auto& [nonce, chunk] : chunks_)
    bytes += chunk.settled_in > after && chunk.settled_in < before ? chunk.bytes : 0;
  return bytes;
}

// A writer sets the fill ahead of its publish, on the same connection.
std::optional<uint64_t> LogTail::Visit::end() const {
  if (!entry.open()) return entry.used();
  const uint64_t filled = fill.bytes(entry.nonce());
  return filled != 0 ? std::optional(filled) : std::nullopt;
}

Task<LogTail::Result> LogTail::pass(uint64_t number, KeyStates& states) {
  states_ = &states;
  if (!co_await read_chunk_table(owner_, owner_.home(), table_)) co_return Result::kFailed;
  Chunks next;
  std::vector<Visit> visits;
  for (uint32_t unit = 0; unit < table_.size(); ++unit) {
    if (ChunkEntry(table_[unit]).unknown()) co_return Result::kFailed;
    if (ChunkEntry(table_[unit]).units() == 0) continue;
    const ChunkEntry entry = entry_of_chunk(table_, unit);
    Progress& progress = next[entry.nonce()];
    if (const auto known = chunks_.find(entry.nonce()); known != chunks_.end()) progress = known->second;
    progress.bytes =
        std::min<uint64_t>(entry.units(), table_.size() - unit) * owner_.geometry().log_unit_bytes;
    if (progress.settled_in == 0) visits.push_back({unit, entry, progress, &progress});
  }
  const size_t unsettled = visits.size();
  std::vector<Logged> frames;
  if (!co_await read_fills(visits) || !co_await read_frames(visits, frames) || !co_await settle(frames))
    co_return Result::kFailed;
  for (const Visit& visit : visits) visit.after->settled_in = visit.entry.open() ? 0 : number;
  chunks_ = std::move(next);
  co_return visits.size() == unsettled ? Result::kAll : Result::kPart;
}

Task<bool> LogTail::read_fills(std::span<Visit> visits) {
  Round round;
  for (Visit& visit : visits) {
    if (visit.entry.open())
      read_range(round, owner_, owner_.home(), owner_.layout().chunk_fill(visit.head),
                 mutable_bytes_of(visit.fill));
  }
  co_return co_await round;
}

// It drops the visits for which this pass has no room.
Task<bool> LogTail::read_frames(std::vector<Visit>& visits, std::vector<Logged>& frames) {
  // An open chunk with no fill is empty, unless the fill is damaged. The next frame's header tells.
  const auto size_of = [](const Visit& visit) {
    const uint64_t end = std::max(visit.end().value_or(visit.before.read + kFrameKeyAt), visit.before.read);
    return std::min(end, visit.before.bytes) - visit.before.first_wanted();
  };
  size_t count = 0;
  uint64_t total = 0;
  for (uint64_t cost = 0; count < visits.size() && cost < kBytesPerPass; ++count) {
    const Visit& visit = visits[count];
    total += size_of(visit);
    const uint64_t end = visit.end().value_or(visit.entry.open() ? 0 : visit.before.bytes);
    cost += end - std::min(end, visit.before.read);
  }
  visits.erase(visits.begin() + static_cast<ptrdiff_t>(count), visits.end());

  MutableBytes room = new_bytes_.resize(total);
  Round round;
  for (Visit& visit : visits) {
    visit.after->pending.clear();
    visit.bytes = room.first(size_of(visit));
    room = room.subspan(visit.bytes.size());
    const RecordAddress start{(visit.head * owner_.geometry().log_unit_bytes) + visit.before.first_wanted()};
    read_range(round, owner_, owner_.home(), owner_.layout().log(start), visit.bytes);
  }
  if (!co_await round) co_return false;
  std::vector<Visit*> unclear;
  for (Visit& visit : visits) {
    const size_t had = frames.size();
    if (parse(visit, frames)) continue;
    frames.resize(had);
    unclear.push_back(&visit);
  }
  co_return co_await examine(unclear, frames);
}

// False unless whole frames lie end to end, as far as the writer has recorded.
bool LogTail::parse(Visit& visit, std::vector<Logged>& frames) const {
  uint64_t offset = visit.before.first_wanted();
  for (Bytes rest = bytes_in(visit.bytes); rest.size() >= kFrameKeyAt;) {
    if (load<uint64_t>(rest.data()) != RecordCodec::frame_mark(rest.data(), visit.entry.nonce(), offset))
      break;
    const uint64_t size = frame_bytes(RecordCodec::peek_size(rest.data() + kFrameHeadBytes));
    if (size > rest.size() || !take(visit, offset, rest.substr(0, size), frames)) return false;
    offset += size;
    rest.remove_prefix(size);
  }
  return visit.end() ? offset == visit.end() : visit.entry.open() && offset == visit.before.read;
}

// After a split, the log has frames of the other half too.
bool LogTail::is_own(Bytes key) const {
  const HashSlice slice = owner_.view().slice();
  return slice.splits == 0 ||
         KeyHash(key, owner_.geometry().hash_seed).slice(slice.roots, slice.splits) == slice;
}

bool LogTail::take(Visit& visit, uint64_t offset, Bytes frame, std::vector<Logged>& frames) const {
  if (offset < visit.before.read && !std::ranges::binary_search(visit.before.pending, offset)) return true;
  auto record = owner_.codec().decode(record_of_frame(frame), RecordCodec::Place::kLog);
  if (!record) return false;
  record->slot = RecordCodec::slot_of_frame(frame);
  visit.after->read = std::max(visit.after->read, offset + frame.size());
  if (record->slot != kFoldNoteSlot && states_->wants(record->key) && is_own(record->key))
    frames.push_back({&visit, offset, *record});
  return true;
}

// For chunks whose writers were cut, and for damaged ones.
Task<bool> LogTail::examine(std::span<Visit*> visits, std::vector<Logged>& frames) {
  std::vector<uint32_t> heads;
  for (const Visit* visit : visits) heads.push_back(visit->head);
  std::vector<ChunkBytes> chunks;
  if (!co_await read_chunks(owner_, owner_.home(), table_, heads, false, whole_chunks_, chunks))
    co_return false;
  for (size_t i = 0; i < visits.size(); ++i) {
    for (const Frame& frame : chunks[i].examine(owner_.codec())) {
      if (frame.lost()) co_return false;
      // It may only have been on its way, and so the next pass must start there.
      if (!frame.good() && visits[i]->entry.open()) break;
      if (frame.good()) take(*visits[i], frame.offset, bytes_in(frame.bytes), frames);
    }
  }
  co_return true;
}

// The slots are read after the chunk table. So a frame of a closed chunk that its slot has not reached will
// never be published in this epoch.
Task<bool> LogTail::settle(std::span<const Logged> frames) {
  const auto has_slot = [&](const Record& record) {
    return owner_.layout().names_a_slot(record.slot, record.epoch);
  };
  std::pmr::monotonic_buffer_resource memory;
  std::pmr::unordered_map<uint32_t, Word> stored(frames.size(),
                                                 &memory);  // Each is read once, so that its frames agree.
  for (const Logged& frame : frames) {
    if (has_slot(frame.record)) stored.try_emplace(frame.record.slot);
  }
  Round round;
  Link& link = owner_.link(owner_.home());
  for (auto& [index, word] : stored) read_slot(round, owner_, link, owner_.home(), SlotIndex{index}, word);
  if (!co_await round) co_return false;

  // For each key that may have changed, the record at which its slot points, if that is among these.
  std::pmr::unordered_map<Bytes, const Record*> changed(frames.size(), &memory);
  const Word mask = owner_.home().mask();
  for (const auto& [visit, offset, record] : frames) {
    const Slot slot = has_slot(record) ? Slot(stored.at(record.slot) ^ mask) : Slot();
    const bool tells = has_slot(record) && slot.fits(record.version) && !slot.lost();
    if (tells && slot.version() < record.version) {
      if (visit->entry.open() && !TESSERA_MUTANT(stream_forgets_unpublished))
        visit->after->pending.push_back(offset);
      continue;
    }
    const uint64_t address = (visit->head * owner_.geometry().log_unit_bytes) + offset + kFrameHeadBytes;
    const Record*& live = changed[record.key];
    if (tells && slot.full() && slot.version() == record.version && slot.address() == address) {
      live = &record;
    } else if (!TESSERA_MUTANT(stream_drops_overtaken)) {
      states_->add(record, true);
    }
  }
  std::vector<Bytes> others;
  for (const auto& [key, live] : changed) live != nullptr ? states_->add(*live) : others.push_back(key);
  co_return co_await look_up_keys(owner_, segments_, others, *states_);
}

}  // namespace tessera
