// A compact binary form for any struct that lists its members in `void fields(auto& io)`, by these calls:
//
//   io(a, b)              The fields of format 3. No more may be added.
//   io.retired(a, b)      Fields of format 3 that level 4 leaves out. For one whose member is gone, pass a
//                         temporary: level 3 then writes that, and skips what it reads.
//   io.tagged(1, c)       A field of format 4. These come last, with rising tags. One that is zero or empty,
//                         or equals a third argument, is not stored. At level 3 it must be so.
//                         Tags from 160 on are of format 5, and must be so at level 4 too.
//
// At level 4 every struct ends with a zero in the place of a tag. A tag that the reader does not know fails
// the whole reading: it may carry a rule, and a keeper that skipped it would drop it from the next view.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"

namespace tessera {

// In the region's header and etcd's MACs. Format 4 is a superset of format 3, and leaves it there.
constexpr uint32_t kFormatVersion = 3;
// A level is the format that a cluster or a shard may write. `tessera upgrade` raises it.
constexpr uint32_t kOldestLevel = 3;  // It is still read, and structs without a level are written in it.
constexpr uint32_t kTaggedLevel = 4;  // The same for those that have tagged fields.
constexpr uint32_t kLowestServedLevel = 4;
constexpr uint32_t kCollectionsLevel = 5;  // It has typed values and hidden keys.
constexpr uint32_t kLatestLevel = 5;
constexpr uint8_t kFirstTagOfLevel5 = 160;
constexpr const char* kNeedsLevel5 =
    "the cluster has format 4, and this needs format 5; run `tessera upgrade`";
// Why no program touches a cluster below the lowest level that is served.
constexpr const char* kUpgradeFirst =
    "the cluster has format 3; first run `tessera upgrade` of release 0.4.0, as the changelog says";

namespace archive {

class Writer {
 public:
  explicit Writer(uint32_t level) : level_(level) {}
  void operator()(auto&... values) {
    TESSERA_CHECK(last_tag_ == 0, "a field without a tag follows one with a tag");
    (put(values), ...);
  }
  void retired(auto&&... values) {
    if (level_ == kOldestLevel) (*this)(values...);
  }
  template <class T>
  void tagged(uint8_t tag, T& value, std::type_identity_t<T> absent = {}) {
    TESSERA_CHECK(tag > std::exchange(last_tag_, tag), "tags must rise");
    const std::string bytes = alone(value);
    if (bytes == alone(absent)) return;
    fits_level_ = fits_level_ && level_ >= (tag < kFirstTagOfLevel5 ? kTaggedLevel : kCollectionsLevel);
    put(tag);
    out_ += bytes;
  }
  void level(uint32_t /*stored_in_front*/) {}
  bool fits_level() const { return fits_level_; }
  std::string take() { return std::move(out_); }

 private:
  static std::string alone(auto& value) {
    Writer writer(kTaggedLevel);
    writer(value);
    return writer.take();
  }

  template <class T>
  void put(T& value) {
    if constexpr (std::is_arithmetic_v<T> || TypedNumber<T>) {
      out_.append(bytes_of(value));
    } else if constexpr (requires { value.size(); }) {
      auto count = static_cast<uint32_t>(value.size());
      put(count);
      for (auto& element : value) put(element);
    } else {
      const uint8_t outer_tag = std::exchange(last_tag_, 0);
      value.fields(*this);
      last_tag_ = outer_tag;
      if (level_ > kOldestLevel) out_ += '\0';
    }
  }

  uint32_t level_;
  uint8_t last_tag_ = 0;
  bool fits_level_ = true;
  std::string out_;
};

class Reader {
 public:
  explicit Reader(Bytes in) : in_(in) {
    get(level_);
    good_ = good_ && level_ >= kOldestLevel && level_ <= kLatestLevel;
  }
  void operator()(auto&... values) { (get(values), ...); }
  void retired(auto&&... values) {
    if (level_ == kOldestLevel) (*this)(values...);
  }
  template <class T>
  void tagged(uint8_t tag, T& value, std::type_identity_t<T> absent = {}) {
    value = std::move(absent);
    if (level_ > kOldestLevel && takes(tag)) get(value);
  }
  void level(uint32_t& level) const { level = level_; }
  bool ended_well() const { return good_ && in_.empty(); }

 private:
  bool takes(uint8_t tag) {
    if (!in_.starts_with(static_cast<char>(tag))) return false;
    in_.remove_prefix(1);
    return true;
  }

  template <class T>
  void get(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      uint8_t byte = 0;
      get(byte);
      value = byte != 0;
    } else if constexpr (std::is_arithmetic_v<T> || TypedNumber<T>) {
      good_ = good_ && in_.size() >= sizeof value;
      if (!good_) return;
      value = load<T>(in_.data());
      in_.remove_prefix(sizeof value);
    } else if constexpr (requires { value.size(); }) {
      uint32_t count = 0;
      get(count);
      value.clear();
      if constexpr (std::is_same_v<T, std::string>) {
        good_ = good_ && in_.size() >= count;
        if (!good_) return;
        value = in_.substr(0, count);
        return in_.remove_prefix(count);
      }
      // Bounded, because the count may be damaged.
      value.reserve(std::min(count, 64U));
      for (; good_ && count > 0; --count) {
        value.push_back({});
        get(value.back());
      }
    } else {
      value.fields(*this);
      good_ = good_ && (level_ == kOldestLevel || takes(0));
    }
  }

  Bytes in_;
  bool good_ = true;
  uint32_t level_ = 0;
};

// Empty if a tagged field is set that the level cannot store.
template <class T>
std::optional<std::string> try_encode(T value, uint32_t level) {
  Writer writer(level);
  writer(level, value);
  return writer.fits_level() ? std::optional(writer.take()) : std::nullopt;
}

template <class T>
std::string encode(T value, uint32_t level) {
  auto bytes = try_encode(std::move(value), level);
  TESSERA_CHECK(bytes.has_value(), "a field is set that its level does not have");
  return std::move(*bytes);
}

// A view and a spec have levels of their own. Anything else is written so that every release can read it.
template <class T>
std::string encode(T value) {
  uint32_t level = kOldestLevel;
  if constexpr (requires { value.level(); }) {
    level = value.level();
  } else if constexpr (requires { value.level; }) {
    level = value.level;
  }
  return encode(std::move(value), level);
}

// Empty if the bytes are cut short or too long, or have a level or a tag that this release does not know.
template <class T>
std::optional<T> decode(Bytes bytes) {
  T value;
  Reader reader(bytes);
  reader(value);
  if (!reader.ended_well()) return std::nullopt;
  return value;
}

}  // namespace archive
}  // namespace tessera
