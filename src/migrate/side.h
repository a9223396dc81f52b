// What a migration needs of a store, whether that is Tessera or Valkey. Every call throws a Failure if it
// fails.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "backup/failure.h"

namespace tessera::migrate {

using backup::Failure;
using Keys = std::vector<std::string>;

// What a key holds, in Tessera's encoding.
struct Value {
  bool present = false;
  uint32_t type = TESSERA_STRING;
  int64_t expires_at_ms = 0;
  std::string bytes;
  std::string obstacle;  // Why it cannot be moved, if so. It then counts as absent.

  friend bool operator==(const Value&, const Value&) = default;
};

inline size_t total_bytes(std::span<const Value> values) {
  size_t bytes = 0;
  for (const Value& value : values) bytes += value.bytes.size();
  return bytes;
}

// One walk through all keys. It returns each key that is there throughout at least once.
class Scan {
 public:
  virtual ~Scan() = default;
  // The next page, which may be empty, or nothing at the end.
  virtual std::optional<Keys> next() = 0;
};

// Names the keys that have changed. At first every key counts as changed.
class Feed {
 public:
  struct News {
    Keys keys;
    bool complete = false;  // Every change from before this poll has now been named.
  };

  virtual ~Feed() = default;
  // After a Failure, changes may have been missed, and the feed is of no more use.
  virtual News poll() = 0;
};

class Side {
 public:
  virtual ~Side() = default;

  virtual std::unique_ptr<Scan> scan() = 0;
  virtual std::unique_ptr<Feed> follow() = 0;
  virtual std::vector<Value> read(std::span<const std::string> keys) = 0;
  // Deletes the keys whose values are absent.
  virtual void write(std::span<const std::string> keys, std::span<const Value> values) = 0;
  // Those of the keys that are absent.
  virtual Keys lacking(std::span<const std::string> keys) = 0;
  // Those of the keys that might not be movable.
  virtual Keys doubtful(std::span<const std::string> keys) { return {keys.begin(), keys.end()}; }

  // These two only save time. They give the number of keys, if that is cheap, and make room for so many.
  virtual std::optional<uint64_t> count() { return std::nullopt; }
  virtual void expect_keys(uint64_t /*keys*/) {}

  bool is_empty() {
    const std::unique_ptr<Scan> walk = scan();
    std::optional<Keys> page = walk->next();
    while (page && page->empty()) page = walk->next();
    return !page;
  }
};

}  // namespace tessera::migrate
