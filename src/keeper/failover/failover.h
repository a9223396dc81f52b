// Changes which copies a shard has: after a loss, for a planned move, and to create it.
#pragma once

#include "base/check.h"
#include "keeper/failover/lapse.h"
#include "keeper/failover/log_transfer.h"
#include "keeper/index/resizer.h"
#include "keeper/shard_term.h"
#include "keeper/space/log_sizer.h"
#include "keeper/split/splitter.h"

namespace tessera {

struct Change {
  std::optional<Copy> home;               // It may be a retired copy. Empty starts the shard afresh.
  std::vector<Copy> standbys;             // That are kept.
  std::vector<uint32_t> replicas;         // Members that may take a new copy, the best first.
  size_t wanted = 0;                      // New copies.
  bool forced = false;                    // The shard cannot serve without it.
  bool can_wait = false;                  // It only puts the copies in better places,
  MovePermit::Precondition precondition;  // and begins only if this still holds.
  std::vector<Lapse> lapses;              // Of the copies that are kept.
  bool mends_home = false;                // The home stays, and a replay repairs its damaged slots.
  Resizer* resizer = nullptr;             // It has a new index ready for the copies, which all stay.
  LogSizer* log_sizer = nullptr;          // It gives their logs another size.
  Splitter* splitter = nullptr;           // It gives half of each copy to a new shard.
  std::function<Task<>()> while_sealed;   // It runs while nothing can change.
  // See LogFolder::last_seen(). A failover takes out each table that it may change.
  std::map<uint64_t, ChunkTable>* last_seen = nullptr;

  // Whether it leaves copies on two servers, given that many new ones. A planned move may have put a standby
  // beside the home, where it protects nothing.
  bool survives_a_crash(size_t new_copies) const {
    const auto elsewhere = [&](const Copy& standby) {
      return standby.member != home->member || TESSERA_MUTANT(one_server);
    };
    return home ? new_copies > 0 || std::ranges::any_of(standbys, elsewhere) : new_copies > 1;
  }
};

// What an interrupted failover leaves to the next try. The logs are sealed, so it holds for as long as the
// shard stays in the epoch of that try's fence, which has never been active.
struct Headway {
  Epoch epoch{};
  std::vector<Copy> fresh;  // Its new copies, which no view need name.
  // The salts of the transfer's ends.
  uint64_t source = 0;
  std::set<uint64_t> receivers;
  std::optional<Shortcuts> shortcuts;
  Transferred log;
};

// No copy that is up could become the home.
bool is_stranded(const View& view);

// The next change that the view calls for, if any. With `new_home`, a standby is to replace the home. With
// `has_lapsed`, the shard must be fenced even if its copies stay. A planned move does without the members
// that have no room for a new copy.
using HasRoom = std::function<bool(uint32_t member)>;
std::optional<Change> plan_change(const View& view, uint32_t homes, bool new_home, bool has_lapsed,
                                  const HasRoom& has_room);

// The next step of a move of one standby to that site, which frees its room for a shard that cannot serve.
std::optional<Change> plan_to_make_way(const View& view, uint32_t site, const HasRoom& has_room);

// `next` is the view with its members brought up to date.
Task<CommitResult> reconfigure(ShardTerm& owner, SegmentTable& segments, Extents& extents, View next,
                               Change change, Headway& headway);

}  // namespace tessera
