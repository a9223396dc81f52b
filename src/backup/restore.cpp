#include "backup/restore.h"

#include <fmt/format.h>

#include <mutex>

#include "admin/room_check.h"
#include "backup/survey.h"

namespace tessera::backup {
namespace {

using Verdict = LostKeys::Verdict;

bool has_keys(Connection& connection) {
  bool found = false;
  visit_records(
      connection, [](Slot /*slot*/) { return true; },
      [&](const Record& record) {
        found = !record.ghost && !record.expired(connection.time_ms());
        return !found;
      });
  return found;
}

void require_room(Connection& connection, Image& image, const RestoreOptions& options) {
  const ClusterStatus status = connection.loop.run(inspect(connection.loop, connection.cluster.settings()));
  // The file's size is an upper bound, which nearly always settles it.
  const uint64_t most_stored = image.bytes() + (image.keys() * kRecordHeaderBytes);
  if (status.verdict.status != TESSERA_OK ||
      !find_lack_of_room(status, DataSize{image.keys(), image.bytes(), most_stored}))
    return;
  DataSize contents{};
  const int64_t now_ms = connection.time_ms();
  for (Block block; image.next(block); check_interruption()) {
    for (const Entry& entry : block.entries) {
      const Item& item = image.item_of(entry);
      if (!options.selection.has(entry.key) || (item.expires_at_ms != 0 && item.expires_at_ms <= now_ms))
        continue;
      ++contents.keys;
      contents.live_bytes += entry.key.size() + item.value.size();
      contents.stored_bytes += Record{.key = entry.key, .value = item.value}.stored_size();
    }
  }
  image.rewind();
  if (const std::optional<std::string> lack = find_lack_of_room(status, contents))
    throw Failure(TESSERA_FULL, "the backup does not fit, so nothing was restored: " + *lack);
}

// A key that was written and deleted after the backup still remembers those writes' ids. They are being
// rolled back, so a request that is sent again must take effect again.
void forget_ids_of_absent_keys(Connection& connection, const Selection& selection) {
  Tally unused;
  Loader loader(connection.cluster.settings(), unused);
  const auto keys = std::make_shared<std::deque<std::string>>();
  std::vector<Loader::Load> loads;
  visit_records(
      connection, [](Slot slot) { return slot.annotated() && slot.expires(); },
      [&](const Record& record) {
        if (record.ghost && !record.request_ids.empty() && selection.has(record.key))
          loads.push_back({.key = keys->emplace_back(record.key), .item = {.state = State::kAbsent}});
        return true;
      });
  loader.add(std::move(loads), keys);
  loader.finish();
}

void load_image(const ClientSettings& settings, Image& image, const RestoreOptions& options, LostKeys& lost,
                bool same_cluster, Tally& tally, std::vector<std::string>& older_keys) {
  std::mutex mutex;
  Crew crew("restoring", image.bytes());
  crew.run(options.threads, [&] {
    Loader loader(settings, tally, [&](Bytes key) {
      const std::scoped_lock lock(mutex);
      older_keys.emplace_back(key);
    });
    for (auto block = std::make_shared<Block>(); !crew.stopping() && image.next(*block);
         block = std::make_shared<Block>()) {
      std::vector<Loader::Load> loads;
      loads.reserve(block->entries.size());
      for (const Entry& entry : block->entries) {
        const Verdict verdict = lost.judge(entry, same_cluster);
        if (!options.selection.has(entry.key) ||
            (options.mode == Mode::kOnlyLost && verdict == Verdict::kNotLost))
          continue;
        loads.push_back({entry.key, image.item_of(entry), entry.request_ids,
                         options.mode == Mode::kOverwrite || verdict == Verdict::kOutdated,
                         verdict == Verdict::kOlder});
      }
      crew.advance(loads.size(), block->bytes.size());
      loader.add(std::move(loads), block);
    }
    if (!crew.stopping()) loader.finish();
  });
}

}  // namespace

LossReport restore(const ClientSettings& settings, Image& image, RestoreOptions options, Tally& tally) {
  ClientSettings own = settings;
  own.restores = true;
  Connection connection(own);
  const bool partial = options.selection.is_partial();
  LostKeys lost(connection);
  // These two are asked first, because checking a large backup takes a long time.
  if (options.mode == Mode::kOnlyLost && lost.open_loss() == 0)
    throw Failure(TESSERA_CONFLICT,
                  "no keys await a restore. Unreadable keys do after `tessera accept-loss`");
  if (options.mode == Mode::kIntoEmpty && !partial && has_keys(connection)) {
    throw Failure(
        TESSERA_CONFLICT,
        "the cluster already has keys, so nothing was restored. Pass --lost to write only lost keys, "
        "--overwrite to replace those that the backup also has, or --keep-existing to leave them");
  }
  image.verify(options.threads);
  options.selection.erased.add_members_from(image);
  if (!partial && options.mode != Mode::kOnlyLost) require_room(connection, image, options);

  LossReport report{.number = lost.open_loss(), .blind_shards = lost.blind_shards()};
  try {
    const bool rolls_back =
        options.mode == Mode::kOverwrite || (options.mode == Mode::kIntoEmpty && !partial);
    // That reads the whole index, which a few named keys are not worth.
    if (rolls_back && (!partial || !options.selection.prefixes.empty()))
      forget_ids_of_absent_keys(connection, options.selection);
    if (!partial) announce_keys(connection, image.keys());
    load_image(settings, image, options, lost, image.cluster_id() == connection.cluster.geometry().cluster_id,
               tally, report.older_keys);
  } catch (const Failure& failure) {
    throw Failure(
        failure.status(),
        fmt::format("{}. The restore stopped after about {} of {} keys. To finish it, run it again{}",
                    failure.what(), tally.written.load(), image.keys(),
                    options.mode == Mode::kIntoEmpty ? " with --keep-existing" : ""));
  }
  report.unmatched_slots = lost.unmatched();
  return report;
}

}  // namespace tessera::backup
