// One index of a paged collection, read through all its layers. order.h says what those are.
//
// Each call throws a Miss if it lacks a page, once it has noted all that it can tell it will need.
#pragma once

#include "collection/page.h"

namespace tessera::collection {

using EntryList = boost::container::small_vector<Bytes, 4>;
using Findings = boost::container::small_vector<std::optional<Bytes>, 4>;

class Index {
 public:
  // It points at the head.
  Index(const PagedHead& head, tessera_type type, size_t number, Shelf shelf)
      : head_(head), number_(number), order_(order_of(type, number)), shelf_(shelf) {
    if (const Parking* parking = shelf.cache->parking()) runs_.push_back(&parking->changes(number));
  }

  // Of an index by name: the entry of each, and all entries with a number from `first` up to `end`.
  Findings find(const EntryList& names) const;
  EntryList between(uint64_t first, uint64_t end) const;

  // Of the first index.
  size_t count_before(const Key& key, bool through) const;
  EntryList slice(Span span) const;
  EntryList pick(std::span<const size_t> ranks) const;

 private:
  class Walk;

  // A place in one layer. It may be the end of its leaf.
  struct Spot {
    const Run* run = nullptr;
    const Page* leaf = nullptr;  // Null unless the layer is a level.
    size_t at = 0;

    size_t position() const { return (leaf != nullptr ? leaf->position : 0) + at; }
  };
  using Spots = boost::container::small_vector<Spot, 16>;  // One for each layer.

  size_t layers() const { return runs_.size() + head_.levels.size(); }
  const Level& level(size_t layer) const { return head_.levels[layer - runs_.size()]; }
  const Tree& tree(size_t layer) const { return level(layer).trees[number_]; }
  size_t size_of(size_t layer) const {
    return layer < runs_.size() ? runs_[layer]->size() : tree(layer).entries;
  }
  Key key_at(const Spot& spot) const;
  // The marked entry there, if it has that key.
  std::optional<Bytes> match(const Spot& spot, const Key& key) const;
  static int64_t weight_before(const Spot& spot);

  // These note what they miss, and return nothing.
  const Page* page(size_t layer, uint64_t number) const;
  std::optional<Spot> descend(size_t layer, auto count_before) const;
  std::optional<Spot> seek(size_t layer, const Key& key, bool through) const;

  // The spots in the levels whose pages are at hand. The others have no run, and nothing is noted.
  Spots seek_levels(const Key& key, bool through) const;
  Spots seek_all(const Key& key, bool through) const;
  void expect(const Key& first, const Key& last) const;
  Key locate(size_t rank) const;

  const PagedHead& head_;
  size_t number_;
  Order order_;
  Shelf shelf_;
  boost::container::small_vector<const Run*, 2> runs_{
      &head_.changes[number_]};  // The layers above the levels.
};

}  // namespace tessera::collection
