#include "bench/generator.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "bench/content.h"

namespace tessera::bench {

Generator::Generator(const Job& job, const Zipf& zipf, uint32_t client)
    : job_(job),
      zipf_(zipf),
      dice_(mix(mix(job.seed) + client)),
      sweep_key_(static_cast<uint32_t>(uint64_t{job.keys} * client / job.clients)),
      client_(client) {}

Operation Generator::draw(Nanos elapsed) {
  uint32_t key = job_.sweep ? sweep_key_++ % job_.keys_of_a_client() : zipf_.draw(dice_);
  if (job_.places != 0) key = (key * job_.places) + (client_ % job_.places);
  return dice_.fraction() < job_.reads ? Operation{key, TESSERA_GET} : draw_write(key, elapsed);
}

Operation Generator::draw_write(uint32_t key, Nanos elapsed) {
  if (dice_.fraction() < job_.deletes) return {key, TESSERA_DELETE};
  return {key, TESSERA_PUT, draw_size(elapsed), dice_.fraction() < job_.expiring ? job_.ttl_ms : 0};
}

uint32_t Generator::draw_size(Nanos elapsed) {
  if (job_.shift_seconds == 0) return job_.value_size;
  // One value in f+1 is f times the mean and the rest are 1/f of it, which keeps the mean.
  constexpr std::array<double, 4> kFactors{4, 32, 1, 10};
  const double factor =
      kFactors[static_cast<size_t>(to_seconds(elapsed) / job_.shift_seconds) % kFactors.size()];
  const double scale = dice_.fraction() * (factor + 1) < 1 ? factor : 1 / factor;
  const double size = job_.value_size * scale * (0.75 + (dice_.fraction() / 2));
  return static_cast<uint32_t>(std::clamp<double>(size, kLeastValueBytes, TESSERA_MAX_VALUE_BYTES));
}

Timetable::Timetable(const Job& job, uint32_t client, Nanos start)
    : shape_(job.shape),
      per_second_(job.rate / job.clients),
      dice_(mix(mix(~job.seed) + client)),
      due_(shape_ == Shape::kTick ? start - kTick + static_cast<Nanos>(dice_.below(kTick)) : start),
      owed_(dice_.fraction()) {
  advance();
}

void Timetable::advance() {
  if (shape_ != Shape::kTick) {
    due_ += from_seconds(-std::log(1 - dice_.fraction()) / per_second_);
    return;
  }
  while (owed_ < 1) {
    due_ += kTick;
    owed_ += per_second_ * to_seconds(kTick);
  }
  --owed_;
}

}  // namespace tessera::bench
