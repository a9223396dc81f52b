// Commands that only look. `status` works without etcd and without keepers.
#include "admin/ok_to_stop.h"
#include "admin/readiness.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/status_json.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "keeperd/commands.h"

namespace tessera::cli {
namespace {

struct Options {
  bool json = false;
  bool shards = false;
  std::string address;
  bool wait = false;
  bool without_drain = false;
  Waiting waiting;
};

void status(const Options& options) {
  Admin admin(keeper::require_config());
  if (options.json) {
    // A script that polls gets an object even when no server answers.
    const ClusterStatus now = admin.look();
    std::cout << status_json(now);
    if (now.verdict.status != TESSERA_OK) fail(exit_code(now.verdict.status), now.verdict.message);
    return;
  }
  ClusterStatus now = admin.status();
  MoveMeter meter;
  meter.observe(std::chrono::steady_clock::now(), now.total.to_move_bytes);
  if (now.total.to_move_bytes != 0) {
    // The time left takes a second look.
    std::this_thread::sleep_for(2s);
    now = admin.status();
    meter.observe(std::chrono::steady_clock::now(), now.total.to_move_bytes);
  }
  const StatusExtras extras = {admin.control(now), meter.text()};
  std::cout << summary_text(now, extras) << '\n' << servers_text(now);
  if (options.shards) std::cout << '\n' << shards_text(now);
}

void wait(const Options& options) {
  Admin admin(keeper::require_config());
  // The servers show nothing of a change until a keeper has read it in etcd.
  admin.await_stored_spec();
  options.waiting.until(admin, confirmed(unsettled));
  std::cout << "The cluster is serving and whole, and nothing is moving.\n";
}

void ok_to_stop(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  admin.await_stored_spec();  // So that keepers of another cluster in the same etcd cannot pass for its own.
  const auto objection = [&](const ClusterStatus& status) {
    return find_objection(status, admin.control(status).value(), require_server(status, options.address));
  };
  const auto holds_up = [&](const ClusterStatus& status) {
    return !options.without_drain && needs_drain(status, require_server(status, options.address));
  };
  const auto awaited = [&](const ClusterStatus& status) -> std::optional<std::string> {
    if (auto reason = objection(status)) return reason;
    if (require_server(status, options.address).draining && holds_up(status))
      return "its drain has yet to end";
    return std::nullopt;
  };
  const ClusterStatus status = options.wait ? options.waiting.until(admin, awaited).value() : admin.status();
  std::optional<std::string> reason = options.wait ? std::nullopt : awaited(status);
  if (!reason && holds_up(status))
    reason =
        "one crash during its rebuild would lose data, so run `tessera drain " + options.address + "` first";
  if (reason) {
    std::cout << "No: " << *reason << ".\n";
    throw CLI::RuntimeError(kNotApplied);
  }
  std::cout << "Yes: " << options.address << " can be stopped now.\n";
}

void ready(const Options& options) {
  const ClusterStatus status = Admin(keeper::require_config()).status();
  if (const auto reason = why_not_ready(status, require_server(status, options.address))) {
    std::cout << "No: " << *reason << ".\n";
    throw CLI::RuntimeError(kNotApplied);
  }
  std::cout << "Yes: " << options.address << " has joined, and the cluster is whole.\n";
}

}  // namespace

void add_status_commands(CLI::App& app) {
  constexpr const char* kGroup = "Status";
  const auto options = std::make_shared<Options>();

  CLI::App& show = add_cluster_command(app, kGroup, "status", "Show health, protection, memory and servers");
  show.add_flag("--json", options->json, "Print everything, as one object");
  show.add_flag("--shards", options->shards, "List the shards too");
  show.callback([options] { status(*options); });

  CLI::App& settle =
      add_cluster_command(app, kGroup, "wait", "Wait until the cluster is whole and nothing moves");
  options->waiting.add_timeout_option(settle);
  settle.callback([options] { wait(*options); });

  CLI::App& ask =
      add_cluster_command(app, kGroup, "ok-to-stop", "Exit with 0 if a server can be stopped now, or 1");
  ask.add_option("SERVER", options->address, "Its address")->required();
  ask.add_flag("--wait", options->wait, "Wait until the answer is yes, or only a drain is missing");
  ask.add_flag("--without-drain", options->without_drain,
               "Say yes although one crash could then lose data, which a drain would prevent");
  options->waiting.add_timeout_option(ask);
  ask.callback([options] { ok_to_stop(*options); });

  CLI::App& probe = add_cluster_command(app, kGroup, "ready",
                                        "Exit with 0 if a server has joined and the cluster is whole, or 1");
  probe.add_option("SERVER", options->address, "Its address")->required();
  probe.callback([options] { ready(*options); });
}

}  // namespace tessera::cli
