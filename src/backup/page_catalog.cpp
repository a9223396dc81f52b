#include "backup/page_catalog.h"

#include "backup/crew.h"
#include "backup/failure.h"
#include "format/page_key.h"

namespace tessera::backup {

bool is_paged(const Entry& entry) {
  if (entry.absent) return false;
  return is_page(entry.key) || (entry.type != TESSERA_STRING && collection::PagedHead::in(entry.value));
}

std::string PageCatalog::Spot::read() const {
  std::string bytes(size, '\0');
  (*reread)(offset, bytes);
  if (tessera::checksum(bytes) != checksum)
    throw Failure(TESSERA_UNAVAILABLE, "a file has changed since it was checked");
  return bytes;
}

bool PageCatalog::Head::has_pages(const std::function<const Spot*(Word, uint64_t)>& find) const {
  for (const collection::Level& level : levels) {
    for (uint64_t number = 0; number < level.pages; ++number) {
      if (find(level.id, number) == nullptr) return false;
    }
  }
  return true;
}

const PageCatalog::Spot* PageCatalog::Collection::find(Word level, uint64_t number) const {
  const auto found = levels.find(level);
  if (found == levels.end() || number >= found->second.size()) return nullptr;
  return found->second[number].reread != nullptr ? &found->second[number] : nullptr;
}

void PageCatalog::take_from(Block& block, const std::function<bool(const Entry&)>& chosen) {
  const Reread* of_block = nullptr;
  std::erase_if(block.entries, [&](const Entry& entry) {
    if (!chosen(entry)) return false;
    const std::scoped_lock held(mutex_);
    add(entry, spot_of(entry.value, block, of_block));
    return true;
  });
}

void PageCatalog::take_all(Source& source, unsigned threads,
                           const std::function<bool(const Entry&)>& chosen) {
  Crew crew("finding pages", source.file_bytes());
  crew.run(threads, [&] {
    for (Block block; !crew.stopping() && source.next(block); crew.advance(0, block.file_bytes))
      take_from(block, chosen);
  });
}

// The keys that a transaction has touched lately come from memory, and not from their block.
PageCatalog::Spot PageCatalog::spot_of(Bytes value, const Block& block, const Reread*& of_block) {
  Spot spot{.size = static_cast<uint32_t>(value.size()), .checksum = checksum(value)};
  if (!block.reread) {
    spot.reread = &rereads_.emplace_back(
        [copy = std::string(value)](uint64_t /*offset*/, MutableBytes into) { append(into.data(), copy); });
    return spot;
  }
  if (of_block == nullptr) of_block = &rereads_.emplace_back(block.reread);
  spot.reread = of_block;
  spot.offset = static_cast<uint32_t>(value.data() - block.bytes.data());
  return spot;
}

void PageCatalog::add(const Entry& entry, Spot spot) {
  Collection& collection = collections_[std::string(name_in(entry.key))];
  if (!is_page(entry.key)) {
    const collection::PagedHead head(entry.value);
    collection.head = {spot, entry.expires_at_ms, entry.type, std::string(entry.request_ids),
                       std::vector(head.levels.begin(), head.levels.end())};
    return;
  }
  const HiddenKeyTail tail = tail_of(entry.key);
  std::vector<Spot>& pages = collection.levels[tail.id];
  pages.resize(std::max(pages.size(), size_t{tail.number} + 1));
  pages[tail.number] = spot;
}

}  // namespace tessera::backup
