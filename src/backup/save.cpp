#include "backup/save.h"

#include "backup/crew.h"
#include "backup/session.h"
#include "client/read/scan.h"
#include "client/request.h"

namespace tessera::backup {
namespace {

// Takes one shard after another, until it meets the end of the scan.
void save_shards(Session& session, std::atomic<uint32_t>& next_shard, Writer& file, Crew& crew) {
  BlockBuilder block;
  const auto write_block = [&] {
    crew.advance(block.entries(), block.size());
    file.append(block);
  };
  // The count may pass the last shard that a cursor can name.
  const auto take_shard = [&]() -> std::optional<uint64_t> {
    const uint32_t shard = next_shard++;
    return shard < kMaxShards ? std::optional(std::bit_cast<uint64_t>(Cursor{.shard = shard})) : std::nullopt;
  };
  for (std::optional<uint64_t> cursor = take_shard(); cursor && !crew.stopping();) {
    const tessera_result& page = session.read_page(*cursor, true);
    for (size_t i = 0; i < page.entry_count; ++i) {
      const tessera_entry& entry = page.entries[i];
      block.add({.key = bytes(entry.key),
                 .value = bytes(entry.value),
                 .expires_at_ms = entry.expires_at_ms,
                 .type = static_cast<uint8_t>(page.value.data[i])});
      if (block.full()) write_block();
    }
    if (page.cursor == 0) break;
    cursor = cursor_shard(page.cursor) == cursor_shard(*cursor) ? page.cursor : take_shard();
  }
  if (block.entries() > 0) write_block();
}

}  // namespace

uint64_t save(ClientSettings settings, Writer& file, unsigned threads) {
  // Its pages come one at a time, so a refusal would spare the servers nothing.
  Crew crew("backing up", 0);
  std::atomic<uint32_t> next_shard = 0;
  crew.run(threads, [&] {
    Session session(settings);
    save_shards(session, next_shard, file, crew);
  });
  return crew.keys();
}

}  // namespace tessera::backup
