// How a get goes on when it has left its batch. Each entry leads to the step that it would have reached by
// itself.
#include "client/read/get.h"

namespace tessera {

void Get::take_over_slot(SlotIndex index, Slice slot) {
  look_ = Look::kRemembered;
  candidate_.index = index;
  slots_[0] = std::move(slot);
  after_slots();
}

void Get::take_over_buckets(std::array<Slice, kUsualBuckets> buckets) {
  const auto starts = route().layout.buckets(hash_);
  // Its own first round would have had other READs.
  if (starts[0] == starts[1] || !has_overflow_bucket(starts)) return look_up();
  candidate_.index = starts[0];
  second_bucket_ = starts[1];
  slots_ = std::move(buckets);
  after_slots();
}

// It knows nothing of the other slots. So if this one holds another key, it reads the buckets.
void Get::take_over_candidate(SlotAt candidate) {
  look_ = Look::kRemembered;
  candidate_ = candidate;
  examine_candidate();
}

void Get::take_over_record(SlotAt candidate, const std::optional<Record>& record, const Buffer& bytes) {
  look_ = Look::kRemembered;
  candidate_ = candidate;
  if (candidate.slot.expires()) extras().seen_at = cluster().env().now();
  record ? judge(*record, bytes) : fetch_record();
}

}  // namespace tessera
