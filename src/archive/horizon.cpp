#include "archive/horizon.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tessera::archiver {
namespace {

constexpr size_t kMostPasses = 1024;

}  // namespace

const Horizon::Pass* Horizon::Track::ceiling() const {
  const size_t back = shard.entangled != 0 ? 2 : 1;
  return passes.size() >= back ? &passes[passes.size() - back] : nullptr;
}

const Horizon::Pass* Horizon::Track::last_before(Time time) const {
  const auto later = std::ranges::lower_bound(passes, time, {}, &Pass::arrived);
  return later != passes.begin() ? &*std::prev(later) : nullptr;
}

void Horizon::note(const Source& source, const BatchHeader& last, uint64_t base, const Progress& progress,
                   Time arrived) {
  Track& track = tracks_[source.slice.shard];
  // An old copy of etcd has undone a split, so the children will not be heard from again.
  if (source.slice.splits < track.shard.slice.splits && !TESSERA_MUTANT(line_awaits_lost_children)) {
    std::erase_if(tracks_, [&](const auto& each) {
      const auto& [id, other] = each;
      if (id == source.slice.shard || !source.slice.contains(other.shard.slice)) return false;
      entangled_ -= other.shard.entangled;
      awaited_ -= other.awaited;
      return true;
    });
  }
  track.prefixes = source.prefixes;
  // Frames that are sent again would look like new ones, so they must lie before a line's start.
  // And a line's term says by whose clock its passes were numbered.
  if (track.shard.stream != last.stream || track.shard.term != last.author.term ||
      (progress.pass != 0 && track.rewinds != progress.rewinds))
    track.passes.clear();
  const uint32_t entangled = last.has(BatchHeader::kEntangled) || progress.entangled != 0 ? 1 : 0;
  const uint32_t awaited = progress.awaited != 0 ? 1 : 0;
  entangled_ += entangled - track.shard.entangled;
  awaited_ += awaited - std::exchange(track.awaited, awaited);
  track.shard = {.slice = source.slice,
                 .entangled = entangled,
                 .term = last.author.term,
                 .stream = last.stream,
                 .last_batch = last.number};
  track.has_base = base != 0;
  if (base == 0 || progress.pass < base ||
      (!track.passes.empty() && progress.pass <= track.passes.back().number))
    return;
  track.rewinds = progress.rewinds;
  // Another shard is out. The oldest are those of the last line, and the newest will be those of the next.
  if (track.passes.size() == kMostPasses) track.passes.erase(track.passes.begin() + (kMostPasses / 2));
  track.passes.push_back({progress.pass, progress.began, arrived});
}

std::optional<Line> Horizon::find_line() {
  // Moves `began` up to when the first of these passes began.
  const auto follow = [&](Time& began, auto pass_of) {
    Time first = Time::max();
    for (const auto& [id, track] : tracks_) {
      const Pass* pass = pass_of(track);
      if (pass == nullptr) return false;
      first = std::min(first, pass->began);
    }
    began = std::max(began, first);
    return true;
  };
  const auto floor_of = [&](const Track& track) { return track.last_before(ceilings_began_); };
  std::vector<HashSlice> slices;
  slices.reserve(tracks_.size());
  for (const auto& [id, track] : tracks_) {
    // While the prefixes change, one stream may lack the other half of what another has.
    if (track.prefixes != tracks_.begin()->second.prefixes && !TESSERA_MUTANT(line_mixes_prefixes))
      return std::nullopt;
    slices.push_back(track.shard.slice);
  }
  if (slices.empty() || !cover_roots(slices, slices.front().roots) ||
      !follow(ceilings_began_, std::mem_fn(&Track::ceiling)) || !follow(floors_began_, floor_of))
    return std::nullopt;
  Line line;
  for (auto& [id, track] : tracks_) {
    const Pass* start = track.last_before(floors_began_);
    if (start == nullptr) return std::nullopt;
    Line::Shard& shard = line.shards.emplace_back(track.shard);
    shard.start = start->number;
    shard.floor = floor_of(track)->number;
    shard.ceiling = track.ceiling()->number;
    shard.top = track.passes.back().number;
    while (track.passes.front().number < shard.start) track.passes.pop_front();
  }
  return line;
}

bool Horizon::has_outgrown(const Line& line) const {
  bool lacks_one = false;
  for (const auto& [id, track] : tracks_) {
    if (!track.has_base) return false;
    lacks_one = lacks_one || line.find(id) == nullptr || line.find(id)->stream != track.shard.stream;
  }
  return lacks_one;
}

}  // namespace tessera::archiver
