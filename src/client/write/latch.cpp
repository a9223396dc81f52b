#include "client/write/latch.h"

#include "client/policy/contention.h"

namespace tessera {

uint32_t Latch::take(VerbRun& run, const Route& route, KeyHash hash, SlotIndex first_bucket, int64_t now_ms) {
  address_ = route.layout.locate(route.home().copy, route.layout.latch(first_bucket));
  LatchWord word{.key_tag = hash.tag(),
                 .taken_ms = static_cast<uint32_t>(now_ms),
                 .epoch = route.epoch,
                 .connection = run.link()->welcome().connection};
  word.check = word.right_check();
  word_ = std::bit_cast<Word>(word) ^ mask(route);
  return run.cas(address_, mask(route), word_);
}

void Latch::let_go(const Route& route) {
  Link& link = *std::exchange(link_, nullptr);
  link.cas(address_, word_, mask(route));
  link.flush_within(Contention::kRide);
}

}  // namespace tessera
