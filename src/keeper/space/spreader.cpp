#include "keeper/space/spreader.h"

#include <bit>

#include "format/archive.h"
#include "format/vote_only.h"
#include "keeper/space/placement.h"

namespace tessera {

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
  for (size_t unit = 0; unit < table.size(); ++unit) {
    const ChunkEntry entry(table[unit]);
    if (!entry.open() || entry.units() == 0) continue;
    newest_connection_ = std::max(newest_connection_, entry.connection());
    if (table[unit] != count_.table[unit] && entry.connection() <= count_.newest_connection)
      count_.connections.insert(entry.connection());
  }
}

// It doubles, because each change of the setting moves most shards.
uint32_t Spreader::homes_wanted() const {
  const uint32_t writers_per_home = owner_.context().settings.writers_per_home;
  if (writers_per_home == 0 || writers_ <= writers_per_home) return 1;
  const View& view = owner_.view();
  const uint64_t servers = std::ranges::count_if(view.spec.servers, [&](const ServerSpec& server) {
    return server.group == view.spec.shard_groups[view.shard] && !only_votes(server);
  });
  return static_cast<uint32_t>(std::min<uint64_t>(
      {std::bit_ceil(divide_up(writers_, writers_per_home)), shards_in_group(view), servers}));
}

bool Spreader::due() const {
  if (homes_wanted() <= owner_.tuning().homes) return false;
  const auto health = owner_.context().board.read();
  return owner_.certain() && health->in_touch && !health->doubted &&
         health->spec.serial == owner_.view().spec.serial;
}

Task<bool> Spreader::spread() {
  const uint32_t homes = homes_wanted();
  const size_t writers = std::exchange(writers_, 0);
  Coordinator& coordinator = owner_.context().coordinator;
  const auto entries = co_await coordinator.list(kSpecKey);
  auto spec = entries ? archive::decode<Spec>(value_of(*entries)) : std::nullopt;
  // Only over the spec that this shard follows. A higher serial on any other could hide that etcd went back.
  if (!spec || spec->serial != owner_.view().spec.serial) co_return true;
  ++spec->serial;
  spec->tuning.homes = homes;
  if (co_await coordinator.commit(kSpecKey, archive::encode(*spec), value_of(*entries)))
    owner_.log(Severity::kInfo,
               "has " + std::to_string(writers) + " writers, so `homes` is now " + std::to_string(homes));
  co_return true;
}

}  // namespace tessera
