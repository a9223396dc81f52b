// Any bytes are read or refused: as a line, as a batch, and, since checksums stop nearly every input, as the
// payload of one.
#include "archive/batch.h"

#include "archive/cut.h"
#include "archive/line.h"
#include "base/check.h"

using namespace tessera;  // NOLINT(google-build-using-namespace)

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string input(reinterpret_cast<const char*>(data), size);
  if (std::vector<archiver::Entry> entries; archiver::decode_entries(input, entries)) {
    std::string again;
    for (const archiver::Entry& entry : entries) archiver::encode_entry(entry, again);
    TESSERA_CHECK(again == input, "decoding lost something");
    archiver::Histories histories;
    for (size_t i = 0; i < entries.size(); ++i) {
      const auto zone = static_cast<archiver::KeyHistory::Zone>(4 * i / entries.size());
      histories.keys[entries[i].key].sightings.push_back({entries[i], zone});
    }
    archiver::find_cut(std::array<const archiver::Histories*, 1>{&histories});
  }
  if (size >= sizeof(uint64_t)) store(input.data(), checksum(Bytes(input).substr(sizeof(uint64_t))));
  if (Bytes rest = input; const auto line = archiver::Line::decode(rest))
    TESSERA_CHECK(line->encode() == input, "decoding a line lost something");
  if (size >= sizeof(archiver::BatchHeader))
    store(input.data(), archiver::checksum_of(load<archiver::BatchHeader>(input.data())));
  const auto batch = archiver::parse_batch(input);
  TESSERA_CHECK(!batch || batch->bytes.size() <= size, "a batch is longer than its bytes");
  return 0;
}
