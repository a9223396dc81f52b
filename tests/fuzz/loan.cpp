// Reads arbitrary bytes as the order for a block.
#include "format/loan.h"

#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using tessera::BlockOrder;
  const tessera::Geometry geometry{.k = 2, .m = 1, .extent_bytes = 4096, .cell_bytes = 64};
  const auto order = BlockOrder::decode(geometry, {reinterpret_cast<const char*>(data), size});
  if (!order) return 0;
  const auto again = BlockOrder::decode(geometry, order->encode());
  TESSERA_CHECK(again && again->encode() == order->encode(), "an order is not what its fields encode to");
  TESSERA_CHECK(order->column < order->columns.size() && order->columns.size() <= geometry.columns() &&
                    order->stripes * geometry.cell_bytes <= geometry.extent_bytes,
                "an order reaches outside its segment");
  return 0;
}
