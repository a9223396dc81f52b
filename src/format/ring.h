// The keys and values that carry channels. See "Channels" in docs/formats.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tessera {

constexpr uint32_t kRings = 16;
constexpr uint64_t kEntriesInAPage = 16;
constexpr uint32_t kRosters = 256;

// Each kind has names of its own.
enum class ChannelKind : uint8_t { kPlain = 0, kPattern = 1, kSharded = 2 };

struct ChannelName {
  ChannelKind kind{};
  Bytes name;

  friend auto operator<=>(const ChannelName&, const ChannelName&) = default;
};

uint32_t ring_of(Bytes channel);
uint32_t roster_of(Bytes name);

std::string ring_key(uint32_t ring);
std::string page_key(uint64_t life, uint64_t page);
std::string body_key(uint64_t entry_id);
std::string roster_key(uint32_t roster);
std::string pulse_key(uint64_t client);

struct ChannelMessage {
  ChannelName channel;
  Bytes payload;

  void append_to(std::string& body) const;
  // They point into the body.
  static std::optional<std::vector<ChannelMessage>> decode_all(Bytes body);
};

// The messages that one write has added to a ring.
struct RingEntry {
  static constexpr uint32_t kMostInlineBytes = 512;

  uint64_t id = 0;
  uint32_t body_bytes = 0;
  Bytes body;  // It is empty if it has a key of its own.

  bool is_inline() const { return body_bytes <= kMostInlineBytes; }
};

// A place between two entries of a ring.
struct RingPosition {
  uint64_t life = 0;
  uint64_t number = 0;

  friend bool operator==(const RingPosition&, const RingPosition&) = default;
};

// Entries with consecutive numbers. It is the value of a ring's key, and that of a page.
struct RingRun {
  uint64_t life = 0;  // Drawn when the ring was created.
  uint64_t first = 0;
  std::vector<RingEntry> entries;

  uint64_t next() const { return first + entries.size(); }
  RingRun part(uint64_t from, uint64_t until) const;
  std::string encode() const;
  // The entries point into the value.
  static std::optional<RingRun> decode(Bytes value);
};

// How many subscribers one client has for one name.
struct RosterLine {
  uint64_t client = 0;
  uint32_t subscribers = 0;
  ChannelName channel;

  void append_to(std::string& roster) const;
  static std::optional<std::vector<RosterLine>> decode_all(Bytes roster);
};

}  // namespace tessera
