// `tessera upgrade`.
#include <fmt/format.h>

#include "admin/upgrade.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "keeperd/commands.h"

namespace tessera::cli {
namespace {

struct Options {
  bool check = false;
  bool force = false;
  Waiting waiting;
};

void list(const OldPrograms& old) {
  std::cout << (old.none() ? "No program of an earlier release is connected.\n"
                           : "Programs of an earlier release are still connected:\n");
  for (const KeeperStatus& keeper : old.keepers)
    std::cout << fmt::format("  keeper {}, of release {}\n", keeper.name, keeper.heartbeat.release);
  for (const auto& [address, count] : old.connections)
    std::cout << fmt::format("  {} to {}\n", count_text(count, "connection"), address);
  if (!old.connections.empty()) {
    std::cout
        << "A client that is frozen, or has not polled for 2 s, counts too. `ss -tnp` on a server's machine\n"
           "shows where its connections come from.\n";
  }
  std::cout << std::flush;
}

void upgrade(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  const Spec spec = admin.spec();
  const uint32_t level = spec.level;
  if (level < kLatestLevel) {
    OldPrograms old;
    admin.run([&](Operator& each) { return find_old_programs(each, old); });
    list(old);
    if (!old.none() && !options.force)
      fail(kNotApplied, "restart those programs with this release, or fence them with --force");
    // Until then they await a backup, which a game that takes none should not learn from a power cut.
    if (spec.other_keys == OtherKeys::kUndeclared && !spec.archiving.archivers.empty() &&
        !covers(spec.archiving.prefixes, {""})) {
      fail(kNotApplied,
           "first say what the keys that are not archived are after a power cut, with `tessera archive "
           "--other-keys absent` or `--other-keys backup`");
    }
  }
  if (options.check) {
    std::cout << fmt::format("The cluster has format {}.\n", level);
    return;
  }
  admin.run([&](Operator& each) { return raise_level(each, options.waiting.patience(kBriefWait)); });
  std::cout << fmt::format("The cluster {} format {}.\n", options.waiting.waits() ? "has" : "will take",
                           kLatestLevel);
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_cluster_command(app, "Administration", "upgrade",
                          "Turn this release's format on, once every program has been restarted");
  CLI::Option* check =
      command.add_flag("--check", options->check, "Only look for programs of an earlier release");
  command.add_flag("--force", options->force, "Go on although some are connected. Their requests then fail")
      ->excludes(check);
  options->waiting.add_options(command);
  command.callback([options] { upgrade(*options); });
}

}  // namespace tessera::cli
