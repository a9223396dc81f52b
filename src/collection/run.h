// A run: a list of byte strings, in a form that is searched where it lies. Widths are in bytes.
//
//   the entries, end to end | where each ends 4 | their count 4
//
// Heads and pages are made of runs. See "Collections" in docs/formats.md.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace tessera::collection {

// The positions from `first` up to, but without, `end`.
struct Span {
  size_t first = 0;
  size_t end = 0;

  size_t size() const { return end - first; }
};

// Throws the Overrun that answers bytes which this release cannot read.
[[noreturn]] void refuse_form();

// The first of the positions below `size` for which the test fails. It must hold for all before that one.
size_t count_leading(size_t size, auto test) {
  const auto positions = std::views::iota(size_t{0}, size);
  return std::ranges::partition_point(positions, test) - positions.begin();
}

// It points at its bytes.
class Run {
 public:
  Run() = default;
  // Throws an Overrun unless the bytes have that form.
  explicit Run(Bytes stored);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  size_t stored_bytes() const { return start(size_) + ((size_ + 1) * sizeof(uint32_t)); }
  Bytes operator[](size_t position) const { return bytes({position, position + 1}); }
  Bytes bytes(Span span) const { return {entries_ + start(span.first), entries_ + start(span.end)}; }
  uint32_t start(size_t position) const { return position == 0 ? 0 : end(position - 1); }
  uint32_t end(size_t position) const { return load<uint32_t>(ends_ + (position * sizeof(uint32_t))); }

 private:
  const char* entries_ = "";
  const char* ends_ = nullptr;
  uint32_t size_ = 0;
};

// Appends a new run to a string. It makes it from an old one, in one pass from its first entry to its last.
class RunWriter {
 public:
  explicit RunWriter(std::string& out, Run old = {});

  // These keep the old entries that lie before their place.
  void drop(Span span);
  void insert(size_t position, std::initializer_list<Bytes> parts);
  // Behind all that it has so far.
  void add(std::initializer_list<Bytes> parts) { insert(0, parts); }

  // Of the whole string, if it ended here.
  size_t bytes() const { return out_.size() + ((ends_.size() + 1) * sizeof(uint32_t)); }
  size_t size() const { return ends_.size(); }
  // Returns the number of entries.
  size_t finish();

 private:
  void keep_until(size_t position);

  std::string& out_;
  size_t origin_;
  Run old_;
  size_t next_ = 0;  // Of the old entries.
  boost::container::small_vector<uint32_t, 256> ends_;
};

}  // namespace tessera::collection
