#include "client/notice/pacer.h"

namespace tessera {

Signal::Wait Pacer::next(Duration interval) {
  return beats_.try_emplace(interval, *this, interval).first->second.signal.wait();
}

void Pacer::hurry(Duration interval) {
  if (const auto beat = beats_.extract(interval)) beat.mapped().signal.notify();
}

void Pacer::ride() {
  has_offered_.soon();
  const Time now = env_.now();
  for (auto next = beats_.begin(); next != beats_.end();) {
    const auto& [interval, beat] = *next++;
    if (now >= beat.due - (interval / 2)) hurry(interval);
  }
}

}  // namespace tessera
