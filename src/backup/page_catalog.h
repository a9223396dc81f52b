// Where a source has the heads and the pages of its large collections. They lie in no order, and a restore
// needs them collection by collection.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "archive/cut.h"
#include "backup/reader.h"
#include "collection/head.h"

namespace tessera::backup {

// Whether it holds a page, or a head that names some.
bool is_paged(const Entry& entry);

class PageCatalog {
 public:
  // Some bytes of a block.
  struct Spot {
    const Reread* reread = nullptr;  // Null for a page that the source lacks.
    uint32_t offset = 0;
    uint32_t size = 0;
    uint64_t checksum = 0;

    // It throws a Failure if they have changed.
    std::string read() const;
  };
  struct Head {
    Spot value;
    int64_t expires_at_ms = 0;
    uint8_t type = 0;
    std::string request_ids;
    std::vector<collection::Level> levels;

    // Whether `find` gives a spot for the id of each of its levels, and each number there.
    bool has_pages(const std::function<const Spot*(Word, uint64_t)>& find) const;
  };
  struct Collection {
    std::optional<Head> head;
    std::map<Word, std::vector<Spot>, archiver::WordOrder> levels;  // Each has its pages by their numbers.

    // Null if there is no such page.
    const Spot* find(Word level, uint64_t number) const;
  };
  using Collections = std::map<std::string, Collection, std::less<>>;

  // Takes the entries out of the block of which `chosen` holds. That must imply is_paged(). Threads may call
  // it at once.
  void take_from(Block& block, const std::function<bool(const Entry&)>& chosen);
  // The same for each of its blocks.
  void take_all(Source& source, unsigned threads, const std::function<bool(const Entry&)>& chosen);
  const Collections& collections() const { return collections_; }

 private:
  Spot spot_of(Bytes value, const Block& block, const Reread*& of_block);
  void add(const Entry& entry, Spot spot);

  std::mutex mutex_;
  std::deque<Reread> rereads_;
  Collections collections_;
};

}  // namespace tessera::backup
