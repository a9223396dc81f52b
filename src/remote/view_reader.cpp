#include "remote/view_reader.h"

#include "base/check.h"

namespace tessera {

Task<std::optional<Published>> read_views(Link& link, std::vector<uint64_t> known, RegionHeader expected) {
  constexpr uint64_t kUsualViewBytes = 3 * kKiB;
  Published published{.header = expected};
  if (expected == RegionHeader{}) {
    Round round;
    round.read(link, kRegionHeaderAt, mutable_bytes_of(published.header));
    if (!co_await round) co_return std::nullopt;
  }
  const RegionHeader header = published.header;
  if (header.format != kFormatVersion || header.shards > kMaxShards) co_return published;
  const Directory directory(header.shards, header.view_bytes);
  known.resize(header.shards);

  std::vector<Signs> signs(header.shards);
  Round listing;
  listing.read(link, kRegionHeaderAt, mutable_bytes_of(published.header));
  listing.read(link, Directory::signs(ShardId{0}), mutable_bytes_in(signs));
  if (!co_await listing) co_return std::nullopt;
  if (published.header != header) co_return published;

  std::vector<std::string> blobs(header.shards);
  for (const bool first : {true, false}) {
    Round round;
    for (ShardId shard{}; shard < header.shards; ++shard) {
      const EpochWord word = signs[shard].epoch;
      if (word.revision <= known[shard]) continue;
      std::string& blob = blobs[shard];
      const uint64_t size = std::min<uint64_t>(
          first ? kUsualViewBytes : published_size(load<Word>(blob.data())), header.view_bytes);
      if (size <= blob.size()) continue;
      const uint64_t had = blob.size();
      blob.resize(size);
      round.read(link, directory.view(shard, word.side) + had, MutableBytes(blob).subspan(had));
    }
    if (!co_await round) co_return std::nullopt;
  }
  for (ShardId shard{}; shard < header.shards; ++shard) {
    auto view = parse_published(blobs[shard]);
    // A draft is written before its quorum is known, to the side that was the latest not long ago.
    const bool is_unpublished = view && view->drafts != 0 && view->revision != signs[shard].epoch.revision &&
                                !TESSERA_MUTANT(read_any_draft);
    if (view && view->shard == shard && !is_unpublished) published.views.push_back(std::move(*view));
  }
  co_return published;
}

}  // namespace tessera
