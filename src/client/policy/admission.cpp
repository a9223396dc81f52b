#include "client/policy/admission.h"

#include <cmath>

#include "base/check.h"

namespace tessera {
namespace {

// About how long the last write that is accepted waits, while the client's share stays the same.
constexpr Duration kMemory = 500ms;
// A share shrinks when other clients start to write, and a longer queue would make no client faster.
constexpr uint64_t kMostBursts = 4;

uint64_t bytes_to_log(const Submission& write) {
  return frame_bytes(kRecordHeaderBytes + write.key_and_value_size());
}

// A get is a step that a transaction's function may turn into a write.
bool is_unsized(const Submission& write) {
  return write.op == TESSERA_GET || write.op == TESSERA_UPDATE || write.op == TESSERA_EXPIRE ||
         write.op == TESSERA_COLLECTION_CHANGE;
}

}  // namespace

bool Admission::full(Time now, bool log_overloaded) const {
  if (writes_ <= 1) return false;
  // Without the largest, so that one large value shuts out nothing.
  const uint64_t bytes = bytes_ + (unsized_ * usual_frame_bytes_) - (large_.empty() ? 0 : large_.back());
  if (bytes <= (log_overloaded ? least_bytes() : burst_bytes_)) return false;
  return bytes > kMostBursts * burst_bytes_ || static_cast<double>(bytes) > logged_lately(now);
}

void Admission::add(Submission& write) {
  const uint64_t bytes = bytes_to_log(write);
  write.admission = this;
  ++writes_;
  bytes_ += bytes;
  unsized_ += is_unsized(write) ? 1 : 0;
  if (bytes > least_bytes()) large_.insert(std::ranges::upper_bound(large_, bytes), bytes);
}

void Admission::set_aside(Submission& write) {
  // One large value shuts out nothing as it is.
  if (write.admission != this || write.set_aside || bytes_to_log(write) > burst_bytes_) return;
  remove(write);
  write.set_aside = true;
  bytes_set_aside_ += bytes_to_log(write);
}

void Admission::take_back(Submission& write) {
  if (write.admission != this || !write.set_aside || TESSERA_MUTANT(inserts_stay_aside)) return;
  remove(write);
  write.set_aside = false;
  add(write);
}

void Admission::remove(const Submission& write) {
  const uint64_t bytes = bytes_to_log(write);
  if (write.set_aside) {
    bytes_set_aside_ -= bytes;
    return;
  }
  --writes_;
  ++ended_;
  bytes_ -= bytes;
  unsized_ -= is_unsized(write) ? 1 : 0;
  if (bytes > least_bytes()) large_.erase(std::ranges::lower_bound(large_, bytes));
}

void Admission::note_logged(Time now, uint64_t frame_bytes) {
  // This falls quickly and rises slowly. A mean would take small updates for large ones after a few large
  // values.
  const uint64_t usual = usual_frame_bytes_ == 0 ? std::min(frame_bytes, least_bytes()) : usual_frame_bytes_;
  usual_frame_bytes_ = std::clamp(frame_bytes, usual / 2, usual + (usual / 8));
  logged_bytes_ = logged_lately(now) + static_cast<double>(frame_bytes);
  logged_at_ = now;
}

double Admission::logged_lately(Time now) const {
  return now == logged_at_ ? logged_bytes_ : logged_bytes_ * std::exp(1.0 * (logged_at_ - now) / kMemory);
}

}  // namespace tessera
