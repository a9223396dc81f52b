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
    backup::Reader reader("/proc/self/fd/" + std::to_string(file.get()));
    for (backup::Block block; reader.next(block);)
      TESSERA_CHECK(!block.entries.empty(), "a block has no entries");
  } catch (const backup::Failure& failure) {
    TESSERA_CHECK(failure.status() == TESSERA_INVALID, "a bad file is bad input");
  }
}

void read_as_payload(Bytes input) {
  std::vector<backup::Entry> entries;
  backup::decode_entries(input, 0, entries);
  if (!backup::decode_entries(input, entries.size(), entries)) return;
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
