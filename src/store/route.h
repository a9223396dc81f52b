// One active epoch of a shard, as a client uses it.
#pragma once

#include "format/layout.h"
#include "store/peers.h"

namespace tessera {

// A point in one client's history. The order is exact even when the clock is not.
struct Moment {
  Time time;
  uint64_t order = 0;
};

// One copy of a shard, and how to reach it.
struct Site {
  Peer* peer;
  Copy copy;
  Word mask;
};

struct Route {
  Route(Env& env, const View& view)
      : epoch(view.epoch),
        replayed_epoch(view.replayed_epoch),
        layout(view.geometry(), view.levels),
        checked(env) {}

  const Site& home() const { return sites.front(); }
  std::span<const Site> standbys() const { return std::span(sites).subspan(1); }
  uint64_t slot_address(uint32_t index) const { return layout.locate(home().copy, layout.slot(index)); }
  Word stored(Slot slot) const { return slot.word() ^ home().mask; }
  Slot loaded(Word word) const { return Slot(word ^ home().mask); }

  uint32_t epoch;
  uint32_t replayed_epoch;
  CopyLayout layout;
  std::vector<Site> sites;

  Moment confirmed;  // When the latest READs were sent that every standby answered with this epoch.
  Moment checking;   // When the latest check began, if it is still under way.
  Signal checked;
};

}  // namespace tessera
