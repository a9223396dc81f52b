#include "keeper/crew.h"

namespace tessera {
namespace {

// Under uniform writes, cleaning moves twice as much as folding.
constexpr size_t kForFolding = 4;
constexpr size_t kForCleaning = 6;
static_assert(kForFolding + kForCleaning <= CrewList::kPlaces);

// A thread that also waits for servers falls behind well before it uses a whole core.
constexpr double kCoresToHire = 0.45;
constexpr double kCoresToKeep = 0.25;  // Or to hire, once writers wait.
constexpr Duration kTimeToHire = 200ms;
constexpr Duration kTimeToDismiss = 2s;
constexpr Duration kAfterFailure = 3s;

}  // namespace

Duration Crew::cpu_time() {
  Duration all = host_.cpu_time_of_this_thread();
  for (Hand& hand : hands_) all += hand.cpu_time();
  return all;
}

// They may take only descriptors that no shard could need.
bool Crew::can_hire() const {
  const uint64_t of_a_thread = owner_.view().members.size() + 4;
  const uint64_t threads = uint64_t{owner_.view().slice().count()} * (1 + CrewList::kPlaces);
  return owner_.env().now() >= next_hiring_ && threads * of_a_thread <= host_.descriptor_limit() / 2;
}

void Crew::dismiss() {
  for_folding_.clear();
  for_cleaning_.clear();
  hands_.clear();
  lists_.clear();
}

void Crew::review(bool writers_wait) {
  const Time now = owner_.env().now();
  const Duration span = now - measured_at_;
  const bool has_new_members = members_ != owner_.view().members;
  if (has_new_members) next_hiring_ = {};
  bool is_needed = true;
  if (!hands_.empty() && has_new_members) {
    dismiss();
  } else if (std::ranges::any_of(hands_, &Hand::failed)) {
    // No server has come or gone, so the trouble may be the hands' alone.
    next_hiring_ = now + kAfterFailure;
    is_needed = false;
  } else if (span >= (hands_.empty() ? kTimeToHire : kTimeToDismiss)) {
    is_needed =
        cpu_time() - cpu_time_ > span * (hands_.empty() && !writers_wait ? kCoresToHire : kCoresToKeep);
  } else {
    return;
  }
  if (!is_needed) dismiss();
  if (is_needed && hands_.empty() && can_hire()) {
    members_ = owner_.view().members;
    for (size_t place = 0; place < kForFolding + kForCleaning; ++place)
      (place < kForFolding ? for_folding_ : for_cleaning_)
          .push_back(&hands_.emplace_back(owner_, host_, lists_, place));
  }
  measured_at_ = now;
  cpu_time_ = cpu_time();
}

}  // namespace tessera
