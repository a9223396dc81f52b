#include "store/views.h"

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

  std::vector<EpochWord> words(header.shards);
  Round listing;
  listing.read(link, kRegionHeaderAt, mutable_bytes_of(published.header));
  for (uint32_t shard = 0; shard < header.shards; ++shard) {
    listing.read(link, directory.signs(shard), mutable_bytes_of(words[shard]));
  }
  if (!co_await listing) co_return std::nullopt;
  if (published.header != header) co_return published;

  std::vector<std::string> blobs(header.shards);
  for (const bool first : {true, false}) {
    Round round;
    for (uint32_t shard = 0; shard < header.shards; ++shard) {
      if (words[shard].revision <= known[shard]) continue;
      std::string& blob = blobs[shard];
      const uint64_t size = std::min<uint64_t>(
          first ? kUsualViewBytes : published_size(load<Word>(blob.data())), header.view_bytes);
      if (size <= blob.size()) continue;
      blob.resize(size);
      round.read(link, directory.view(shard, words[shard].side), blob);
    }
    if (!co_await round) co_return std::nullopt;
  }
  for (uint32_t shard = 0; shard < header.shards; ++shard) {
    auto view = parse_published(blobs[shard]);
    if (view && view->shard == shard) published.views.push_back(std::move(*view));
  }
  co_return published;
}

}  // namespace tessera
