// Puts each block where it belongs. It rebuilds those of lost servers, takes them off draining ones and
// out of the room that is kept for copies, keeps a segment's apart, and evens out the servers. No address
// changes, so the index is not touched.
#pragma once

#include <list>

#include "keeper/compaction/segment_walk.h"
#include "keeper/space/block_maker.h"
#include "keeper/space/extents.h"
#include "keeper/space/loan.h"
#include "keeper/space/placement.h"
#include "keeper/space/relapses.h"

namespace tessera {

class Rebuilder {
 public:
  Rebuilder(ShardOwner& owner, SegmentTable& segments, Extents& extents)
      : owner_(owner), segments_(segments), extents_(extents) {}

  // Lists the misplaced blocks afresh, by the extent tables as they were last read.
  void plan();
  uint64_t bytes_to_move() const;
  // When the next step may begin, or Time::max().
  Time due() const;
  // Copies for a fraction of a second. A block may take many steps.
  Task<bool> move_more();
  // What it has fallen short of its reserve so far is not made up for.
  void forgive_arrears() { reserve_.forgive(); }
  // The segments in which it has met damage since the last call. It leaves their repair to a scrub.
  std::set<uint32_t> take_suspects() { return std::exchange(suspects_, {}); }

 private:
  struct Block {
    uint32_t segment;
    uint32_t column;
    bool lost;
    uint64_t bytes;
    int64_t spare = 0;  // How many more blocks its segment can lose until this one is rebuilt.
    bool is_data = false;
  };
  // A block on its way to a new extent.
  // NOLINTNEXTLINE(bugprone-exception-escape): moving a Segment never allocates.
  struct Transfer {
    Block block;
    Segment source;
    Time began;
    Column target;
    uint64_t next = 0;  // The parts before this are written, once a step has ended.
    bool good = true;
    bool decodes = false;
    std::unique_ptr<BlockMaker> maker;
    std::unique_ptr<SegmentWalk> walk;  // It starts over if that has met damage.
    std::unique_ptr<Loan> loan;
    Duration worked{0};
  };
  using Free = std::map<uint32_t, uint64_t>;

  // `leaving` is how many blocks are already planned to leave the column's server.
  std::optional<uint32_t> better_place(const Segment& segment, uint32_t column, const Free& free,
                                       const Roles& roles, uint64_t leaving = 0) const;
  void note_losses();
  // Fills the queue, and returns the room that blocks which found no place are waiting for.
  Free queue_moves();
  void ask_for_room(const Segment& segment, uint32_t column, const Free& free, const Roles& roles,
                    Free& wanted) const;
  bool is_awaited(const SegmentState& state, uint32_t column) const;
  void sort_queue();
  Task<> hear_readers();
  std::vector<const Transfer*> under_way() const;
  Task<> work(std::optional<Transfer>& transfer, Scratch& scratch, bool& good);
  Task<bool> begin(std::optional<Transfer>& transfer);
  Task<> make_part(Transfer& transfer, Scratch& scratch);
  Task<BlockMaker::Result> catch_up(Transfer& transfer, Flow flow);
  Task<> repair_part(Transfer& transfer, Scratch& scratch);
  bool step_goes_on() const;
  bool is_wanted(Transfer& transfer);
  Task<bool> end(std::optional<Transfer>& transfer);

  // These are in rebuild_loans.cpp.
  bool may_lend() const;
  Task<bool> tend_loans();
  Task<bool> lend(std::optional<Transfer>& transfer);
  Task<bool> collect(std::optional<Transfer>& transfer);
  Task<bool> take_back(std::optional<Transfer>& transfer, bool idle);
  void post_notices();

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  std::vector<uint32_t> foreigners_;  // As of the last plan, which each new view renews.
  bool has_loss_ = false;             // Likewise. A server is missing, or a block.
  Free wanted_;  // So many blocks should leave each of these full servers, to let more urgent ones in.
  std::vector<Block> queue_;  // The most urgent last.
  // One is copied while the other takes its extent or is entered in the tables.
  std::array<std::optional<Transfer>, 2> transfers_;
  std::array<Scratch, 2> scratches_;
  std::list<std::optional<Transfer>> lent_;  // The most urgent first.
  std::set<uint32_t> noticed_;               // The members that show a notice of offers.
  Duration longest_own_block_{0};            // Of this rebuild. It tells how long to wait for a helper.
  std::map<uint32_t, uint64_t> reads_;       // By segment, how often clients have named it as much read.
  Relapses relapses_;
  std::set<uint32_t> suspects_;
  Time planned_at_;
  uint64_t step_limit_ = 0;  // In bytes.
  RebuildRates rates_;       // As of the last plan, if that has found lost blocks.
  RebuildReserve reserve_;
  std::optional<Time> lost_since_;
  uint64_t rebuilt_bytes_ = 0;  // Since then.
  uint64_t step_bytes_ = 0;     // Of the step that is under way, or of the last.
  Time step_began_;
  Time step_ended_;
};

}  // namespace tessera
