#include "client/write/stamp.h"

#include "base/check.h"

namespace tessera {
namespace {

// A backup that has died in the middle of a cut costs each client this much, once.
constexpr Duration kLongestWaitForCut = 8ms;

}  // namespace

Task<std::optional<uint32_t>> await_stamp(Shard& shard, std::shared_ptr<Route> route, uint32_t shown) {
  Env& env = shard.cluster().env();
  const Time began = env.now();
  if (TESSERA_MUTANT(no_wait_for_cut)) co_return shown + (shown % 2);
  while (shown % 2 == 1) {
    if (std::exchange(route->odd_clock, shown) != shown) route->odd_since = env.now();
    if (env.now() - std::min(began, route->odd_since) >= kLongestWaitForCut) break;
    Signs signs;
    Round round;
    shard.read_signs(round, route->replicas.back().peer->link(), signs);
    if (!co_await round || !shard.shows_epoch(*route, signs)) co_return std::nullopt;
    shown = signs.clock.value();
  }
  co_return shown;
}

void stamp_on_home(const Route& route, Link& home, const Buffer& frame, RecordAddress record_address,
                   uint32_t stamp) {
  RecordCodec::set_stamp(frame.writable(), stamp);
  const uint64_t offset = frame.size() - sizeof(FrameTrailer);
  home.write(
      route.layout.locate(route.home().copy, route.layout.log(record_address - kFrameHeadBytes + offset)),
      frame.bytes().substr(offset, offsetof(FrameTrailer, crc)));
}

}  // namespace tessera
