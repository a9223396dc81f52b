#include "keeper/failover/survivors.h"

#include "base/check.h"
#include "keeper/compaction/segment_walk.h"
#include "keeper/repair/losses.h"

namespace tessera {
namespace {

bool is_gone_for_good(const View& view, const SegmentState& state) {
  const auto may_return = [&](uint32_t id) {
    return view.is_up(id) || (view.member(id) != nullptr && !view.loss.lists_member(id) &&
                              !TESSERA_MUTANT(silent_survivors_are_gone));
  };
  return state.given_up || !state.segment.decodable(may_return);
}

}  // namespace

Task<bool> find_survivors(ShardOwner& owner, SegmentTable& segments, Extents& extents,
                          std::set<uint32_t>& ids) {
  Scratch scratch;
  StripeWriter writer(owner, segments, extents, &Report::cleaned_bytes);
  SegmentWalk walk(owner, segments);
  walk.set_hurry(true);
  // If one has been cleaned in its turn, another note says where its records went.
  std::erase_if(ids, [&](uint32_t id) { return segments.find(id) == nullptr; });
  for (const uint32_t id : std::set(ids)) {
    SegmentState* state = segments.find(id);
    if (is_gone_for_good(owner.view(), *state)) continue;
    if (!owner.view().can_decode(state->segment)) {
      TESSERA_PROBE("survivors are out of reach");
      owner.complain("it waits for a server with blocks that its index needs");
      co_return false;
    }
    for (walk.begin(id); !walk.finished(*state);) {
      std::vector<Candidate> records;
      if (co_await walk.read_more(*state, scratch, records) == SegmentWalk::Result::kUnreadable ||
          !co_await writer.take_back(records, std::nullopt))
        co_return false;
    }
    TESSERA_PROBE("survivors found");
    ids.erase(id);
  }
  co_return ids.empty() || co_await write_off_strays(owner, segments);
}

}  // namespace tessera
