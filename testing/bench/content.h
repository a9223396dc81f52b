// The bytes of the benchmark's keys and values. A value says which write made it, and proves that it is
// whole and belongs to its key.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tessera::bench {

// Names one write. The ledger gives its bits their meaning.
enum class Stamp : uint64_t {};

constexpr uint32_t kKeyDigits = 8;
constexpr uint32_t kPlaceBytes = sizeof "{@0000}" - 1;
constexpr uint32_t kMostPlaces = 10'000;
constexpr uint32_t kLeastValueBytes = sizeof(Stamp);

// A view that this class returns is valid until the same method is next called.
class Content {
 public:
  Content(const std::string& key_prefix, uint32_t key_bytes, uint32_t places = 0, uint32_t first_place = 0);

  // The prefix, then the number in hexadecimal, padded with zeros, and then its place if there are any.
  Bytes key(uint32_t number);

  // The scrambled stamp, a hash of stamp, key and size, and then a window into a pool of random bytes at an
  // offset that the hash picks. Making or checking a value therefore costs one copy or comparison, against
  // memory that all clients share and keep cached.
  Bytes value(uint32_t key, Stamp stamp, uint32_t size);
  std::optional<Stamp> stamp_of(uint32_t key, Bytes value) const;

 private:
  uint64_t salt(uint32_t key, size_t size) const;

  std::string key_;
  std::vector<std::string> places_;
  uint64_t prefix_hash_;
  std::string pool_;
  std::string value_;
};

}  // namespace tessera::bench
