// A shard's voters are the servers that must hear of a view before anybody acts on it.
//
// Any two majorities of the voters share a server. So a keeper that has taken over a majority learns of every
// view that was ever acted on, whatever etcd says, and a client that hears from a majority learns that its
// view has been replaced.
//
// A group of at most 2m servers has no majority left after m losses. There etcd holds the missing votes, so
// two quorums may share nothing but etcd, and an old copy of etcd must not cast them again. A member that is
// restored is a new process, so the votes belong to a majority of the processes that the view names. Naming
// others is a change of voters.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/check.h"

namespace tessera {

// What may fail as one, a server or a rack, has this weight. The servers of a rack share it, and every
// number up to 16 divides it.
constexpr uint32_t kWholeVote = 720720;
// One voter has this much more, which breaks ties.
constexpr uint32_t kCastingVote = 1;
// Stands for etcd. No member has this id.
constexpr uint32_t kEtcdVoter = 0;

// One run of a member of etcd, known by the member's id and the time at which its process started.
using EtcdRun = uint64_t;

// What a member of etcd has shown of itself.
struct EtcdSighting {
  // Allows for clocks that are a little off.
  static constexpr int64_t kMostLagMs = 3000;

  EtcdRun run = 0;
  int64_t latest_ms = 0;  // The most that its clock can have shown when the look began.
  size_t members_up = 1;  // Itself, and those that it is connected to.

  // A snapshot of a machine's memory brings back a run, but with the clock that it had then. Setting that
  // clock makes it another run, since the kernel gives a start time as an offset from the present.
  bool is_behind(int64_t cluster_ms_at_look) const {
    return latest_ms + kMostLagMs < cluster_ms_at_look && !TESSERA_MUTANT(etcd_from_the_past_votes);
  }
};

// The runs of those that are not behind, in order.
inline std::vector<EtcdRun> runs_of(std::span<const EtcdSighting> members, int64_t cluster_ms_at_look) {
  std::vector<EtcdRun> runs;
  for (const EtcdSighting& member : members) {
    if (!member.is_behind(cluster_ms_at_look)) runs.push_back(member.run);
  }
  std::ranges::sort(runs);
  return runs;
}

inline size_t count_named(std::span<const EtcdRun> runs, std::span<const EtcdRun> named) {
  return std::ranges::count_if(named, [&](EtcdRun run) { return std::ranges::count(runs, run) != 0; });
}

// One named run would not do. It may have been cut off, and follow members that were restored since.
inline bool are_most_of(std::span<const EtcdRun> runs, std::span<const EtcdRun> named) {
  return 2 * count_named(runs, named) > named.size();
}

struct Voter {
  uint32_t member = 0;
  uint32_t weight = kWholeVote;

  friend bool operator==(const Voter&, const Voter&) = default;
  void fields(auto& io) { io(member, weight); }
};

// The weight of the voters for whose member id `counts` holds, and of the others.
class Tally {
 public:
  Tally(std::span<const Voter> voters, auto counts, bool counts_etcd = true) {
    for (const Voter& voter : voters)
      ((voter.member == kEtcdVoter ? counts_etcd : counts(voter.member)) ? present_ : absent_) +=
          voter.weight;
  }

  bool is_unanimous() const { return absent_ == 0; }
  bool is_quorum() const { return present_ > absent_; }

 private:
  uint64_t present_ = 0;
  uint64_t absent_ = 0;
};

}  // namespace tessera
