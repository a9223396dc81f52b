// `tessera upgrade`.
#include <fmt/format.h>

#include "admin/upgrade.h"
#include "backup/network_disk.h"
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

// An archiver keeps no connection to the servers, so no count shows it. An old one would go on confirming
// syncs, and could not load the cluster after a power cut.
std::vector<std::string> describe_old_archivers(const Archiving& archiving, const Secret& secret) {
  std::vector<std::string> lines;
  for (const std::string& address : archiving.archivers) {
    const std::optional<archiver::Welcome> welcome = backup::NetworkDisk(address, secret).welcome();
    if (welcome && welcome->level >= kLatestLevel) continue;
    lines.push_back("archiver " + address + (welcome ? "" : ", which does not answer and so may be one"));
  }
  return lines;
}

void list(const OldPrograms& old, const std::vector<std::string>& archivers) {
  std::cout << (old.none() && archivers.empty() ? "No program of an earlier release is connected.\n"
                                                : "Programs of an earlier release are still connected:\n");
  for (const std::string& line : archivers) std::cout << "  " << line << '\n';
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
    const auto archivers = describe_old_archivers(spec.archiving, admin.config().client.secret);
    list(old, archivers);
    if (!(old.none() && archivers.empty()) && !options.force)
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
