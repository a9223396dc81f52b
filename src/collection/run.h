// A run: a list of byte strings, in a form that is searched where it lies. Widths are in bytes.
//
//   the entries, end to end | where each ends 4 | their count 4
//
// A head that holds its collection whole is a zero byte and a run. See "Collections" in docs/formats.md.
#pragma once

#include <algorithm>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace tessera::collection {

// Each change rewrites the head, so this bounds a command's time. Two fit a transaction's record with ease.
constexpr size_t kMaxHeadBytes = kMiB;

// The positions from `first` up to, but without, `end`.
struct Span {
  size_t first = 0;
  size_t end = 0;

  size_t size() const { return end - first; }
};

// It points at the head.
class Run {
 public:
  Run() = default;
  // Throws a Refusal unless the head has such a form.
  explicit Run(Bytes head);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Bytes operator[](size_t position) const { return bytes({position, position + 1}); }
  Bytes bytes(Span span) const { return {entries_ + start(span.first), entries_ + start(span.end)}; }
  uint32_t start(size_t position) const { return position == 0 ? 0 : end(position - 1); }
  uint32_t end(size_t position) const { return load<uint32_t>(ends_ + (position * sizeof(uint32_t))); }

  // Of the entries for which the test holds, which must come before all others.
  size_t count_leading(auto test) const {
    const auto positions = std::views::iota(uint32_t{0}, size_);
    return std::ranges::partition_point(positions, [&](size_t at) { return test((*this)[at]); }) -
           positions.begin();
  }

 private:
  const char* entries_ = "";
  const char* ends_ = nullptr;
  uint32_t size_ = 0;
};

// Makes a new head from a run, in one pass from its first entry to its last. It throws a Lack as soon as that
// would be too large.
class Editor {
 public:
  explicit Editor(Run old = {});

  // These keep the old entries that lie before their place.
  void drop(Span span);
  void insert(size_t position, std::initializer_list<Bytes> parts);
  void replace(size_t position, std::initializer_list<Bytes> parts);

  // The head, or nothing if no entry is left.
  std::string finish() &&;

 private:
  void keep_until(size_t position);
  void check_room(size_t bytes, size_t entries) const;

  Run old_;
  size_t next_ = 0;  // Of the old entries.
  std::string head_;
  std::vector<uint32_t> ends_;
};

}  // namespace tessera::collection
