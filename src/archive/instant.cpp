#include "archive/instant.h"

#include <algorithm>

#include "base/check.h"

namespace tessera::archiver {

Order Conductor::hear(const Standing& standing, Time now) {
  constexpr Duration kBetweenTries = 1s;
  const std::scoped_lock held(mutex_);
  parts_[standing.part.index].standing = standing;
  uint32_t least = Stride::kTaken;
  order_.copied = 0;
  for (const auto& [each, knows] : parts_) {
    least = std::min<uint32_t>(least, each.stride.round == order_.all.round ? each.stride.step : 0);
    order_.copied += each.copied;
  }
  if (least < order_.all.step && order_.all.step != Stride::kTaken) {
    TESSERA_PROBE("backup tries another instant");
    order_.all = {.round = order_.all.round + 1};
    next_try_ = now + kBetweenTries;
  } else if (now >= next_try_) {
    order_.all.step = std::max(order_.all.step, least);
  }
  parts_[standing.part.index].knows_the_end = order_.all.step == Stride::kTaken;
  return order_;
}

Task<> Conductor::serve(Env& env, Pipe& pipe) {
  pipe.send(Bytes());
  while (const std::optional<Bytes> message = co_await pipe.receive(kLongestSilence)) {
    const auto standing = message->size() == sizeof(Standing) ? load<Standing>(message->data()) : Standing{};
    const auto [index, count] = standing.part;
    if (count != parts_.size() || index == 0 || index >= count) {
      refuse(pipe, "that backup has " + std::to_string(parts_.size()) + " parts");
      co_return;
    }
    pipe.send(bytes_of(hear(standing, env.now())));
  }
}

bool Conductor::has_told_all() {
  const std::scoped_lock held(mutex_);
  return std::ranges::all_of(parts_, &Known::knows_the_end);
}

}  // namespace tessera::archiver
