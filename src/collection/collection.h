// Hashes and sets, and the bodies of the values that hold them.
//
// A body is a list of strings, each behind its length as 4 little-endian bytes. A set lists its members, and
// a hash lists each field and then its value. Names are written in byte order, and read in any order.
//
// A collection works on those bytes as they are, with a list of where each entry starts. So decoding one
// copies nothing, and takes at most as much memory again.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "collection/typed_value.h"

namespace tessera {

class Collection {
 public:
  // A hash's field and its value, or a set's member and an empty string.
  using Entry = std::pair<Bytes, Bytes>;
  using Entries = std::vector<Entry>;

  class Iterator {
   public:
    Iterator(const Collection& collection, size_t index) : collection_(&collection), index_(index) {}
    Entry operator*() const { return (*collection_)[index_]; }
    void operator++() { ++index_; }
    bool operator==(const Iterator&) const = default;

   private:
    const Collection* collection_;
    size_t index_;
  };

  explicit Collection(ValueType type) : type_(type) {}

  // In both of these, the later of two entries with one name counts.
  static Collection of(ValueType type, const Entries& entries);
  // Returns nothing if the bytes are not a whole list. They must last until the collection is changed.
  static std::optional<Collection> decode(ValueType type, Bytes value);
  // These bytes, and those of each entry, last until the collection is changed or moved.
  Bytes encoded() const { return borrowed_.empty() ? Bytes(owned_) : borrowed_; }
  // What the size of encoded() would be after put_all().
  size_t encoded_bytes_with(const Collection& more) const;
  size_t held_bytes() const { return owned_.capacity() + starts_.capacity() * sizeof(uint32_t); }

  ValueType type() const { return type_; }
  size_t size() const { return starts_.size(); }
  Entry operator[](size_t index) const;
  Iterator begin() const { return {*this, 0}; }
  Iterator end() const { return {*this, size()}; }
  std::optional<Bytes> find(Bytes name) const;

  // Each of these takes one pass over the bytes, and returns by how much the number of entries changed.
  size_t put_all(const Collection& more) { return combine(more, Combination::kPut); }
  size_t erase_all(const Collection& names) { return combine(names, Combination::kErase); }
  size_t keep_only(const Collection& names);

 private:
  enum class Combination : uint8_t { kPut, kErase };

  size_t combine(const Collection& other, Combination how);
  // Puts `with`, which may be nothing, in place of `count` entries, which may be none.
  void replace(size_t index, size_t count, Bytes with);
  void append(const Collection& from, size_t first, size_t last);
  // The index of the first entry whose name is not less.
  size_t place_of(Bytes name) const;
  bool has_at(size_t index, Bytes name) const { return index < size() && (*this)[index].first == name; }
  size_t start_of(size_t index) const { return index < size() ? starts_[index] : encoded().size(); }
  Bytes bytes_of_entry(size_t index) const;

  ValueType type_;
  Bytes borrowed_;
  std::string owned_;
  std::vector<uint32_t> starts_;
};

}  // namespace tessera
