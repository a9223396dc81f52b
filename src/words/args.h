// The words of a command, as a view and as a copy.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"

namespace tessera {

// An offset and not a pointer, so that it survives the growth of the buffer that holds the word.
struct WordSlice {
  uint32_t offset = 0;
  uint32_t size = 0;
};

class Args {
 public:
  Args() = default;
  Args(const char* base, std::span<const WordSlice> slices) : base_(base), slices_(slices) {}

  size_t size() const { return slices_.size(); }
  bool empty() const { return slices_.empty(); }
  Bytes operator[](size_t index) const {
    TESSERA_CHECK(index < size(), "the number of a command's words is checked before they are read");
    return {base_ + slices_[index].offset, slices_[index].size};
  }
  bool contains(Bytes word) const {
    for (size_t i = 0; i < size(); ++i) {
      if ((*this)[i] == word) return true;
    }
    return false;
  }
  size_t total_bytes() const {
    size_t bytes = 0;
    for (const WordSlice& slice : slices_) bytes += slice.size;
    return bytes;
  }
  Args from(size_t first, size_t count = std::dynamic_extent) const {
    TESSERA_CHECK(first <= size() && (count == std::dynamic_extent || count <= size() - first),
                  "the number of a command's words is checked before they are read");
    return {base_, slices_.subspan(first, count)};
  }

 private:
  const char* base_ = nullptr;
  std::span<const WordSlice> slices_;
};

class OwnedArgs {
 public:
  OwnedArgs() = default;
  explicit OwnedArgs(Args args) { assign(args); }

  void assign(Args args) {
    bytes_.clear();
    slices_.clear();
    add(args);
  }
  void add(Args args) {
    if (const size_t bytes = bytes_.size() + args.total_bytes(); bytes > bytes_.capacity())
      bytes_.reserve(bytes);
    for (size_t i = 0; i < args.size(); ++i) add(args[i]);
  }
  void add(Bytes word) {
    slices_.push_back({static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(word.size())});
    bytes_.append(word);
  }
  Args view() const { return {bytes_.data(), slices_}; }
  size_t bytes() const { return bytes_.size() + slices_.size() * sizeof(WordSlice); }

 private:
  std::string bytes_;
  std::vector<WordSlice> slices_;
};

}  // namespace tessera
