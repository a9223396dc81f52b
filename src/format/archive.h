// A compact binary form for any struct that lists its members in `void fields(auto& io)`.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "base/bytes.h"

namespace tessera {

constexpr uint32_t kFormatVersion = 3;

namespace archive {

class Writer {
 public:
  void operator()(auto&... values) { (put(values), ...); }
  std::string take() { return std::move(out_); }

 private:
  template <class T>
  void put(T& value) {
    if constexpr (std::is_arithmetic_v<T> || TypedNumber<T>) {
      out_.append(bytes_of(value));
    } else if constexpr (requires { value.size(); }) {
      auto count = static_cast<uint32_t>(value.size());
      put(count);
      for (auto& element : value) put(element);
    } else {
      value.fields(*this);
    }
  }

  std::string out_;
};

class Reader {
 public:
  explicit Reader(Bytes in) : in_(in) {}
  void operator()(auto&... values) { (get(values), ...); }
  bool ended_well() const { return good_ && in_.empty(); }

 private:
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
    }
  }

  Bytes in_;
  bool good_ = true;
};

template <class T>
std::string encode(T value) {
  uint32_t version = kFormatVersion;
  Writer writer;
  writer(version, value);
  return writer.take();
}

// Empty if the bytes are cut short, too long, or of another format version.
template <class T>
std::optional<T> decode(Bytes bytes) {
  uint32_t version = 0;
  T value;
  Reader reader(bytes);
  reader(version, value);
  if (!reader.ended_well() || version != kFormatVersion) return std::nullopt;
  return value;
}

}  // namespace archive
}  // namespace tessera
