#include "client/read/outage.h"

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

// Servers that are silent may only be paused. Their loss is reported once it has lasted this long.
constexpr Duration kLostAfter = 3s;
constexpr Duration kRollCallTime = 1s;

// Whether the member's process has ended, and its memory with it.
bool has_ended(Shard& shard, uint32_t id) {
  const Member* member = shard.view().member(id);
  if (member == nullptr || member->up) return member == nullptr;
  const Link::Fault fault = shard.cluster().peers().at(member->address, member->incarnation).link().fault();
  return fault == Link::Fault::kRefused || fault == Link::Fault::kRestarted;
}

bool index_is_gone(Shard& shard) {
  const auto ended = [&](const Copy& copy) { return has_ended(shard, copy.member); };
  return shard.view().stranded && !shard.view().unproven && std::ranges::all_of(shard.view().copies, ended);
}

// Why a stranded shard waits although its data may all be there. Null if there is no such reason.
const char* reason_to_hope(Shard& shard) {
  if (shard.view().unproven)
    return "this key's shard waits for the operator, since most of its servers have restarted or died";
  // A keeper that is cut off marks healthy servers down, unless another keeper vouches for them.
  return shard.hears_a_dropped_copy() ? "this key's shard waits for a keeper that reaches its servers"
                                      : nullptr;
}

// Whether a server that is up has no later view. A client that was idle may have missed a whole restore.
Task<bool> view_is_current(Shard& shard) {
  const View& view = shard.view();
  const uint64_t revision = view.revision;
  if (view.members.empty()) co_return false;
  Link* link = shard.if_up(view.members[shard.cluster().random().below(view.members.size())].id);
  if (link == nullptr) co_return false;
  Signs signs;
  Round round;
  shard.read_signs(round, *link, signs);
  co_return (co_await round) && signs.epoch.revision == revision&& shard.view().revision == revision;
}

}  // namespace

bool record_is_gone(Shard& shard, Slot slot) {
  const Segment& segment = *shard.known_segments().find(segment_place(shard.geometry(), slot.address()).id);
  return !segment.decodable([&](uint32_t id) { return !has_ended(shard, id); });
}

Task<bool> is_gone(Shard& shard) {
  // Servers that the shard has left keep a view from before the restore, so one server's word is not enough.
  const auto gated = [&] { return is_shut_out(shard.cluster().settings(), shard.view()); };
  if (gated() && !shard.view().stranded)
    co_return co_await shard.view_is_latest(shard.cluster().env().now() + kRollCallTime) && gated();
  // Some of the members that it draws are down.
  for (int tries = 0; tries < 4 && index_is_gone(shard); ++tries) {
    if (co_await view_is_current(shard)) co_return true;
  }
  co_return false;
}

bool is_shut_out(const ClientSettings& settings, const View& view) {
  if (!settings.restores) return view.awaits_restore();
  return std::max(view.losses_accepted, view.loss.number) > settings.last_loss ||
         (settings.replaces && !view.awaits_restore()) ||
         ((settings.replaces || settings.refills) && settings.load != 0 && settings.load != view.spec.load &&
          !TESSERA_MUTANT(restores_mix));
}

bool doubts_absence(Shard& shard, Bytes key) {
  return shard.view().doubts_absence_of(key) && !shard.cluster().settings().restores;
}

Cause cause_of_doubt(Shard& shard, Bytes key) {
  constexpr Cause kMayBeLost{TESSERA_LOST,
                             "the key may be among those that were lost, until a restore has finished",
                             Cause::Kind::kRecordGone};
  return doubts_absence(shard, key) && !shard.view_is_behind() ? kMayBeLost : kNoAnswer;
}

bool is_hopeless(Shard& shard, Job& job) {
  if (job.delay.kind == Cause::Kind::kRecordGone) return true;
  if (const char* reason = shard.view().stranded ? reason_to_hope(shard) : nullptr) {
    job.delay = {TESSERA_UNAVAILABLE, reason};
    job.lost_since.reset();
    return false;
  }
  if (shard.view().stranded)
    job.delay = {TESSERA_LOST, "no server that is up has this key's index and log intact"};
  if (!std::exchange(job.met_loss, false) && !shard.view().stranded) {
    job.lost_since.reset();
    return false;
  }
  const Time now = shard.cluster().env().now();
  if (!job.lost_since) job.lost_since = now;
  return job.delay.status == TESSERA_LOST && job.setbacks > 8 && now - *job.lost_since > kLostAfter;
}

}  // namespace tessera
