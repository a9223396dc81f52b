// One shard as it lies in the servers' memory at this instant, read with none of the store's logic.
#pragma once

#include "format/chunk.h"
#include "format/code.h"
#include "format/directory.h"
#include "format/layout.h"
#include "format/record.h"
#include "sim/cluster.h"

namespace tessera::sim {

class ShardImage {
 public:
  ShardImage(Cluster& cluster, const View& its_view);

  // Null once that incarnation has crashed.
  ServerProcess* server(uint32_t member) const;
  // Whether its view is active, and its home is there and knows that.
  bool is_working() const;
  // The rest take a copy whose server is there.
  bool shows_epoch(const Copy& copy) const;
  // The view in the directory of its server, or an empty one.
  View published(const Copy& copy) const;
  std::string read(const Copy& copy, CopyOffset offset, uint64_t length) const;
  // By their numbers. A number that the index does not hold has an empty slot.
  std::vector<Slot> slots(const Copy& copy) const;
  std::vector<Segment> segments(const Copy& copy) const;
  // The frame of each whole record in the log.
  std::vector<std::string> logged(const Copy& copy) const;

  // Empty if the column's server has crashed.
  MutableBytes column(const Segment& segment, uint32_t index) const;
  // The bytes that a slot points at. Empty if a server that holds some of them has crashed.
  std::optional<std::string> target(const Copy& copy, Slot slot) const;
  std::optional<Record> decode(Bytes bytes, RecordAddress address) const;

  const View& view;
  const Geometry& geometry;
  const CopyLayout layout;

 private:
  Cluster& cluster_;
};

}  // namespace tessera::sim
