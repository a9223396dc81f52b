// A backup file of any bytes is read or refused. Checksums stop nearly every input, so the input also serves
// as the payload of a block.
#include <sys/mman.h>

#include "backup/failure.h"
#include "backup/reader.h"
#include "base/check.h"

using namespace tessera;  // NOLINT(google-build-using-namespace)

namespace {

void read_as_file(Bytes input) {
  const net::Descriptor file(::memfd_create("backup", MFD_CLOEXEC));
  TESSERA_CHECK(::write(file.get(), input.data(), input.size()) == std::ssize(input),
                "cannot write the input");
  try {
    const backup::Reader reader("/proc/self/fd/" + std::to_string(file.get()));
    backup::Block block;
    for (const backup::Reader::Place& place : reader.blocks()) {
      reader.read(place, block);
      TESSERA_CHECK(block.entries.empty() != block.moves.empty(), "a block has neither entries nor moves");
    }
  } catch (const backup::Failure& failure) {
    TESSERA_CHECK(failure.status() == TESSERA_INVALID, "a bad file is bad input");
  }
}

void read_as_payload(Bytes input) {
  std::vector<backup::Entry> entries;
  backup::BlockHeader header{.slots = ~uint32_t{0}};
  backup::decode_entries(1, header, input, entries);
  backup::decode_entries(backup::kFileFormat, header, input, entries);
  header.entries = static_cast<uint32_t>(entries.size());
  if (!backup::decode_entries(backup::kFileFormat, header, input, entries)) return;
  backup::BlockBuilder block;
  for (const backup::Entry& entry : entries) block.add(entry);
  TESSERA_CHECK(block.seal({}, 0).substr(sizeof(backup::BlockHeader)) == input, "decoding lost something");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Bytes input(reinterpret_cast<const char*>(data), size);
  read_as_file(input);
  read_as_payload(input);
  return 0;
}
