#include "format/view.h"

#include <algorithm>

#include "format/archive.h"
#include "format/hash.h"

namespace tessera {

const Member* View::member(uint32_t id) const {
  const auto found = std::ranges::find(members, id, &Member::id);
  return found == members.end() ? nullptr : &*found;
}

const Member* View::member_at(const std::string& address) const {
  const auto found = std::ranges::find(members, address, &Member::address);
  return found == members.end() ? nullptr : &*found;
}

bool View::is_up(uint32_t id) const {
  const Member* found = member(id);
  return found != nullptr && found->up;
}

const std::string& View::failure_domain(const Member& member) const {
  const ServerSpec* server = spec.find(member.address);
  return server == nullptr || server->rack.empty() ? member.address : server->rack;
}

std::string publishable(const View& view) {
  const std::string body = archive::encode(view);
  return std::string(bytes_of(Word{body.size(), checksum(body)})) + body;
}

uint64_t published_size(Word header) { return kWordBytes + low_bits(header.low, 32); }

std::optional<View> parse_published(Bytes bytes) {
  if (bytes.size() < kWordBytes) return std::nullopt;
  const auto header = load<Word>(bytes.data());
  const Bytes body = bytes.substr(kWordBytes, header.low);
  if (body.size() != header.low || checksum(body) != header.high) return std::nullopt;
  return archive::decode<View>(body);
}

}  // namespace tessera
