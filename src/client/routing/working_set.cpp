// Which of a shard's memory nearly every batch touches. See base/working_set.h.
#include "client/routing/shard.h"

namespace tessera {

void Shard::list_memory(WorkingSet& set) const {
  const auto add_start_of = [&](const auto& items) {
    set.add(static_cast<const void*>(items.data()), std::min<size_t>(std::span(items).size_bytes(), 512));
  };
  set.add(this);
  add_start_of(up_);
  if (!route_) return;
  set.add(route_.get());
  add_start_of(route_->replicas);
  add_start_of(route_->layout.index().parts());
  add_start_of(route_->layout.index().parts_by_stride());
  for (const Replica& replica : route_->replicas) {
    add_start_of(replica.copy.extents);
    set.add(replica.peer);
  }
  set.add(route_->home().stamps);
}

}  // namespace tessera
