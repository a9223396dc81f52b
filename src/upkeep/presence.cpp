#include "upkeep/presence.h"

#include "format/archive.h"

namespace tessera {
namespace {

// It stands once by itself, and before each address that is noted. No address has a space.
constexpr std::string_view kNoted = "noted ";

struct Lines {
  std::vector<std::string> all;

  void fields(auto& io) { io(all); }
};

}  // namespace

std::string encode_presence(const Presence& presence) {
  Lines lines{presence.suspects};
  if (presence.noted) {
    lines.all.emplace_back(kNoted);
    for (const std::string& address : *presence.noted) lines.all.push_back(std::string(kNoted) + address);
  }
  return archive::encode(std::move(lines));
}

std::optional<Presence> decode_presence(Bytes bytes) {
  const auto lines = archive::decode<Lines>(bytes);
  if (!lines) return std::nullopt;
  Presence presence;
  for (const std::string& line : lines->all) {
    if (line == kNoted) {
      presence.noted.emplace();
    } else if (presence.noted && line.starts_with(kNoted)) {
      presence.noted->insert(line.substr(kNoted.size()));
    } else if (line.find(' ') == std::string::npos) {
      presence.suspects.push_back(line);
    }
  }
  return presence;
}

}  // namespace tessera
