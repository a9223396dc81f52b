#include "backup/save.h"

#include <fmt/format.h>

#include "backup/crew.h"
#include "backup/recorder.h"
#include "backup/writer.h"

namespace tessera::backup {
namespace {

using Stage = Recorder::Stage;

// Servers that were only paused get this long to return.
constexpr Duration kPatienceWithLoss = 5s;

bool any_at(const Recorder& recorder, Stage stage) {
  return std::ranges::count(recorder.standings(), stage, &Follower::Standing::stage) > 0;
}

}  // namespace

Saved save(const ClientSettings& settings, const std::filesystem::path& path, const SaveOptions& options) {
  Writer::check_target(path, options.replace);
  Connection connection(settings);
  Writer file(path,
              {.started_at_ms = connection.time_ms(), .cluster_id = connection.cluster.geometry().cluster_id},
              options.replace);
  Recorder recorder(connection, options.threads, {}, [&](BlockBuilder& block) { file.append(block); });
  Progress progress("backing up", 0);

  Time whole_at = connection.loop.now();     // When nothing was last unreadable.
  Time scanning_at = connection.loop.now();  // When a scan was last under way, with every shard in reach.
  for (;;) {
    recorder.advance();
    file.check();
    check_interruption();
    progress.show(file.entries(), file.bytes());
    const Time now = connection.loop.now();
    const bool lost = any_at(recorder, Stage::kLost) || recorder.unreadable_keys() > 0;
    const bool out_of_reach = any_at(recorder, Stage::kOutOfReach);
    const bool scanning = any_at(recorder, Stage::kScanning);
    if (!lost && !(out_of_reach && options.readable_only)) whole_at = now;
    if (scanning && (!out_of_reach || options.readable_only)) scanning_at = now;

    const bool does_without = now - whole_at > kPatienceWithLoss;
    if (does_without && !options.readable_only) {
      throw Failure(
          TESSERA_LOST,
          "some keys are unreadable, as `tessera status` shows. To back up the others, pass --readable");
    }
    if (!scanning && (does_without || (!lost && !out_of_reach))) {
      if (const std::optional<Point> point = recorder.cut()) {
        file.mark(*point);
        file.finish();
        return {*point, recorder.saved_keys(), file.bytes()};
      }
    }
    if (now - scanning_at > kPatience) {
      throw Failure(TESSERA_UNAVAILABLE,
                    recorder.find_laggard().value_or("the servers answer too slowly to fix one instant"));
    }
  }
}

}  // namespace tessera::backup
