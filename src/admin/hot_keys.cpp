#include "admin/hot_keys.h"

#include "format/chunk.h"
#include "format/fold_note.h"
#include "format/layout.h"
#include "remote/peers.h"

namespace tessera {
namespace {

// For all shards together, so that watching a large cluster costs no more than watching a small one.
constexpr uint64_t kSampleBytes = 4 * kMiB;

Task<> sample_log(Env& env, Peers& peers, const View& view, uint64_t bytes_left, LogSample& sample) {
  const Member* home = view.copies.empty() ? nullptr : view.member(view.copies.front().member);
  if (home == nullptr || !home->up) co_return;
  const std::shared_ptr<Link> link = peers.at(home->address, home->incarnation).shared_link();
  const Geometry& geometry = view.geometry();
  const CopyLayout layout(view);
  const auto read = [&](Round& round, CopyOffset offset, MutableBytes into) {
    layout.for_each_part(view.copies.front(), offset, into.size(),
                         [&](RegionOffset address, uint64_t at, uint64_t count) {
                           round.read(*link, address, into.subspan(at, count));
                         });
  };
  std::vector<Word> table(layout.log_units());
  Round listing;
  read(listing, CopyLayout::chunk_entry(0), mutable_bytes_in(table));
  if (!co_await listing) co_return;

  std::vector<std::pair<uint64_t, ChunkEntry>> heads;
  for (uint64_t unit = 0; unit < table.size(); ++unit) {
    const ChunkEntry entry(table[unit] ^ view.copies.front().mask());
    if (entry.intact() && entry.units() != 0 && unit + entry.units() <= table.size())
      heads.emplace_back(unit, entry);
  }
  std::vector<std::pair<uint64_t, std::vector<char>>> chunks;  // With their nonces.
  Round reading;
  for (Random random(env.random()); !heads.empty() && bytes_left > 0; heads.pop_back()) {
    std::swap(heads[random.below(heads.size())], heads.back());
    const auto [unit, entry] = heads.back();
    const uint64_t room = uint64_t{entry.units()} * geometry.log_unit_bytes;
    const uint64_t size = std::min({entry.used().value_or(room), room, bytes_left});
    bytes_left -= size;
    read(reading, layout.log(RecordAddress{unit * geometry.log_unit_bytes}),
         chunks.emplace_back(entry.nonce(), std::vector<char>(size)).second);
  }
  if (!co_await reading) co_return;

  const RecordCodec codec(geometry.hash_seed, view.shard);
  for (const auto& [nonce, bytes] : chunks) {
    const Bytes chunk(bytes.data(), bytes.size());
    for (uint64_t offset = 0; const auto size = RecordCodec::frame_size(chunk, nonce, offset);
         offset += *size) {
      const auto record =
          codec.decode(record_of_frame(Bytes(chunk).substr(offset, *size)), RecordCodec::Place::kLog);
      if (!record || record->key.empty() ||
          RecordCodec::slot_of_frame(Bytes(chunk).substr(offset)) == kFoldNoteSlot)
        continue;
      ++sample.writes_by_key[std::string(record->key)];
      ++sample.writes;
    }
  }
}

}  // namespace

Task<std::vector<LogSample>> sample_logs(Env& env, ClientSettings settings, const ClusterStatus& status) {
  Peers peers(env, settings.secret, settings.silence);
  std::vector<LogSample> samples(status.shards.size());
  TaskGroup reads(env);
  for (const View& view : status.views)
    reads.spawn(sample_log(env, peers, view, kSampleBytes / samples.size(), samples.at(view.shard)));
  co_await reads.join();
  co_return samples;
}

}  // namespace tessera
