#include "keeper/failover/log_transfer.h"

#include <deque>
#include <ranges>

#include "base/check.h"
#include "format/frame_list.h"
#include "format/hollow_chunk.h"
#include "keeper/compaction/fold_notes.h"
#include "keeper/failover/skim.h"
#include "remote/expiry_horizon.h"

namespace tessera {
namespace {

// Several batches are under way, so that the source sends while the others receive.
constexpr uint64_t kBatchBytes = 128 * kKiB;
constexpr uint64_t kFirstWindowBytes = 3 * kMiB;
constexpr uint64_t kMostLanes = 96;
// Each lane has memory for its chunks in full, however little it reads of them.
constexpr uint64_t kMostBatchRoom = kMiB;
// A chunk's headers are about a tenth of it, or else it has no list and is read in full.
constexpr uint64_t kSkimmedForOneByte = 8;

uint64_t bytes_arrived(std::span<const Frame> frames) {
  uint64_t arrived = 0;
  for (const Frame& frame : frames) arrived = frame.state == Frame::State::kTorn ? arrived : frame.end();
  return arrived;
}

class LogTransfer {
 public:
  LogTransfer(ShardOwner& owner, const Copy& source, ChunkTable table, std::vector<Copy> others,
              Transferred& done, std::vector<Copy> witnesses, TransferProgress progress,
              std::optional<Shortcuts> shortcuts)
      : owner_(owner),
        source_(source),
        table_(std::move(table)),
        others_(std::move(others)),
        done_(done),
        witnesses_(std::move(witnesses)),
        progress_(std::move(progress)),
        shortcuts_(std::move(shortcuts)) {}

  Task<bool> run() {
    for (const Copy& copy : others_) {
      // A child's copy has the salt of its parent's.
      const bool in_view = std::ranges::any_of(owner_.view().copies, [&](const Copy& listed) {
        return listed.salt == copy.salt && listed.extents.front() == copy.extents.front();
      });
      if (!in_view) continue;
      if (std::ranges::count(witnesses_, copy.salt, &Copy::salt) == 0) witnesses_.push_back(copy);
      if (!co_await read_chunk_table(owner_, copy, their_tables_[copy.salt])) co_return false;
      if (!TESSERA_MUTANT(mix_as_damage) && !co_await mark_as_patched(copy)) co_return false;
    }
    if (!co_await find_common_ends() || !plan()) co_return false;
    while (lane_count_ * batch_bytes_ < std::min(kFirstWindowBytes, owner_.geometry().log_bytes / 4 * 3))
      add_lane();
    co_await lanes_.join();
    if (!good_) co_return false;
    TESSERA_PROBE("log given");
    for (Word& word : table_) {
      const ChunkEntry entry(word);
      if (entry.units() > 0 && !entry.used() && !entry.patched()) word = entry.with_fill().word();
    }
    for (const Copy& copy : others_) {
      if (!co_await write_words(owner_, copy, CopyLayout::chunk_entry(0), table_for(copy))) co_return false;
    }
    co_return true;
  }

 private:
  struct Batch {
    bool skims = false;
    std::vector<uint32_t> heads;
    uint64_t cost = 0;  // In bytes, roughly.
    uint64_t room = 0;
  };

  // ---- What has to move ----

  bool stays_behind_on(const Copy& copy, uint32_t head) const {
    return shortcuts_ && shortcuts_->hollow_copy == copy.salt && shortcuts_->left_behind.contains(head);
  }

  // A chunk that its owner has closed alike on two copies holds the same bytes on both, and so does one that
  // ends in the same place.
  bool lacks(const Copy& copy, uint32_t head) const {
    const auto theirs = their_tables_.find(copy.salt);
    if (stays_behind_on(copy, head)) return false;
    if (!shortcuts_ || theirs == their_tables_.end()) return true;
    const bool is_alike = theirs->second[head] == table_[head] && holds_its_units(theirs->second, head) &&
                          (ChunkEntry(table_[head]).used() || TESSERA_MUTANT(cut_chunks_are_alike));
    return !is_alike && !common_ends_.contains(head);
  }

  Task<bool> find_common_ends() {
    if (!shortcuts_) co_return true;
    std::set<uint32_t> heads = shortcuts_->just_cut;
    std::erase_if(heads, [&](uint32_t head) {
      const ChunkEntry entry = entry_of_chunk(table_, head);
      return entry.units() == 0 || entry.used() || entry.patched() || !is_to_be_read(head);
    });
    if (!co_await find_ends(owner_, source_, table_, heads, common_ends_)) co_return false;
    for (const Copy& witness : witnesses_) {
      std::map<uint32_t, uint64_t> theirs;
      if (!co_await find_ends(owner_, witness, table_, heads, theirs)) co_return false;
      std::erase_if(common_ends_, [&](const auto& end) {
        return !theirs.contains(end.first) || theirs[end.first] != end.second;
      });
    }
    co_return true;
  }

  bool is_lacked(uint32_t head) const {
    return std::ranges::any_of(others_, [&](const Copy& copy) { return lacks(copy, head); });
  }
  bool is_to_be_read(uint32_t head) const { return done_.found || is_lacked(head); }

  // How much of a chunk is read and given. What follows its frames are the stop and the list.
  uint64_t length_of(uint32_t head) const {
    const ChunkEntry entry(table_[head]);
    const uint64_t all = entry.units() * owner_.geometry().log_unit_bytes;
    if (const auto end = common_ends_.find(head); end != common_ends_.end())
      return std::min(all, list_offset(end->second));
    if (!shortcuts_ || !entry.used()) return all;
    const uint64_t list = *entry.used() / least_listed_frame(owner_.geometry()) * sizeof(ListedSize);
    return std::min(all, round_up(list_offset(*entry.used()) + list, kRecordAlignment));
  }

  bool plan() {
    std::array<Batch, 2> open{Batch{}, Batch{.skims = true}};
    for (uint32_t unit = 0, end_of_chunk = 0; unit < table_.size(); ++unit) {
      const ChunkEntry entry(table_[unit]);
      if (entry.unknown() && unit >= end_of_chunk && !may_do_without_names()) return false;
      if (entry.units() == 0) continue;
      table_[unit] = entry_of_chunk(table_, unit).word();
      end_of_chunk = unit + entry.units();
      if (!is_to_be_read(unit)) continue;
      const bool skims =
          shortcuts_ && !is_lacked(unit) && ChunkEntry(table_[unit]).used() && !has_unknown_units(unit, 0);
      const uint64_t cost = kWordBytes + (length_of(unit) / (skims ? kSkimmedForOneByte : 1));
      whole_cost_ += cost;
      if (const auto given = done_.chunks.find(unit);
          given != done_.chunks.end() && given->second == table_[unit]) {
        TESSERA_PROBE("chunk given by an earlier try");
        half_costs_done_ += 2 * cost;
        continue;
      }
      Batch& batch = open[skims ? 1 : 0];
      batch.heads.push_back(unit);
      batch.cost += cost;
      batch.room += entry.units() * owner_.geometry().log_unit_bytes;
      if (batch.cost >= batch_bytes_ || batch.room >= kMostBatchRoom)
        batches_.push_back(std::exchange(batch, {.skims = skims}));
    }
    std::ranges::copy_if(open, std::back_inserter(batches_), &Batch::cost);
    return true;
  }

  ChunkTable table_for(const Copy& copy) const {
    ChunkTable table = table_;
    for (uint32_t head = 0; head < table.size(); ++head) {
      if (!stays_behind_on(copy, head)) continue;
      TESSERA_PROBE("chunk left behind");
      for (Word& word : std::span(table).subspan(head, ChunkEntry(table_[head]).units()))
        word = TESSERA_MUTANT(hollow_chunk_has_no_place) ? Word{} : as_hollow(ChunkEntry(word)).word();
    }
    return table;
  }

  // ---- Moving it ----

  void add_lane() {
    ++lane_count_;
    lanes_.spawn(take_batches());
  }

  // Where round trips bind, and not the links, more lanes make no batch slower.
  Task<> take_batches() {
    Scratch scratch;
    while (good_ && !batches_.empty()) {
      const Batch batch = std::move(batches_.front());
      batches_.pop_front();
      const Time began = owner_.env().now();
      if (!co_await (batch.skims ? skim(batch, scratch) : give(batch, scratch))) good_ = false;
      const Duration took = owner_.env().now() - began;
      quickest_ = std::min(quickest_, took);
      if (took <= quickest_ * 3 / 2 && lane_count_ < kMostLanes) add_lane();
    }
  }

  // Should this keeper die part of the way, other bytes lie in the chunks that only this copy has. Nobody
  // needs those. A chunk of both copies gets no gap, because the source is first given the frames that it
  // lacks.
  Task<bool> mark_as_patched(const Copy& copy) {
    const ChunkTable& theirs = their_tables_.at(copy.salt);
    Round round;
    for (uint32_t unit = 0; unit < theirs.size(); ++unit) {
      const ChunkEntry entry(theirs[unit]);
      if (entry.units() == 0 || entry.open() || is_hollow(theirs[unit])) continue;
      const ChunkEntry given = entry_of_chunk(table_, unit);
      if (given.nonce() == entry.nonce() && !given.patched()) continue;
      write_range(round, owner_, copy, CopyLayout::chunk_entry(unit),
                  bytes_of(entry.as_patched().word() ^ copy.mask()));
    }
    co_return co_await round;
  }

  Task<bool> skim(const Batch& batch, Scratch& scratch) {
    std::vector<SkimmedChunk> skimmed;
    if (!co_await skim_chunks(owner_, source_, table_, batch.heads, scratch, skimmed)) co_return false;
    note_half_done(batch);
    ReplaySet found;
    std::vector<uint32_t> sound;
    Batch doubtful;
    for (size_t i = 0; i < skimmed.size(); ++i) {
      const auto& [chunk, frames] = skimmed[i];
      (frames ? sound : doubtful.heads).push_back(batch.heads[i]);
      if (frames && !collect(chunk, *frames, found)) co_return false;
    }
    if (!sound.empty()) TESSERA_PROBE("chunk skimmed");
    note_given(sound, found);
    if (!doubtful.heads.empty() && !co_await give(doubtful, scratch)) co_return false;
    note_half_done(batch);
    co_return true;
  }

  // All of a chunk in which another copy may have more frames, so that it also erases those. Published
  // records are the same bytes in both, so that copy stays good if this keeper dies part of the way.
  Task<bool> give(const Batch& batch, Scratch& scratch) {
    const std::span heads = batch.heads;
    std::vector<FramesToSkip> unused;
    for (const uint32_t head : heads) {
      const uint64_t all = ChunkEntry(table_[head]).units() * owner_.geometry().log_unit_bytes;
      unused.push_back({{length_of(head), all - length_of(head)}});
    }
    std::vector<ChunkBytes> chunks;
    if (!co_await read_chunks(owner_, source_, table_, heads, true, scratch, chunks, Time::min(), unused))
      co_return false;
    note_half_done(batch);
    std::vector<std::vector<Frame>> frames(chunks.size());
    for (size_t i = 0; i < chunks.size(); ++i) {
      chunks[i].bytes = chunks[i].bytes.first(std::exchange(chunks[i].skipped, {}).front().offset);
      done_.read_bytes += chunks[i].bytes.size();
      if (!co_await repair_frames(owner_, source_, chunks[i], frames[i])) co_return false;
    }
    for (const Copy& witness : witnesses_) {
      if (!co_await consult(witness, heads, chunks, frames)) co_return false;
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
    TESSERA_PROBE("some of the log given");
    note_given(heads, found);
    note_half_done(batch);
    co_return true;
  }

  bool has_unknown_units(uint32_t head, uint64_t first) const {
    return std::ranges::any_of(
        table_ | std::views::take(head + ChunkEntry(table_[head]).units()) | std::views::drop(head + first),
        [](Word word) { return ChunkEntry(word).unknown(); });
  }

  // Behind a chunk's frames, an unknown entry may have been the first of another. See holds_its_units().
  bool may_hide_a_chunk(uint32_t head, std::span<const Frame> frames) const {
    return has_unknown_units(head, divide_up(bytes_arrived(frames), owner_.geometry().log_unit_bytes));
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
    done_.found->with_survivors.insert(found.with_survivors.begin(), found.with_survivors.end());
    done_.found->first_id_end_s = std::min(done_.found->first_id_end_s, found.first_id_end_s);
  }

  // Reading these chunks is one half of their work, and writing them the other.
  void note_half_done(const Batch& batch) {
    half_costs_done_ += batch.cost;
    if (progress_) progress_(static_cast<double>(half_costs_done_) / static_cast<double>(2 * whole_cost_));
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
        if (!lacks(copy, head)) continue;
        write_range(round, owner_, copy, owner_.layout().log(chunk.address + from),
                    bytes_in(chunk.bytes).substr(from, to - from));
      }
    }
  }

  // About the chunks that are damaged or whose owners were cut. There is one for each writer, so they share
  // a round.
  Task<bool> consult(const Copy& witness, std::span<const uint32_t> heads, std::span<const ChunkBytes> chunks,
                     std::span<std::vector<Frame>> frames) {
    const auto table = their_tables_.find(witness.salt);
    std::map<size_t, std::string> theirs;
    Round reading;
    for (size_t i = 0; i < chunks.size(); ++i) {
      const bool has_all = chunks[i].entry.used() || common_ends_.contains(heads[i]);
      if (has_all && std::ranges::all_of(frames[i], &Frame::good)) continue;
      // Its memory may have held the chunk before, with frames that a replay has since ruled out.
      if (table != their_tables_.end() && is_hollow(table->second[heads[i]]) &&
          !TESSERA_MUTANT(hollow_witness))
        continue;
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
    read_fold_note(owner_.geometry(), frame.record(), noted, found.with_survivors);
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
  std::optional<Shortcuts> shortcuts_;
  std::map<uint64_t, ChunkTable> their_tables_;  // Of the others that are in the view, by their salts.
  std::map<uint32_t, uint64_t> common_ends_;     // See find_ends(). The source and all witnesses agree.
  std::deque<Batch> batches_;
  uint64_t whole_cost_ = 0;
  uint64_t half_costs_done_ = 0;
  Duration quickest_ = 1h;  // Of the batches.
  const uint64_t batch_bytes_ = std::min(kBatchBytes, owner_.geometry().log_bytes / 8);
  uint64_t lane_count_ = 0;
  bool good_ = true;
  TaskGroup lanes_{owner_.env()};
};

}  // namespace

Task<bool> seal_log(ShardOwner& owner, const Copy& copy, ChunkTable& table, std::set<uint32_t>* cut) {
  if (!co_await read_chunk_table(owner, copy, table)) co_return false;
  std::vector<uint32_t> open;
  for (uint32_t unit = 0; unit < table.size(); ++unit) {
    if (ChunkEntry(table[unit]).open()) open.push_back(unit);
    if (ChunkEntry(table[unit]).open() && ChunkEntry(table[unit]).units() > 0 && cut != nullptr)
      cut->insert(unit);
  }
  co_return TESSERA_MUTANT(no_freeze) || co_await close_chunks(owner, copy, table, std::move(open));
}

Task<bool> transfer_log(ShardOwner& owner, const Copy& source, ChunkTable table, std::vector<Copy> others,
                        Transferred& done, std::vector<Copy> witnesses, TransferProgress progress,
                        std::optional<Shortcuts> shortcuts) {
  if (!done.found && others.empty()) co_return true;
  LogTransfer giving(owner, source, std::move(table), std::move(others), done, std::move(witnesses),
                     std::move(progress), std::move(shortcuts));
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
