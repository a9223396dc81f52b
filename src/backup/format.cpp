#include "backup/format.h"

#include "format/hidden_key.h"

#include <xxhash.h>

#include "tessera/tessera.h"

namespace tessera::backup {
namespace {

struct EntryHeader {
  uint32_t key_bytes : 24 = 0;
  uint32_t type : 8 = 0;
  uint32_t value_bytes = 0;
  int64_t expires_at_ms = 0;
};

}  // namespace

uint64_t checksum_of(const FileHeader& header) {
  return XXH3_64bits(&header, offsetof(FileHeader, checksum));
}

uint64_t checksum_of(Bytes block, const FileHeader& file, uint64_t offset) {
  block.remove_prefix(sizeof BlockHeader::checksum);
  return XXH3_64bits_withSeed(block.data(), block.size(), file.checksum + offset);
}

BlockBuilder BlockBuilder::last(uint64_t entries_in_file) {
  BlockBuilder block;
  block.bytes_.append(bytes_of(entries_in_file));
  return block;
}

void BlockBuilder::add(const Entry& entry) {
  const EntryHeader header{static_cast<uint32_t>(entry.key.size()), entry.type,
                           static_cast<uint32_t>(entry.value.size()), entry.expires_at_ms};
  bytes_.append(bytes_of(header)).append(entry.key).append(entry.value);
  ++entries_;
}

Bytes BlockBuilder::seal(const FileHeader& file, uint64_t offset) {
  store(bytes_.data(), BlockHeader{0, static_cast<uint32_t>(size() - sizeof(BlockHeader)), entries_});
  store(bytes_.data(), checksum_of(bytes_, file, offset));
  return bytes_;
}

void BlockBuilder::clear() {
  bytes_.resize(sizeof(BlockHeader));
  entries_ = 0;
}

bool decode_entries(Bytes payload, uint32_t count, std::vector<Entry>& entries) {
  entries.clear();
  while (payload.size() >= sizeof(EntryHeader)) {
    const auto header = load<EntryHeader>(payload.data());
    payload.remove_prefix(sizeof header);
    if ((header.key_bytes > TESSERA_MAX_KEY_BYTES && header.key_bytes != kHiddenKeyBytes) ||
        header.type > TESSERA_LIST || header.value_bytes > TESSERA_MAX_VALUE_BYTES ||
        header.expires_at_ms < 0 || header.key_bytes + header.value_bytes > payload.size()) {
      return false;
    }
    entries.push_back({payload.substr(0, header.key_bytes),
                       payload.substr(header.key_bytes, header.value_bytes),
                       header.expires_at_ms,
                       false,
                       {},
                       static_cast<uint8_t>(header.type)});
    payload.remove_prefix(header.key_bytes + header.value_bytes);
  }
  return payload.empty() && entries.size() == count;
}

}  // namespace tessera::backup
