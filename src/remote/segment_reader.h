// Reads segments, decoding from parity what cannot be read directly. Clients and keepers share it.
#pragma once

#include <functional>

#include "format/code.h"
#include "format/segment.h"
#include "remote/spare_links.h"

namespace tessera {

class SegmentReader {
 public:
  // How to reach a member. One that lags, and then one that is down, is tried only when the others are too
  // few.
  class Members {
   public:
    virtual Link* if_up(uint32_t member) = 0;
    virtual Link* if_lagging(uint32_t /*member*/) { return nullptr; }
    virtual Link* if_down(uint32_t member) = 0;

   protected:
    ~Members() = default;
  };

  SegmentReader(Env& env, const Geometry& geometry, Members& members)
      : env_(env), geometry_(geometry), members_(members) {}

  // Adds the READs of a range to a round, if all its columns are up.
  bool start(Round& round, const Segment& segment, uint64_t offset, MutableBytes into);

  // Whether a range could be read. Columns whose bits are set in `avoid` are not used.
  Task<bool> read(const Segment& segment, uint64_t offset, MutableBytes into, uint32_t avoid = 0);
  Task<bool> read_column(const Segment& segment, uint32_t column, uint64_t offset, MutableBytes into,
                         uint32_t avoid = 0);
  // Reads whole stripes. Where a column is missing, this reads half as much as read() does.
  Task<bool> read_stripes(const Segment& segment, uint64_t offset, MutableBytes into,
                          SpareLinks* spare = nullptr, Time until = Time::max());
  // Reads a range in one way after another, until what is in `into` passes. Each stripe may need to do
  // without other columns.
  Task<bool> read_around_damage(const Segment& segment, uint64_t offset, MutableBytes into,
                                std::function<bool()> passes);

  Link* link_to(const Column& column) { return members_.if_up(column.member); }
  RegionOffset address(const Column& column, uint64_t offset) const {
    return RegionOffset{column.extent * geometry_.extent_bytes} + offset;
  }
  ErasureCode& code(const Segment& segment) {
    return codes_.try_emplace(segment.k, segment.k, geometry_.m).first->second;
  }
  uint64_t decoded_reads() const { return decoded_reads_; }

 private:
  using Links = std::array<Link*, kMaxColumns>;

  uint32_t choose_sources(const Segment& segment, uint32_t column, uint32_t avoid, Links& links);
  Task<> read_piece(const Segment& segment, CellPiece piece, MutableBytes into, uint32_t avoid, bool& good);

  Env& env_;
  const Geometry& geometry_;
  Members& members_;
  std::map<uint32_t, ErasureCode> codes_;  // By k.
  uint64_t decoded_reads_ = 0;
};

}  // namespace tessera
