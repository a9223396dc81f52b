#include "backup/selection.h"

#include <fstream>

#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/image.h"
#include "format/guard.h"

namespace tessera::backup {

void Prefixes::add(const std::string& prefix) {
  if (match(prefix)) return;
  auto longer = std::next(shortest_.insert(prefix).first);
  while (longer != shortest_.end() && longer->starts_with(prefix)) longer = shortest_.erase(longer);
}

bool Prefixes::match(Bytes key) const {
  const auto after = shortest_.upper_bound(key);
  return after != shortest_.begin() && key.starts_with(*std::prev(after));
}

void Erased::add_lines_of(const std::filesystem::path& path) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.ends_with('\r')) line.pop_back();
    if (line.starts_with(TESSERA_GROUP_PREFIX)) {
      lists_.insert(line);
    } else if (!line.empty()) {
      prefixes_.add(line);
    }
  }
  if (!file.eof()) throw Failure(TESSERA_INVALID, "cannot read " + path.string());
}

void Erased::add_members_from(Image& image) {
  if (lists_.empty()) return;
  for (Block block; image.next(block); check_interruption()) {
    for (const Entry& entry : block.entries) {
      if (!lists_.contains(entry.key)) continue;
      for (const Bytes member : split_keys(image.item_of(entry).value)) members_.emplace(member);
    }
  }
  image.rewind();
}

}  // namespace tessera::backup
