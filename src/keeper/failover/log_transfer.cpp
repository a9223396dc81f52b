#include "keeper/failover/log_transfer.h"

#include <ranges>

#include "base/check.h"
#include "keeper/compaction/fold_notes.h"
#include "remote/expiry_horizon.h"

namespace tessera {
namespace {

// Several batches are under way, so that the source sends while the others receive.
constexpr uint64_t kBatchBytes = 512 * kKiB;
constexpr int kLanes = 6;

uint64_t bytes_arrived(std::span<const Frame> frames) {
  uint64_t arrived = 0;
  for (const Frame& frame : frames) arrived = frame.state == Frame::State::kTorn ? arrived : frame.end();
  return arrived;
}

class LogTransfer {
 public:
  LogTransfer(ShardOwner& owner, const Copy& source, ChunkTable table, std::vector<Copy> others,
              Transferred& done, std::vector<Copy> witnesses, TransferProgress progress)
      : owner_(owner),
        source_(source),
        table_(std::move(table)),
        others_(std::move(others)),
        done_(done),
        witnesses_(std::move(witnesses)),
        progress_(std::move(progress)) {
    for (const Word word : table_) units_ += ChunkEntry(word).units();
  }

  Task<bool> run() {
    for (const Copy& copy : others_) {
      // A child's copy has the salt of its parent's.
      const bool in_view = std::ranges::any_of(owner_.view().copies, [&](const Copy& listed) {
        return listed.salt == copy.salt && listed.extents.front() == copy.extents.front();
      });
      if (in_view && std::ranges::count(witnesses_, copy.salt, &Copy::salt) == 0) witnesses_.push_back(copy);
      if (in_view && !TESSERA_MUTANT(mix_as_damage) && !co_await mark_as_patched(copy)) co_return false;
    }
    TaskGroup lanes(owner_.env());
    for (int lane = 0; lane < kLanes; ++lane) lanes.spawn(give_batches());
    co_await lanes.join();
    if (!good_) co_return false;
    TESSERA_PROBE("log given");
    for (Word& word : table_) {
      const ChunkEntry entry(word);
      if (entry.units() > 0 && !entry.used() && !entry.patched()) word = entry.with_fill().word();
    }
    for (const Copy& copy : others_) {
      if (!co_await write_words(owner_, copy, CopyLayout::chunk_entry(0), table_)) co_return false;
    }
    co_return true;
  }

 private:
  Task<> give_batches() {
    Scratch scratch;
    while (good_ && next_unit_ < table_.size()) {
      std::vector<uint32_t> heads;
      if (!next_batch(heads) || !co_await give(heads, scratch)) good_ = false;
    }
  }

  bool next_batch(std::vector<uint32_t>& heads) {
    const Geometry& geometry = owner_.geometry();
    const uint64_t most = std::min(kBatchBytes, geometry.log_bytes / 8);
    for (uint64_t bytes = 0; next_unit_ < table_.size() && bytes < most; ++next_unit_) {
      const uint32_t unit = next_unit_;
      const ChunkEntry entry(table_[unit]);
      if (entry.unknown() && unit >= end_of_chunk_ && !may_do_without_names()) return false;
      if (entry.units() == 0) continue;
      table_[unit] = entry_of_chunk(table_, unit).word();
      end_of_chunk_ = unit + entry.units();
      if (const auto given = done_.chunks.find(unit);
          given != done_.chunks.end() && given->second == table_[unit]) {
        TESSERA_PROBE("chunk given by an earlier try");
        share_done_ += 1.0 * entry.units() / units_;
        continue;
      }
      heads.push_back(unit);
      bytes += entry.units() * geometry.log_unit_bytes;
    }
    return true;
  }

  // Should this keeper die part of the way, other bytes lie in the chunks that only this copy has. Nobody
  // needs those. A chunk of both copies gets no gap, because the source is first given the frames that it
  // lacks.
  Task<bool> mark_as_patched(const Copy& copy) {
    ChunkTable theirs;
    if (!co_await read_chunk_table(owner_, copy, theirs)) co_return false;
    Round round;
    for (uint32_t unit = 0; unit < theirs.size(); ++unit) {
      const ChunkEntry entry(theirs[unit]);
      if (entry.units() == 0 || entry.open()) continue;
      const ChunkEntry given = entry_of_chunk(table_, unit);
      if (given.nonce() == entry.nonce() && !given.patched()) continue;
      write_range(round, owner_, copy, CopyLayout::chunk_entry(unit),
                  bytes_of(entry.as_patched().word() ^ copy.mask()));
    }
    co_return co_await round;
  }

  // Whole chunks, so that they also erase records that only another copy has. Published records are the
  // same bytes in both, so that copy stays good if this keeper dies part of the way.
  Task<bool> give(std::span<const uint32_t> heads, Scratch& scratch) {
    std::vector<ChunkBytes> chunks;
    if (!co_await read_chunks(owner_, source_, table_, heads, true, scratch, chunks)) co_return false;
    note_half_done(heads);
    std::vector<std::vector<Frame>> frames(chunks.size());
    for (size_t i = 0; i < chunks.size(); ++i) {
      if (!co_await repair_frames(owner_, source_, chunks[i], frames[i])) co_return false;
    }
    for (const Copy& witness : witnesses_) {
      if (!co_await consult(witness, chunks, frames)) co_return false;
    }
    ReplaySet found;
    for (size_t i = 0; i < chunks.size() && done_.found; ++i) {
      if (may_hide_a_chunk(heads[i], frames[i]) && !may_do_without_names()) co_return false;
      if (!collect(chunks[i], in_held_units(heads[i], frames[i]), found)) co_return false;
    }
    Round round;
    for (size_t i = 0; i < chunks.size(); ++i) {
      write_own_units(round, chunks[i], heads[i]);
      if (!chunks[i].entry.used() && !TESSERA_MUTANT(keep_own_fill))
        write_fill(round, heads[i], {chunks[i].entry.nonce(), bytes_arrived(frames[i])});
    }
    if (!co_await round) co_return false;
    if (!heads.empty()) TESSERA_PROBE("some of the log given");
    note_given(heads, found);
    note_half_done(heads);
    co_return true;
  }

  // Behind a chunk's frames, an unknown entry may have been the first of another. See holds_its_units().
  bool may_hide_a_chunk(uint32_t head, std::span<const Frame> frames) const {
    const uint64_t used = divide_up(bytes_arrived(frames), owner_.geometry().log_unit_bytes);
    return std::ranges::any_of(
        table_ | std::views::take(head + ChunkEntry(table_[head]).units()) | std::views::drop(head + used),
        [](Word word) { return ChunkEntry(word).unknown(); });
  }

  // A chunk loses units only once it has been folded, or if its take has failed. No slot may come to point
  // into those, since others will write there.
  std::span<const Frame> in_held_units(uint32_t head, std::span<const Frame> frames) const {
    const uint64_t bytes = units_held(table_, head) * owner_.geometry().log_unit_bytes;
    while (!frames.empty() && frames.back().end() > bytes && !TESSERA_MUTANT(replay_in_free_units))
      frames = frames.first(frames.size() - 1);
    return frames;
  }

  void note_given(std::span<const uint32_t> heads, const ReplaySet& found) {
    for (const uint32_t head : heads) done_.chunks[head] = table_[head];
    if (!done_.found) return;
    std::ranges::copy(found.slots, std::back_inserter(done_.found->slots));
    done_.found->first_id_end_s = std::min(done_.found->first_id_end_s, found.first_id_end_s);
  }

  // Reading these chunks is one half of their work, and writing them the other.
  void note_half_done(std::span<const uint32_t> heads) {
    for (const uint32_t head : heads) share_done_ += ChunkEntry(table_[head]).units() / (2.0 * units_);
    if (progress_) progress_(share_done_);
  }

  // To the source too, because a replay publishes a whole frame even if its owner never got as far as this.
  void write_fill(Round& round, uint32_t head, ChunkFill fill) {
    write_range(round, owner_, source_, owner_.layout().chunk_fill(head), bytes_of(fill));
    for (const Copy& copy : others_)
      write_range(round, owner_, copy, owner_.layout().chunk_fill(head), bytes_of(fill));
  }

  // A unit that another chunk holds may have been mended and given since this one was read.
  void write_own_units(Round& round, const ChunkBytes& chunk, uint32_t head) {
    const uint64_t unit_bytes = owner_.geometry().log_unit_bytes;
    const auto is_own = [&](uint64_t at) {
      return ChunkEntry(table_[head + (at / unit_bytes)]).nonce() == chunk.entry.nonce() ||
             TESSERA_MUTANT(give_overlap);
    };
    for (uint64_t from = 0, to = 0; from < chunk.bytes.size(); from = to + unit_bytes) {
      for (to = from; to < chunk.bytes.size() && is_own(to);) to += unit_bytes;
      for (const Copy& copy : to > from ? std::span(others_) : std::span<Copy>()) {
        write_range(round, owner_, copy, owner_.layout().log(chunk.address + from),
                    bytes_in(chunk.bytes).substr(from, to - from));
      }
    }
  }

  // About the chunks that are damaged or whose owners were cut. There is one for each writer, so they share
  // a round.
  Task<bool> consult(const Copy& witness, std::span<const ChunkBytes> chunks,
                     std::span<std::vector<Frame>> frames) {
    std::map<size_t, std::string> theirs;
    Round reading;
    for (size_t i = 0; i < chunks.size(); ++i) {
      if (chunks[i].entry.used() && std::ranges::all_of(frames[i], &Frame::good)) continue;
      theirs[i].resize(chunks[i].bytes.size());
      read_range(reading, owner_, witness, owner_.layout().log(chunks[i].address), theirs[i]);
    }
    if (!co_await reading) co_return false;
    Round writing;
    for (auto& [i, bytes] : theirs) mend(writing, chunks[i], frames[i], bytes);
    co_return co_await writing;
  }

  // Puts back each record that a witness has whole. Any record that was logged is safe to keep.
  void mend(Round& writing, const ChunkBytes& chunk, std::vector<Frame>& frames, MutableBytes theirs) {
    const CopyOffset start = owner_.layout().log(chunk.address);
    // It must leave no gap behind the frames that arrived, which would look like damage.
    uint64_t arrived = bytes_arrived(frames);
    bool changed = false;
    for (const Frame& frame : examine_chunk(owner_.codec(), chunk.entry, theirs)) {
      if (!frame.good() || (frame.offset > arrived && !chunk.entry.patched())) continue;
      arrived = std::max(arrived, frame.end());
      if (bytes_in(chunk.bytes).substr(frame.offset, frame.bytes.size()) == bytes_in(frame.bytes)) continue;
      append(&chunk.bytes[frame.offset], bytes_in(frame.bytes));
      write_range(writing, owner_, source_, start + frame.offset, bytes_in(frame.bytes));
      changed = true;
    }
    if (changed) frames = chunk.examine(owner_.codec());
  }

  bool collect(const ChunkBytes& chunk, std::span<const Frame> frames, ReplaySet& found) {
    for (const Frame& frame : frames) {
      if (frame.state == Frame::State::kUnreadable) {
        if (!may_do_without_names()) return false;
      } else if (frame.state == Frame::State::kTorn) {
        TESSERA_PROBE("torn record in a replay");
      } else if (is_fold_note(frame.record())) {
        if (!collect_note(frame, found)) return false;
      } else if (const Record header = RecordCodec::peek_logged(frame.record().data());
                 names_a_slot(header.slot, header.epoch)) {
        found.slots.push_back({header.slot, slot_of(frame, chunk.address_of(frame))});
        if (frame.good() && found.slots.back().slot.annotated()) note_ids(frame, found);
      }
    }
    return true;
  }

  void note_ids(const Frame& frame, ReplaySet& found) {
    const auto record = owner_.codec().decode(frame.record(), RecordCodec::Place::kLog);
    // A copy, which keeps its version, brings no new id.
    if (!record || record->request_ids.empty() || record->kept_version != Word{}) return;
    found.first_id_end_s = std::min(found.first_id_end_s, newest_id_end_s(*record));
  }

  // An older frame names a slot of a table that has been moved. If it was published, every checkpoint has it.
  bool names_a_slot(SlotIndex index, RecordEpoch epoch) const {
    if (TESSERA_MUTANT(replay_across_rehash)) return owner_.layout().index().holds(index);
    if (TESSERA_MUTANT(replay_since_any_move) && epoch < in_record(owner_.view().index_epoch)) return false;
    return owner_.layout().names_a_slot(index, epoch);
  }

  // A complete checkpoint has all that the notes say, unless it was retired and its replay was interrupted.
  bool collect_note(const Frame& frame, ReplaySet& found) {
    const bool needed = !source_.complete || (owner_.view().must_replay && !TESSERA_MUTANT(notes_only_once));
    if (!needed) return true;
    if (!frame.good()) return may_do_without_names();
    TESSERA_PROBE("fold note in a replay");
    std::vector<SlotAt> noted;
    read_fold_note(frame.record(), noted);
    const RecordEpoch epoch = RecordCodec::peek(frame.record().data()).epoch;
    std::ranges::copy_if(noted, std::back_inserter(found.slots),
                         [&](SlotAt seen) { return names_a_slot(seen.index, epoch); });
    return true;
  }

  Slot slot_of(const Frame& frame, RecordAddress address) const {
    const KeyHash hash(RecordCodec::peek_key(frame.record()), owner_.geometry().hash_seed);
    if (frame.good()) return RecordCodec::peek_slot(frame.record().data(), hash.fingerprint(), address);
    TESSERA_PROBE("lost record in a replay");
    const Record header = RecordCodec::peek_logged(frame.record().data());
    const bool has_key = hash.tag() == header.key_tag;
    return Slot::of_lost(header.version, has_key ? std::optional(hash.fingerprint()) : std::nullopt, address);
  }

  // Whether to go on although the log has lost records of unknown keys.
  bool may_do_without_names() {
    if (!done_.found) return true;  // The home stays, and its index knows them.
    TESSERA_PROBE("unreadable log in a replay");
    done_.found->unreadable = true;
    return false;
  }

  ShardOwner& owner_;
  const Copy& source_;
  ChunkTable table_;
  std::vector<Copy> others_;
  Transferred& done_;
  std::vector<Copy> witnesses_;
  TransferProgress progress_;
  uint32_t units_ = 0;  // In all chunks.
  double share_done_ = 0;
  uint32_t next_unit_ = 0;
  uint32_t end_of_chunk_ = 0;
  bool good_ = true;
};

}  // namespace

Task<bool> seal_log(ShardOwner& owner, const Copy& copy, ChunkTable& table) {
  if (!co_await read_chunk_table(owner, copy, table)) co_return false;
  std::vector<uint32_t> open;
  for (uint32_t unit = 0; unit < table.size(); ++unit) {
    if (ChunkEntry(table[unit]).open()) open.push_back(unit);
  }
  co_return TESSERA_MUTANT(no_freeze) || co_await close_chunks(owner, copy, table, std::move(open));
}

Task<bool> transfer_log(ShardOwner& owner, const Copy& source, ChunkTable table, std::vector<Copy> others,
                        Transferred& done, std::vector<Copy> witnesses, TransferProgress progress) {
  if (!done.found && others.empty()) co_return true;
  LogTransfer giving(owner, source, std::move(table), std::move(others), done, std::move(witnesses),
                     std::move(progress));
  co_return co_await giving.run();
}

Task<bool> carry_horizon(ShardOwner& owner, const Copy& source, std::vector<Copy> others) {
  Word word;
  Round round;
  round.read(owner.link(source), kExpiryHorizonAt, mutable_bytes_of(word));
  if (!co_await round) co_return false;
  std::vector<Link*> links;
  links.reserve(others.size());
  for (const Copy& copy : others) links.push_back(&owner.link(copy));
  co_return co_await raise_horizon(links, horizon_ms(word, owner.cluster_ms()), owner.cluster_ms());
}

}  // namespace tessera
