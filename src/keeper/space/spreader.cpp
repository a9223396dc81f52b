#include "keeper/space/spreader.h"

#include <bit>

#include "format/archive.h"
#include "keeper/space/placement.h"

namespace tessera {

uint32_t homes_for_writers(const View& view, uint64_t writers, uint32_t writers_per_home) {
  if (writers_per_home == 0 || writers <= writers_per_home) return 1;
  return static_cast<uint32_t>(std::min<uint64_t>({std::bit_ceil(divide_up(writers, writers_per_home)),
                                                   shards_in_group(view), group_of(view).listed.size()}));
}

uint32_t next_homes(const View& view, uint32_t homes) {
  return std::min<uint32_t>(2 * homes, group_of(view).listed.size());
}

// Every move and failover cuts clients, and each must not count again under its next connection. So a count
// takes only chunks that were opened during it, by connections that were made before it.
void Spreader::count_writers(const ChunkTable& table) {
  const Time now = owner_.env().now();
  if (owner_.context().settings.writers_per_home == 0 || now < next_look_) return;
  // A flood has the table read every few milliseconds, but a writer nearly always has some chunk open.
  next_look_ = now + (owner_.tuning().open_chunk_ms * 1ms / 30);
  if (std::exchange(home_, owner_.home().salt) != owner_.home().salt) {
    newest_connection_ = 0;
    count_ = {};
  }
  if (count_.table.empty() || now - count_.since >= 2 * owner_.tuning().open_chunk_ms * 1ms) {
    writers_ = count_.connections.size();
    count_ = {.since = now, .table = table, .newest_connection = newest_connection_};
  }
  count_.table.resize(table.size());
  for (size_t unit = 0; unit < table.size(); ++unit) {
    const ChunkEntry entry(table[unit]);
    if (!entry.open() || entry.units() == 0) continue;
    newest_connection_ = std::max(newest_connection_, entry.connection());
    if (table[unit] != count_.table[unit] && entry.connection() <= count_.newest_connection)
      count_.connections.insert(entry.connection());
  }
}

uint32_t Spreader::homes_wanted() const {
  const View& view = owner_.view();
  uint32_t homes = std::max(owner_.tuning().homes,
                            homes_for_writers(view, writers_, owner_.context().settings.writers_per_home));
  while (!budget_.has_room_with_homes(homes) && next_homes(view, homes) > homes)
    homes = next_homes(view, homes);
  return homes;
}

bool Spreader::due() const {
  if (owner_.env().now() < next_try_ || homes_wanted() <= owner_.tuning().homes) return false;
  const auto health = owner_.context().board.read();
  return owner_.certain() && health->in_touch && !health->doubted &&
         health->spec.serial == owner_.view().spec.serial;
}

Task<bool> Spreader::spread() {
  const uint32_t homes = homes_wanted();
  const std::string reason = budget_.has_room_with_homes(owner_.tuning().homes)
                                 ? "has " + std::to_string(writers_) + " writers"
                                 : "is filling up";
  writers_ = 0;
  next_try_ = owner_.env().now() + 1s;
  Coordinator& coordinator = owner_.context().coordinator;
  const auto entries = co_await coordinator.list(kSpecKey);
  auto spec = entries ? archive::decode<Spec>(value_of(*entries)) : std::nullopt;
  // Only over the spec that this shard follows. A higher serial on any other could hide that etcd went back.
  if (!spec || spec->serial != owner_.view().spec.serial) co_return true;
  ++spec->serial;
  spec->tuning.homes = homes;
  if (co_await coordinator.commit(kSpecKey, archive::encode(*spec), value_of(*entries)))
    owner_.log(Severity::kInfo, reason + ", so `homes` is now " + std::to_string(homes));
  co_return true;
}

}  // namespace tessera
