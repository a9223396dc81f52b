#include "admin/hot_keys.h"

#include "admin/log_reader.h"
#include "format/fold_note.h"
#include "remote/peers.h"

namespace tessera {
namespace {

// For all shards together, so that watching a large cluster costs no more than watching a small one.
constexpr uint64_t kSampleBytes = 8 * kMiB;

Task<> sample_log(Env& env, Peers& peers, const View& view, LogSample& sample) {
  const Member* home = view.copies.empty() ? nullptr : view.member(view.copies.front().member);
  if (home == nullptr || !home->up) co_return;
  const std::shared_ptr<Link> link = peers.at(home->address, home->incarnation).shared_link();
  const Geometry& geometry = view.geometry();
  const std::vector<ChunkEntry> table = co_await read_chunk_entries(*link, view);

  std::map<uint64_t, std::string> chunks;  // By nonce.
  Round reading;
  const uint64_t start = env.random();
  for (uint64_t step = 0, bytes = 0; step < table.size() && bytes < kSampleBytes / geometry.shards; ++step) {
    const uint64_t unit = (start + step) % table.size();
    const ChunkEntry entry = table[unit];
    if (!entry.intact() || entry.units() == 0 || unit + entry.units() > table.size() ||
        chunks.contains(entry.nonce()))
      continue;
    std::string& chunk = chunks[entry.nonce()];
    chunk.resize(entry.units() * geometry.log_unit_bytes);
    bytes += chunk.size();
    read_log(reading, *link, view, unit, chunk);
  }
  if (!co_await reading) co_return;

  const RecordCodec codec(geometry.hash_seed, view.shard);
  for (const auto& [nonce, chunk] : chunks) {
    for (uint64_t offset = 0; const auto size = RecordCodec::frame_size(chunk, nonce, offset);
         offset += *size) {
      const auto record =
          codec.decode(record_of_frame(Bytes(chunk).substr(offset, *size)), RecordCodec::Place::kLog);
      if (!record || RecordCodec::slot_of_frame(Bytes(chunk).substr(offset)) == kFoldNoteSlot) continue;
      ++sample.writes_by_key[std::string(record->key)];
      ++sample.writes;
      sample.bytes += record->stored_size();
    }
  }
}

}  // namespace

Task<std::vector<LogSample>> sample_logs(Env& env, ClientSettings settings, const ClusterStatus& status) {
  Peers peers(env, settings.secret, settings.silence);
  std::vector<LogSample> samples(status.views.size());
  TaskGroup reads(env);
  for (const View& view : status.views) reads.spawn(sample_log(env, peers, view, samples[view.shard]));
  co_await reads.join();
  co_return samples;
}

}  // namespace tessera
