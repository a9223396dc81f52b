// How a shard's keeper lends an extent to another keeper, which is to write a block there.
//
//   keeper of the shard                         helper
//   WRITE the order into the extent
//   CAS its entry to kOffered
//   WRITE the shard's notice                    READ the notices, and the entries that they point at
//                                               CAS the entry to kTaken, with its own connection
//                                               READ the order and its sources, WRITE the block
//   READ the entry, now and then                CAS the entry to kDone or kRefused
//   CAS it back, and enter the block
//
// A helper writes only on the connection that the entry names, and only while the entry does. So whoever else
// changes such an entry cuts that connection first.
#pragma once

#include "format/directory.h"
#include "format/segment.h"

namespace tessera {

// It takes the place of the salt in the entry of a block, which is otherwise zero.
struct LoanState {
  enum Stage : uint8_t { kNotLent, kOffered, kTaken, kDone, kRefused };

  uint64_t number : 56 = 0;  // The helper's connection while it is kTaken. Otherwise the order's ticket.
  uint64_t stage : 8 = kNotLent;

  static LoanState of(const ExtentEntry& entry) {
    const bool is_block = entry.intact() && entry.use() == ExtentEntry::Use::kBlock;
    return is_block ? std::bit_cast<LoanState>(entry.salt()) : LoanState{};
  }
  Word entry(ShardId shard) const {
    return ExtentEntry(shard, ExtentEntry::Use::kBlock, std::bit_cast<uint64_t>(*this)).word();
  }
};

// The run of a server's extent table that holds all of a shard's offers. Only speed rests on it.
struct LoanNotice {
  static constexpr uint64_t kAt = 400;  // In a shard's part of the directory.
  static_assert((3 * kWordBytes) + sizeof(Report) <= kAt);

  uint32_t first = 0;
  uint32_t end = 0;

  static RegionOffset place(const Directory& directory, ShardId shard) {
    return directory.promise(shard) + kAt;
  }
};

struct BlockOrder {
  struct Source {
    std::string address;  // Empty for a column that is not to be read.
    uint64_t incarnation = 0;
    uint32_t extent = 0;

    void fields(auto& io) { io(address, incarnation, extent); }
  };

  uint64_t nonce = 0;
  uint32_t k = 0;
  uint32_t stripes = 0;
  uint32_t column = 0;          // That is to be made. It is copied if it is among the sources.
  std::vector<Source> columns;  // Of the segment.

  void fields(auto& io) { io(nonce, k, stripes, column, columns); }

  // The most that it may take, at the start of the extent.
  static uint64_t most_bytes(const Geometry& geometry) { return std::min(geometry.extent_bytes, 8 * kKiB); }
  std::string encode() const;
  // A hash of the order that starts these bytes.
  static uint64_t ticket_of(Bytes stored);
  // Empty unless these bytes start with an order that fits the geometry.
  static std::optional<BlockOrder> decode(const Geometry& geometry, Bytes stored);
};

}  // namespace tessera
