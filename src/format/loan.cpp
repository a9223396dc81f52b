#include "format/loan.h"

#include "format/hash.h"

namespace tessera {
namespace {

Bytes body_of(Bytes stored) {
  return stored.size() < sizeof(uint32_t) ? Bytes()
                                          : stored.substr(sizeof(uint32_t), load<uint32_t>(stored.data()));
}

}  // namespace

std::string BlockOrder::encode() const {
  const std::string body = archive::encode(*this, kTaggedLevel);
  return std::string(bytes_of(static_cast<uint32_t>(body.size()))) + body;
}

uint64_t BlockOrder::ticket_of(Bytes stored) { return low_bits(checksum(body_of(stored)), 56); }

std::optional<BlockOrder> BlockOrder::decode(const Geometry& geometry, Bytes stored) {
  auto order = archive::decode<BlockOrder>(body_of(stored));
  const bool fits = order && order->k >= 1 && order->k <= geometry.k &&
                    order->columns.size() == order->k + geometry.m && order->column < order->columns.size() &&
                    order->stripes <= geometry.extent_bytes / geometry.cell_bytes;
  return fits ? order : std::nullopt;
}

}  // namespace tessera
