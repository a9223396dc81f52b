#include "migrate/tessera_feed.h"

namespace tessera::migrate {

TesseraFeed::TesseraFeed(const ClientSettings& settings)
    : connection_(settings),
      shards_(connection_.cluster.geometry().shards),
      recorder_(connection_, 1, {}, [this](backup::BlockBuilder& block) { take(block); }) {}

// A key for which a resize brought no move has changed or gone.
void TesseraFeed::drop_unmoved(Generations& shard) {
  for (auto& [slot, key] : std::exchange(shard.earlier, {}).by_slot) changed_.push_back(std::move(key));
}

void TesseraFeed::take(backup::BlockBuilder& block) {
  Generations& shard = shards_[block.shard()];
  if (shard.now.generation != block.generation()) {
    drop_unmoved(shard);
    shard.earlier = std::exchange(shard.now, {.generation = block.generation()});
  }
  for (const backup::Move move : block.moves()) {
    shard.now.by_slot[move.to] = std::move(shard.earlier.by_slot.at(move.from));
    shard.earlier.by_slot.erase(move.from);
    if (shard.earlier.with_intents.contains(move.from)) shard.now.with_intents.insert(move.to);
  }
  ShardKeys& keys = shard.now;
  for (const backup::Entry& entry : block.view_entries()) {
    if (auto old = keys.by_slot.extract(entry.slot); old && (old.mapped() != entry.key || entry.key.empty()))
      changed_.push_back(std::move(old.mapped()));
    keys.with_intents.erase(entry.slot);
    if (entry.item.state == backup::State::kEmpty) continue;
    changed_.push_back(keys.by_slot[entry.slot] = entry.key);
    if (entry.intent) keys.with_intents.insert(entry.slot);
  }
  block = backup::BlockBuilder(block.shard(), block.generation());
}

Feed::News TesseraFeed::poll() {
  recorder_.advance(25ms);  // A cutover waits for this.
  // A restore is still to come, and the other store may be the best copy until then.
  if (std::ranges::any_of(recorder_.standings(), &backup::Follower::Standing::losses_open)) return {};
  const bool complete = !recorder_.find_laggard() && recorder_.catch_up() && recorder_.unreadable_keys() == 0;
  for (Generations& shard : shards_) {
    drop_unmoved(shard);
    for (const uint32_t slot : shard.now.with_intents) changed_.push_back(shard.now.by_slot.at(slot));
  }
  std::ranges::sort(changed_);
  changed_.erase(std::ranges::unique(changed_).begin(), changed_.end());
  return {std::exchange(changed_, {}), complete};
}

}  // namespace tessera::migrate
