// How a get makes sure that no slot holds its key.
#include "client/read/get.h"
#include "client/read/outage.h"

namespace tessera {

void Get::check_bucket(SlotIndex first_index, const char* words) {
  Findings& findings = extras().findings;
  findings.neighbours.reserve(kPlaces);
  for (uint32_t i = 0; i < kBucketSlots; ++i) {
    const Slot slot = route().loaded(load<Word>(words + (i * kWordBytes)));
    if (casts_doubt(slot, hash_.fingerprint())) [[unlikely]] {
      findings.lost = true;
      if (!slot.intact()) findings.damaged = first_index + i;
    }
    findings.version_sum += static_cast<uint32_t>(slot.version());
    if (slot.full()) findings.neighbours.emplace_back(first_index + i, slot);
  }
}

void Get::next_candidate() {
  if (auto& more = extras().findings.more_candidates; !more.empty()) {
    candidate_ = more.back();
    more.pop_back();
    return examine_candidate();
  }
  if (look_ == Look::kRemembered || std::exchange(extras_->thorough, true)) return conclude_absent();
  resume();
}

// A key never passes from one slot to another without being absent in between, so its buckets need not be
// read at one time.
void Get::read_overflow_bucket() {
  look_ = Look::kOverflow;
  Round& round = new_round();
  candidate_.index = route().layout.buckets(hash_).back();
  round.read_in_place(home(), route().slot_address(candidate_.index), kBucketSlots * kWordBytes, slots_[0]);
  extras_->anchors.read(round, home(), route(), hash_);
  if (is_for_transaction()) read_horizon(round);
  await_home<&Get::after_slots>();
}

// No slot that was read holds the key.
void Get::conclude_absent() {
  if (look_ == Look::kRemembered) {
    cluster().hints().forget(hash_);
    return resume();
  }
  if (look_ == Look::kBuckets && has_overflow_bucket(route().layout.buckets(hash_)))
    return read_overflow_bucket();
  Findings& findings = extras_->findings;
  if (findings.unreadable) return retry();
  if (findings.damaged || findings.lost) {
    for (const SlotAt seen : findings.neighbours) {
      if (extras_->anchors.only_seems_lost(seen, hash_.fingerprint())) findings.damaged = seen.index;
    }
    job().delay = report_slot(shard(), route(), findings.damaged);
    return retry();
  }
  if (party().doubts_absence(key())) {
    job().delay = cause_of_doubt(shard(), key());
    return retry();
  }
  std::vector<SlotAt> strays;
  std::ranges::remove_copy_if(findings.neighbours, std::back_inserter(strays),
                              [&](SlotAt seen) { return extras_->anchors.vouch_for(seen); });
  findings.neighbours.clear();
  if (!strays.empty())
    return detour<&Get::after_strays>(check_strays(shard(), shared_route(), job(), std::move(strays)));
  if (awaits_standbys<&Get::conclude_absent>(Trust::kLease)) return;
  // Another cluster, or another table, starts its versions afresh, as far as the sum can tell.
  const Epoch since = route().layout.index().part_for(hash_).epoch;
  const uint64_t origin = mix(shard().geometry().cluster_id + shard().view().losses_accepted + mix(since))
                          << 33;
  const tessera_version stamp{.number = origin + findings.version_sum + 1};
  if (is_for_transaction()) return end_sight({}, stamp);
  answer({.status = kAbsent.status,
          .version = extras_->known_version ? stamp : tessera_version{},
          .message = kAbsent.message});
}

void Get::after_strays(Fetch fetch) {
  if (fetch == Fetch::kFound) return conclude_absent();
  fetch == Fetch::kChanged ? resume() : retry();
}

}  // namespace tessera
