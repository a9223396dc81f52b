#include "backup/save.h"

#include <thread>

#include "backup/crew.h"
#include "backup/failure.h"

namespace tessera::backup {
namespace {

constexpr int kShardShift = 32;  // In a scan's cursor.

// The page lasts until the client is next used. It is null if the crew is stopping.
const tessera_result* read_page(Client& client, uint64_t cursor, const Crew& crew) {
  const Clock::time_point give_up_at = Clock::now() + kPatience;
  while (!crew.stopping()) {
    const tessera_status refused = client.submit(Request::scan({}, cursor).count(kPageKeys).with_values());
    if (refused != TESSERA_OK) throw Failure(refused, client.last_error());
    Results results = client.poll(kRetryAfter);
    while (results.empty() && !crew.stopping()) results = client.poll(kRetryAfter);
    if (results.empty()) break;
    const tessera_result& page = results[0];
    if (page.status == TESSERA_OK) return &page;
    if (page.status != TESSERA_UNAVAILABLE || Clock::now() > give_up_at) {
      throw Failure(page.status,
                    "cannot read shard " + std::to_string(cursor >> kShardShift) + ": " + page.message);
    }
    std::this_thread::sleep_for(kRetryAfter);
  }
  return nullptr;
}

// Takes one shard after another, until it meets the end of the scan.
void save_shards(std::atomic<uint64_t>& next_shard, Writer& file, Crew& crew) {
  Client client = open_client();
  BlockBuilder block;
  const auto write_block = [&] {
    crew.advance(block.entries(), block.size());
    file.append(block);
  };
  uint64_t cursor = next_shard++ << kShardShift;
  while (const tessera_result* page = read_page(client, cursor, crew)) {
    for (const tessera_entry& entry : std::span(page->entries, page->entry_count)) {
      block.add({view_of(entry.key), view_of(entry.value), entry.expires_at_ms});
      if (block.full()) write_block();
    }
    if (page->cursor == 0) break;
    const bool same_shard = page->cursor >> kShardShift == cursor >> kShardShift;
    cursor = same_shard ? page->cursor : next_shard++ << kShardShift;
  }
  if (block.entries() > 0) write_block();
}

}  // namespace

uint64_t save(Writer& file, unsigned threads) {
  Crew crew("backing up", 0);
  std::atomic<uint64_t> next_shard = 0;
  crew.run(threads, [&] { save_shards(next_shard, file, crew); });
  return crew.keys();
}

}  // namespace tessera::backup
