#include "archive/refill.h"

#include <fmt/ranges.h>
#include <mutex>

#include "base/check.h"
#include "format/guard.h"

namespace tessera::archiver {
namespace {

bool has_lost_blocks(const View& view) {
  return !view.awaits_restore() && view.losses_settled != view.losses_accepted && !view.is_refilled();
}

// Lost blocks held only what had left the log, and a shard that has kept its index knows up to which batch
// that was.
bool ends_before(PassWord saved, const View& view, const Snapshot& snapshot, const Line& line) {
  const auto own = std::ranges::find(line.shards, view.slice(), &Line::Shard::slice);
  return own == line.shards.end() ||
         std::max(own->top, snapshot.shards[own - line.shards.begin()].value().last().last_whole_pass()) <
             saved.last_batch;
}

class Inquest {
 public:
  Inquest(const Snapshot& snapshot, const Line& line, const Wish& wish)
      : snapshot_(snapshot), line_(line), views_(wish.views), passes_(wish.passes) {
    for (const View& view : views_) {
      if (view.awaits_restore()) emptied_.push_back(view.slice());
    }
  }

  std::vector<std::string> run(const ForEach& for_each) {
    std::vector<std::string> tears = ask_after_indexes(for_each);
    if (const std::vector<uint32_t> shards = find_outdated(); !shards.empty()) {
      tears.push_back(
          fmt::format("the files of shards {} may lack transactions, which would be left in part", shards));
    }
    return tears;
  }

 private:
  std::vector<std::string> ask_after_indexes(const ForEach& for_each) {
    std::vector<std::string> tears;
    if (emptied_.empty()) return tears;
    for_each(line_.shards.size(), std::bind_front(&Inquest::find_suspects, this));
    if (!suspects_.empty()) for_each(line_.shards.size(), std::bind_front(&Inquest::gather, this));
    if (const auto torn = find_torn_by_loss(histories_, std::bind_front(&Inquest::is_lost, this));
        !torn.empty())
      tears.push_back(fmt::format("transactions on {} may be left in part", torn));
    if (const std::vector<uint32_t> shards = find_unwitnessed(); !shards.empty()) {
      tears.push_back(fmt::format(
          "the files of shards {} may end too soon to show whether a transaction is left in part", shards));
    }
    return tears;
  }

  bool is_lost(Bytes key) const {
    const KeyHash hash(key, views_.front().geometry().hash_seed);
    return std::ranges::any_of(
        emptied_, [&](HashSlice slice) { return hash.slice(slice.roots, slice.splits) == slice; });
  }

  void find_suspects(size_t shard) {
    snapshot_.shards[shard].value().for_each_after(
        line_.shards[shard].floor, [&](const Entry& entry, const BatchHeader& batch) {
          if (!batch.has(BatchHeader::kEntangled)) return;
          std::vector<Bytes> keys{entry.key};
          const Guard guard = Guard::decode(entry.extensions).value_or(Guard{});
          if (guard.intent) keys.push_back(guard.intent->anchor);
          for (const Decision& decision : guard.decisions)
            std::ranges::copy(split_keys(decision.keys), std::back_inserter(keys));
          if (std::ranges::none_of(keys, std::bind_front(&Inquest::is_lost, this))) return;
          const std::scoped_lock held(mutex_);
          for (const Bytes key : keys) suspects_.emplace(key);
        });
  }

  void gather(size_t shard) {
    snapshot_.shards[shard].value().for_each_after(0, [&](Entry entry, const BatchHeader& batch) {
      if (!suspects_.contains(entry.key)) return;
      entry.value = entry.request_ids = {};
      const std::scoped_lock held(mutex_);
      entry = histories_.keep(entry);
      histories_.keys[entry.key].sightings.push_back(
          {entry, batch.number <= line_.shards[shard].floor ? KeyHistory::kFloor : KeyHistory::kCeiling});
    });
  }

  // Files that end too soon would take a shard's lost keys back alone. Nor can they witness another shard's
  // loss.
  std::vector<uint32_t> find_outdated() const {
    std::vector<uint32_t> shards;
    for (const View& view : views_) {
      if (view.awaits_restore() || (emptied_.empty() && !has_lost_blocks(view))) continue;
      const auto words = passes_.find(view.shard);
      if (words != passes_.end() && words->second.guarded == 0) continue;
      const auto saved = words != passes_.end() ? checked(words->second.saved) : std::nullopt;
      const bool has_gap = std::ranges::count(view.streams, ListedStream::kGap, &ListedStream::id) != 0;
      if (!saved || has_gap || ends_before(*saved, view, snapshot_, line_)) shards.push_back(view.shard);
    }
    return shards;
  }

  // Only a survivor's files can show its half of a transaction, and no file says when the loss came. So they
  // count only if its view still lists their stream, which a keeper ends once a batch has waited a second.
  std::vector<uint32_t> find_unwitnessed() const {
    if (TESSERA_MUTANT(refill_trusts_plain_files)) return {};
    std::vector<uint32_t> shards;
    for (const Line::Shard& shard : line_.shards) {
      const auto vouches = [&](const View& view) {
        if (view.slice() != shard.slice) return false;
        // One that has lost keys of its own streams nothing until the restore.
        if (view.losses_settled != view.losses_accepted && !view.is_refilled())
          return std::ranges::count(view.streams, ListedStream{shard.stream, ListedStream::kWitness}) != 0;
        return std::ranges::count(view.streams, shard.stream, &ListedStream::id) != 0;
      };
      if (std::ranges::count(emptied_, shard.slice) == 0 && std::ranges::none_of(views_, vouches))
        shards.push_back(shard.slice.shard);
    }
    return shards;
  }

  const Snapshot& snapshot_;
  const Line& line_;
  std::span<const View> views_;
  const std::map<ShardId, PassWords>& passes_;
  std::vector<HashSlice> emptied_;
  std::mutex mutex_;
  std::set<std::string, std::less<>> suspects_;
  Histories histories_;
};

}  // namespace

std::vector<std::string> find_tears(const Snapshot& snapshot, const Line& line, const Wish& wish,
                                    const ForEach& for_each) {
  return Inquest(snapshot, line, wish).run(for_each);
}

std::vector<uint32_t> find_older_than_lost(const Snapshot& snapshot, const Line& line, const Wish& wish) {
  std::vector<uint32_t> shards;
  for (const View& view : wish.views) {
    const auto words = wish.passes.find(view.shard);
    const auto saved = words != wish.passes.end() ? checked(words->second.saved) : std::nullopt;
    if (has_lost_blocks(view) && saved && ends_before(*saved, view, snapshot, line))
      shards.push_back(view.shard);
  }
  return shards;
}

}  // namespace tessera::archiver
