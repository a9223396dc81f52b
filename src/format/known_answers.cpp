#include "format/known_answers.h"

#include "base/random.h"
#include "format/checked_word.h"
#include "format/code.h"
#include "format/hash.h"
#include "format/record.h"

namespace tessera {
namespace {

constexpr uint32_t kDataColumns = 5;
constexpr uint32_t kMostParities = 6;  // ISA-L has a routine for each number up to this.
constexpr size_t kCellBytes = 333;     // Several of the widest vectors, and a tail.

std::string sample() {
  std::string bytes(kDataColumns * kCellBytes, '\0');
  for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<char>(mix(i));
  return bytes;
}

bool hashes_are_right() {
  const std::string bytes = sample();
  const KeyHash of_key(bytes.substr(0, 24), 1);
  return checksum(bytes) == 0x4cf066b43f4df5d3 && of_key.low == 0x58b344ac6988f865 &&
         of_key.high == 0xca462501b31f6367;
}

bool crcs_are_right() {
  return FrameTrailer::crc_of(sample(), 1, 0) == 0x2a10273e &&
         with_word_check({1, 2}).high == 0xbbf0000000000002;
}

bool code_is_right() {
  std::string data = sample();
  std::string parities;
  for (uint32_t m = 1; m <= kMostParities; ++m) {
    ErasureCode code(kDataColumns, m);
    std::string parity(m * kCellBytes, '\0');
    auto cells = code.encode_stripe(kCellBytes, data.data(), parity.data());
    parities += parity;
    std::string decoded(kCellBytes, '\0');
    code.decode(0, ((1U << kDataColumns) - 1) << m, std::span(cells).subspan(m, kDataColumns), decoded);
    if (!data.starts_with(decoded)) return false;
  }
  return checksum(parities) == 0xe867be97f4dcb539;
}

std::string blame(const std::string& library) {
  return "the system's " + library +
         " gives wrong answers, and would ruin data; install another release of it";
}

}  // namespace

std::optional<std::string> find_library_fault() {
  if (!hashes_are_right()) return blame("xxHash (libxxhash)");
  if (!crcs_are_right() || !code_is_right()) return blame("ISA-L (libisal)");
  return std::nullopt;
}

}  // namespace tessera
