#include "backup/image.h"

#include <algorithm>
#include <mutex>

#include "backup/crew.h"
#include "backup/failure.h"
#include "format/spec.h"

namespace tessera::backup {
namespace {

struct SavedDecision {
  uint32_t slot;
  Rank rank;
  Word transaction;
};

}  // namespace

Image::Image(Chain chain) : point_(chain.point()), shards_(kMaxShards) { add_blocks(std::move(chain)); }

void Image::add_part(Chain chain) {
  if (chain.point().id != point_.id || chain.files.back()->header().cluster_id != cluster_id())
    throw Failure(TESSERA_INVALID,
                  chain.files.back()->name() + " is not of the same backup as the other parts");
  point_.unreadable_keys += chain.point().unreadable_keys;
  point_.missing_shards = 0;  // A part lacks only those of the other parts.
  add_blocks(std::move(chain));
}

void Image::add_blocks(Chain chain) {
  for (const auto& file : chain.files) {
    const size_t blocks =
        (file == chain.files.back() ? file->marks()[chain.mark] : file->marks().back()).blocks;
    for (const Reader::Place& place : std::span(file->blocks()).first(blocks)) {
      const BlockHeader& header = place.header;
      Generation& generation = generations_[{header.shard, header.generation}];
      (header.kind == BlockKind::kMoves ? generation.moves : sources_).push_back({file.get(), &place});
      generation.slots = std::max(generation.slots, header.slots);
      shards_[header.shard].generation = std::max(shards_[header.shard].generation, header.generation);
      bytes_ += BlockHeader::stored_bytes(file->header().version) + place.header.payload_bytes;
    }
  }
  std::ranges::move(chain.files, std::back_inserter(files_));
}

// Works back from each shard's latest generation.
void Image::follow_moves() {
  for (auto later = generations_.rbegin(); later != generations_.rend(); ++later) {
    const auto [shard, number] = later->first;
    const auto earlier = std::next(later);
    if (earlier == generations_.rend() || earlier->first.first != shard) continue;
    std::vector<uint32_t>& places = earlier->second.places;
    if (!later->second.moves.empty()) places.assign(earlier->second.slots, kNowhere);
    Block block;
    for (const Source& source : later->second.moves) {
      source.file->read(*source.place, block);
      for (const Move move : block.moves) {
        if (move.from < places.size())
          places[move.from] = number == shards_[shard].generation ? move.to : later->second.place_of(move.to);
      }
    }
  }
}

void Image::verify(unsigned threads, bool show_progress, std::optional<uint64_t> hash_seed) {
  follow_moves();
  std::vector<std::mutex> locks(kMaxShards);
  std::vector<std::vector<SavedDecision>> decisions(kMaxShards);
  const auto note = [&](const Block& block) {
    const std::scoped_lock lock(locks[block.shard]);
    auto& [generation, ranks, traces] = shards_[block.shard];
    for (const Entry& entry : block.entries) {
      if (entry.slot >= ranks.size()) ranks.resize(size_t{entry.slot} + 1);
      ranks[entry.slot] = std::max(ranks[entry.slot], Rank(entry));
      if (hash_seed && ranks[entry.slot] == Rank(entry)) {
        traces.resize(ranks.size());
        traces[entry.slot] = KeyTrace(KeyHash(entry.key, *hash_seed));
      }
      for (size_t at = 0; at < entry.decisions.size(); at += kIdBytes)
        decisions[block.shard].push_back({entry.slot, Rank(entry), load<Word>(&entry.decisions[at])});
    }
  };
  Crew crew(show_progress ? "checking" : "", bytes_);
  rewind();
  crew.run(threads, [&] {
    for (Block block; !crew.stopping() && read_next(block);) {
      if (has_slots()) note(block);
      crew.advance(block.entries.size(), block.bytes.size());
    }
  });
  rewind();

  keys_ = has_slots() ? 0 : crew.keys();
  for (ShardId shard{}; shard < kMaxShards; ++shard) {
    keys_ += std::ranges::count_if(shards_[shard].ranks, &Rank::full);
    for (const SavedDecision& decision : decisions[shard]) {
      if (shards_[shard].ranks[decision.slot] == decision.rank)
        committed_.emplace(decision.transaction.low, decision.transaction.high);
    }
  }
}

bool Image::read_next(Block& block) {
  const size_t index = next_++;
  if (index >= sources_.size()) return false;
  sources_[index].file->read(*sources_[index].place, block);
  const uint64_t latest = shards_[block.shard].generation;
  if (block.generation == latest) return true;
  const Generation& generation = generations_.at({block.shard, std::exchange(block.generation, latest)});
  for (Entry& entry : block.entries) entry.slot = generation.place_of(entry.slot);
  std::erase_if(block.entries, [](const Entry& entry) { return entry.slot == kNowhere; });
  return true;
}

bool Image::next(Block& block) {
  if (!read_next(block)) return false;
  std::erase_if(block.entries, [&](const Entry& entry) {
    return has_slots() &&
           (entry.item.state == State::kEmpty || shards_[block.shard].ranks[entry.slot] != Rank(entry));
  });
  return true;
}

const Item& Image::item_of(const Entry& entry) const {
  const std::optional<Intent>& intent = entry.intent;
  return intent && committed_.contains({intent->transaction.low, intent->transaction.high}) ? intent->item
                                                                                            : entry.item;
}

}  // namespace tessera::backup
