#include "backup/save.h"

#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/page_census.h"
#include "backup/session.h"
#include "client/request.h"
#include "collection/head.h"
#include "format/page_key.h"

namespace tessera::backup {
namespace {

constexpr uint64_t kPagesAtOnce = 256;
// A level may be merged away while it is read. The older ones then still serve.
constexpr int kMostLooksAtAHead = 1000;

using Add = std::function<void(const Entry&)>;

// Returns false if one of its pages has gone.
bool save_level(Session& session, Bytes name, const collection::Level& level, const Add& add) {
  bool is_whole = true;
  for (uint64_t next = 0; next < level.pages && is_whole;) {
    std::vector<std::string> keys;
    for (; next < level.pages && keys.size() < kPagesAtOnce; ++next)
      keys.push_back(key_of_page(name, level.id, next));
    session.get_all(keys, [&](size_t index, const tessera_result& page) {
      is_whole = is_whole && page.status == TESSERA_OK;
      if (is_whole) add({.key = keys[index], .value = bytes(page.value), .expires_at_ms = kPageExpiry});
    });
  }
  return is_whole;
}

// Saves what the key holds at some moment. That is a head only once the file has all the levels that it
// names.
// Returns false if a page is lost.
bool save_paged(Session& session, const std::string& name, const Add& add) {
  std::vector<Word> saved;
  std::optional<Word> missed;
  for (int looks = 0; looks < kMostLooksAtAHead; ++looks) {
    std::string value;
    std::optional<Entry> entry;
    session.get_all({&name, 1}, [&](size_t /*index*/, const tessera_result& found) {
      if (found.status == TESSERA_ABSENT) return;
      entry = {.key = name, .value = value = bytes(found.value), .expires_at_ms = found.expires_at_ms};
      entry->type = is_head(found) ? static_cast<uint8_t>(found.counter) : 0;
    });
    if (!entry) return true;
    const auto head = collection::PagedHead::in(entry->type != TESSERA_STRING ? value : "")
                          .value_or(collection::PagedHead());
    if (missed && head.names(*missed)) return false;
    missed.reset();
    // The newest go soonest.
    for (const collection::Level& level : head.levels) {
      if (missed || std::ranges::count(saved, level.id) != 0) continue;
      save_level(session, name, level, add) ? saved.push_back(level.id) : void(missed = level.id);
    }
    if (missed) continue;
    add(*entry);
    return true;
  }
  throw Failure(TESSERA_UNAVAILABLE,
                "a collection changes faster than it can be read; take the backup without --scan");
}

struct Tally {
  std::atomic<uint64_t> pages = 0;
  std::mutex mutex;
  std::vector<std::string> lost;
};

void save_shards(Session& session, std::atomic<uint32_t>& next_shard, Writer& file, Crew& crew,
                 Tally& tally) {
  BlockBuilder block;
  const auto write_block = [&] {
    crew.advance(block.entries(), block.size());
    file.append(block);
  };
  const Add add = [&](const Entry& entry) {
    block.add(entry);
    if (is_hidden(entry.key)) ++tally.pages;
    if (block.full()) write_block();
  };
  session.scan_shards(next_shard, crew, [&](const tessera_result& page) {
    std::vector<std::string> paged;
    for (size_t i = 0; i < page.entry_count; ++i) {
      const tessera_entry& entry = page.entries[i];
      const auto type = static_cast<uint8_t>(page.value.data[i]);
      if (type != TESSERA_STRING && collection::is_paged(bytes(entry.value))) {
        paged.emplace_back(bytes(entry.key));
      } else {
        add({.key = bytes(entry.key),
             .value = bytes(entry.value),
             .expires_at_ms = entry.expires_at_ms,
             .type = type});
      }
    }
    for (const std::string& name : paged) {
      if (save_paged(session, name, add)) continue;
      const std::scoped_lock held(tally.mutex);
      tally.lost.push_back(name);
    }
  });
  if (block.entries() > 0) write_block();
}

}  // namespace

uint64_t save(ClientSettings settings, Writer& file, unsigned threads) {
  // Its pages come one at a time, so a refusal would spare the servers nothing.
  Crew crew("backing up", 0);
  std::atomic<uint32_t> next_shard = 0;
  Tally tally;
  crew.run(threads, [&] {
    Session session(settings);
    save_shards(session, next_shard, file, crew, tally);
  });
  refuse_lost_collections(std::move(tally.lost));
  return crew.keys() - tally.pages;
}

}  // namespace tessera::backup
