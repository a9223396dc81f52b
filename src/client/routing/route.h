// One active epoch of a shard, as a client uses it. Gets also use one during the planned pause that ends it.
#pragma once

#include "base/check.h"
#include "client/routing/replica_set.h"
#include "format/layout.h"

namespace tessera {

// One copy of a shard, and how to reach it.
struct Replica {
  Peer* peer;  // It never dials: see ReplicaSet.
  EpochPoll* epochs;
  EpochPoll* stamps;
  Copy copy;
  Word mask;
};

struct Route {
  Route(const View& view, std::shared_ptr<ReplicaSet> its_servers)
      : epoch(view.epoch),
        replayed_epoch(view.replayed_epoch),
        index_in_parts(!view.index_parts.empty()),
        whole_rehashes(view.rehashes - view.rehashes_of_parts),
        slice(view.slice()),
        layout(view),
        servers(std::move(its_servers)) {
    for (const Copy& copy : view.copies) {
      const ReplicaSet::Server& server = servers->server(*view.member(copy.member));
      replicas.push_back({server.vetted.get(), server.epochs.get(), server.stamps.get(), copy, copy.mask()});
    }
  }

  // A log grows within an epoch, and by other extents if etcd has lost the first try.
  bool has_the_log_of(const View& view) const {
    const auto has_extents = [](const Replica& replica, const Copy& copy) {
      return replica.copy.extents == copy.extents || TESSERA_MUTANT(logs_of_one_size_are_alike);
    };
    return layout.log_bytes() == view.log_bytes() && std::ranges::equal(replicas, view.copies, has_extents);
  }

  const Replica& home() const { return replicas.front(); }
  std::span<const Replica> standbys() const { return std::span(replicas).subspan(1); }
  RegionOffset slot_address(SlotIndex index) const { return layout.locate(home().copy, layout.slot(index)); }
  RegionOffset anchor_address(SlotIndex index) const {
    return layout.locate(home().copy, layout.anchor(index));
  }
  std::optional<RegionOffset> deed_address(SlotIndex index) const {
    return layout.has_deed(index) ? std::optional(layout.locate(home().copy, layout.deed(index)))
                                  : std::nullopt;
  }
  // See IndexMap::epoch_of. A number from an earlier route means the same slot only if this agrees.
  std::optional<Epoch> epoch_of(SlotIndex index) const { return layout.index().epoch_of(index); }
  // Adds the READs of a range of one copy to a round.
  void read(Round& round, const Replica& replica, CopyOffset offset, MutableBytes into) const {
    Link& link = replica.peer->link();
    layout.for_each_part(replica.copy, offset, into.size(),
                         [&](RegionOffset at, uint64_t done, uint64_t length) {
                           round.read(link, at, into.subspan(done, length));
                         });
  }
  Word stored(Slot slot) const { return slot.word() ^ home().mask; }
  Slot loaded(Word word) const { return Slot(word ^ home().mask); }

  Epoch epoch;
  Epoch pause{};  // Set in a route that is only for gets: the epoch of the pause.
  Epoch replayed_epoch;
  bool index_in_parts;
  uint32_t whole_rehashes;  // Those that found it as one table.
  HashSlice slice;
  CopyLayout layout;
  std::shared_ptr<ReplicaSet> servers;
  std::vector<Replica> replicas;

  // When the latest READs were sent that every standby answered with this epoch.
  mutable Moment confirmed;
  mutable std::optional<uint64_t> guards_announced_on;  // A connection to the home. See PassWords::guarded.
  bool is_guarded_everywhere = false;                   // This client has raised that flag on every copy.
  int64_t raised_horizon_ms = 0;  // This client has seen every copy's expiry horizon at least here.
};

}  // namespace tessera
