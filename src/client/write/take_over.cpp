// How a write goes on with a put that has left its batch. Each entry leads to the step that the write would
// have reached by itself.
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {

Write::Write(Party& party, KeyWrites& put) : Row(party), KeyWrites(std::move(put)) {
  if (requests_.empty()) job().abandoned = true;
}

void Write::take_over_wait(SlotAt first_sight) {
  first_ = {first_sight, shared_route()};
  see(seen_);
}

void Write::take_over_buckets(std::array<Slice, kKeyBuckets> buckets) {
  buckets_ = std::move(buckets);
  after_buckets();
}

void Write::take_over_claim() {
  state_ = State::kClaim;
  after_update_claim();
}

void Write::take_over_insert(std::array<Slice, kKeyBuckets> buckets, const BucketBytes& anchors) {
  basis_ = Basis::kAbsence;
  buckets_ = std::move(buckets);
  search().anchors.assign(bucket_starts_, anchors);
  after_insert_claim();
}

void Write::take_over_record(const Publication& publication, bool has_read_slot) {
  if (has_read_slot) first_ = {seen_, shared_route()};
  after_commit(publication);
}

}  // namespace tessera
