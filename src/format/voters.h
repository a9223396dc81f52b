// A shard's voters are the servers that must hear of a view before anybody acts on it.
//
// Any two majorities of the voters share a server. So a keeper that has taken over a majority learns of every
// view that was ever acted on, whatever etcd says, and a client that hears from a majority learns that its
// view has been replaced.
//
// Whatever loss a group's data survives must leave such a majority. A group that is too small for that adds
// servers that only vote. See format/vote_only.h.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/check.h"

namespace tessera {

// No server weighs more than this. The servers of a rack may share it, and every number up to 16 divides it.
constexpr uint32_t kWholeVote = 720720;
// One voter has this much more, which breaks ties.
constexpr uint32_t kCastingVote = 1;
// Keepers of 0.3 listed etcd under this id among the voters of a small group. No member has it, so it is
// absent from every tally, and the next change of voters drops it.
constexpr uint32_t kRetiredVoter = 0;

struct Voter {
  uint32_t member = 0;
  uint32_t weight = kWholeVote;

  friend bool operator==(const Voter&, const Voter&) = default;
  void fields(auto& io) { io(member, weight); }
};

// What racks with so many servers weigh, if none weighs more than `limit`.
inline uint64_t weight_of_racks(std::span<const uint32_t> sizes, uint64_t limit) {
  uint64_t total = 0;
  for (const uint64_t size : sizes) total += std::min(size * kWholeVote, limit);
  return total;
}

// The most that one of these racks may weigh. If the group weighs over 2m votes and no rack over m / r, then
// any m servers and any r racks are a minority. This is the limit for the highest such r, if there is one.
inline uint64_t limit_of_a_rack(std::span<const uint32_t> sizes, uint32_t m) {
  const uint64_t losable = uint64_t{m} * kWholeVote;
  for (uint32_t racks = m; racks > 0; --racks) {
    if (weight_of_racks(sizes, losable / racks) > 2 * losable) return losable / racks;
  }
  return UINT64_MAX;
}

// The weight of the voters for whose member id `counts` holds, and of the others.
class Tally {
 public:
  Tally(std::span<const Voter> voters, auto counts) {
    for (const Voter& voter : voters) (counts(voter.member) ? present_ : absent_) += voter.weight;
  }

  bool is_unanimous() const { return absent_ == 0; }
  bool is_quorum() const { return present_ + (TESSERA_MUTANT(etcd_votes) ? kWholeVote : 0) > absent_; }

 private:
  uint64_t present_ = 0;
  uint64_t absent_ = 0;
};

}  // namespace tessera
