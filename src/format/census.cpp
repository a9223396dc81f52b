#include "format/census.h"

#include "base/random.h"
#include "format/archive.h"
#include "format/hash.h"

namespace tessera {
namespace {

Word header_of(Bytes body, uint64_t salt) { return {body.size(), checksum(body) ^ mix(salt)}; }

}  // namespace

StoredCensus encode_census(const Census& census, uint64_t salt) {
  const std::string body = archive::encode(census);
  const Word header = header_of(body, salt);
  return {header, std::string(bytes_of(header)) + body};
}

std::optional<LoadedCensus> decode_census(Bytes bytes, uint64_t salt) {
  if (bytes.size() < 2 * kWordBytes) return std::nullopt;
  const auto header = load<Word>(bytes.data() + kWordBytes);
  const Bytes body = bytes.substr(2 * kWordBytes, header.low);
  auto census = header == header_of(body, salt) ? archive::decode<Census>(body) : std::nullopt;
  if (!census) return std::nullopt;
  return LoadedCensus{std::move(*census), load<Word>(bytes.data()) == header};
}

}  // namespace tessera
