// Commands on a cluster as a whole.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/spec_options.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "keeper/commands.h"

namespace tessera::cli {
namespace {

struct Options {
  SpecOptions shape;
  TuningOptions tuning;
  bool json = false;
  bool yes = false;
  bool force = false;
  Waiting waiting;
};

void create(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  const Spec spec = options.shape.plan(admin.config().servers, admin.measure(admin.config().client.servers));
  admin.create(spec);
  std::cout << fmt::format("Created a cluster of {} at {}+{}, with {}.\n",
                           count_text(spec.servers.size(), "server"), spec.geometry.k, spec.geometry.m,
                           count_text(spec.geometry.shards, "shard"))
            << std::flush;
  const auto keepers = admin.live_keepers();
  if (keepers && keepers->empty()) {
    std::cout << "It will serve once a `tessera keeper` runs.\n";
    return;
  }
  const auto laid_out = options.waiting.until(admin, [](const ClusterStatus& status) {
    return status.serving ? std::nullopt : std::optional<std::string>("the keepers are laying it out");
  });
  if (laid_out) std::cout << "It is serving.\n";
}

void tune(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  if (!options.tuning.empty()) {
    admin.edit([&](Spec& spec) {
      options.tuning.apply(spec.tuning);
      return Failure();
    });
  }
  const Tuning tuning = admin.spec().tuning;
  std::cout << (options.json ? tuning_json(tuning).dump(2) + "\n" : tuning_text(tuning));
}

void scrub(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  const ClusterStatus before = admin.status();
  uint64_t number = 0;
  admin.edit([&](Spec& spec) {
    number = ++spec.scrubs_requested;
    return Failure();
  });
  const auto after =
      options.waiting.until(admin, [&](const ClusterStatus& status) -> std::optional<std::string> {
        if (status.total.scrubs_done >= number) return std::nullopt;
        uint64_t percent = 0;
        for (const ShardStatus& shard : status.shards) {
          percent += shard.report.scrubs_done >= number ? 100 : shard.report.scrub_percent;
        }
        return fmt::format("scrubbing: {}%", percent / status.shards.size());
      });
  if (!after) {
    std::cout << "The scrub has been requested.\n";
    return;
  }
  uint64_t repairs = 0;
  for (size_t i = 0; i < after->shards.size(); ++i) {
    // A shard's total starts again when another keeper takes it.
    const bool same_keeper = after->shards[i].keeper == before.shards[i].keeper;
    const uint64_t total = after->shards[i].report.repairs;
    repairs += total - (same_keeper ? std::min(total, before.shards[i].report.repairs) : 0);
  }
  std::cout << "Scrubbed, with " << count_text(repairs, "repair") << ".\n";
  if (const std::string losses = losses_text(*after); !losses.empty()) {
    std::cout << "Beyond repair:\n" << losses;
    throw CLI::RuntimeError(kNotApplied);
  }
}

void accept_loss(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  const std::string losses = losses_text(admin.status());
  if (losses.empty()) fail(kNotApplied, "nothing is lost");
  std::cout << "Unreadable:\n" << losses << std::flush;
  if (!options.yes) {
    fail(kNotApplied,
         "nothing was changed. These keys return if their servers are only paused or cut off. To delete them "
         "for ever, run this again with --yes");
  }
  admin.edit([](Spec& spec) {
    ++spec.losses_accepted;
    return Failure();
  });
  const auto done =
      options.waiting.until(admin, [](const ClusterStatus& status) -> std::optional<std::string> {
        if (status.serving && losses_text(status).empty()) return std::nullopt;
        return "giving up what is lost";
      });
  std::cout << (done ? "Those keys are now absent, and the cluster is serving.\n"
                     : "The loss has been accepted.\n");
}

void recover_etcd(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  admin.recover_etcd(options.force);
  std::cout << "etcd agrees with the memory servers again. Keepers resume by themselves.\n";
}

}  // namespace

void add_admin_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, void (*run)(const Options&)) -> CLI::App& {
    return *add_cluster_command(app, "Administration", name, help).callback([options, run] {
      run(*options);
    });
  };

  CLI::App& found = add("create", "Make a cluster of the running servers in the configuration file", create);
  options->shape.add_to(found);
  options->waiting.add_options(found);

  CLI::App& change = add("tune", "Show the settings that can change while it runs, or change them", tune);
  change.add_flag("--json", options->json, "Print one object");
  options->tuning.add_to(change);

  options->waiting.add_options(
      add("scrub", "Check parity, checksums and checkpoints, and repair them", scrub));

  CLI::App& accept = add("accept-loss", "Give up the keys that are unreadable, and go on", accept_loss);
  accept.add_flag("--yes", options->yes, "Do it. Without this, it only lists what would go");
  options->waiting.add_options(accept);

  add("recover-etcd", "Refill an empty or outdated etcd from the servers", recover_etcd)
      .add_flag("--force", options->force,
                "Go on without servers that are silent, because they are dead for good");
}

}  // namespace tessera::cli
