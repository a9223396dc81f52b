#include "format/ring.h"

#include <utility>

#include "format/hash.h"
#include "format/hidden_key.h"

namespace tessera {
namespace {

// Takes fields off the front of a value. Once that has proved too short, it yields empty ones.
class Fields {
 public:
  explicit Fields(Bytes value) : rest_(value) {}

  bool has_more() const { return !rest_.empty(); }
  bool was_whole() const { return was_whole_; }
  Bytes bytes(size_t count) {
    was_whole_ = was_whole_ && count <= rest_.size();
    if (!was_whole_) return rest_ = {};
    return std::exchange(rest_, rest_.substr(count)).substr(0, count);
  }
  template <class T>
  T number() {
    const Bytes field = bytes(sizeof(T));
    return field.empty() ? T{} : load<T>(field.data());
  }
  ChannelName channel() {
    const auto kind = number<ChannelKind>();
    return {kind, bytes(number<uint16_t>())};
  }

 private:
  Bytes rest_;
  bool was_whole_ = true;
};

void append_channel(std::string& to, ChannelName channel) {
  to += bytes_of(channel.kind);
  to += bytes_of(static_cast<uint16_t>(channel.name.size()));
  to += channel.name;
}

}  // namespace

uint32_t ring_of(Bytes channel) { return KeyHash(channel, 0).low % kRings; }
uint32_t roster_of(Bytes name) { return KeyHash(name, 0).low % kRosters; }

std::string ring_key(uint32_t ring) { return hidden_key(Hidden::kRing, "ring", {ring}); }
std::string page_key(uint64_t life, uint64_t page) { return hidden_key(Hidden::kRing, "page", {life, page}); }
std::string body_key(uint64_t entry_id) { return hidden_key(Hidden::kRing, "body", {entry_id}); }
std::string roster_key(uint32_t roster) { return hidden_key(Hidden::kRing, "roster", {roster}); }
std::string pulse_key(uint64_t client) { return hidden_key(Hidden::kRing, "pulse", {client}); }

void ChannelMessage::append_to(std::string& body) const {
  append_channel(body, channel);
  body += bytes_of(static_cast<uint32_t>(payload.size()));
  body += payload;
}

std::optional<std::vector<ChannelMessage>> ChannelMessage::decode_all(Bytes body) {
  std::vector<ChannelMessage> messages;
  Fields fields(body);
  while (fields.has_more()) messages.push_back({fields.channel(), fields.bytes(fields.number<uint32_t>())});
  if (!fields.was_whole()) return std::nullopt;
  return messages;
}

RingRun RingRun::part(uint64_t from, uint64_t until) const {
  const std::span some = std::span(entries).subspan(from - first, until - from);
  return {life, from, {some.begin(), some.end()}};
}

std::string RingRun::encode() const {
  std::string value;
  value += bytes_of(life);
  value += bytes_of(first);
  for (const RingEntry& entry : entries) {
    value += bytes_of(entry.id);
    value += bytes_of(entry.body_bytes);
    if (entry.is_inline()) value += entry.body;
  }
  return value;
}

std::optional<RingRun> RingRun::decode(Bytes value) {
  Fields fields(value);
  RingRun run{fields.number<uint64_t>(), fields.number<uint64_t>(), {}};
  run.entries.reserve(2 * kEntriesInAPage);
  while (fields.has_more()) {
    RingEntry& entry =
        run.entries.emplace_back(RingEntry{fields.number<uint64_t>(), fields.number<uint32_t>()});
    if (entry.is_inline()) entry.body = fields.bytes(entry.body_bytes);
  }
  if (!fields.was_whole() || run.life == 0 || run.first % kEntriesInAPage != 0) return std::nullopt;
  return run;
}

void RosterLine::append_to(std::string& roster) const {
  roster += bytes_of(client);
  roster += bytes_of(subscribers);
  append_channel(roster, channel);
}

std::optional<std::vector<RosterLine>> RosterLine::decode_all(Bytes roster) {
  std::vector<RosterLine> lines;
  Fields fields(roster);
  while (fields.has_more())
    lines.push_back({fields.number<uint64_t>(), fields.number<uint32_t>(), fields.channel()});
  if (!fields.was_whole()) return std::nullopt;
  return lines;
}

}  // namespace tessera
