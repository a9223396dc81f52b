// Commands that run a whole cluster on this machine.
#include <fmt/format.h>

#include <regex>

#include "backup/folder_disk.h"
#include "cli/admin.h"
#include "cli/commands.h"
#include "cli/local_archive.h"
#include "cli/progress.h"
#include "cli/spec_options.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "format/vote_only.h"
#include "local/cluster_dir.h"
#include "net/stop_signals.h"

namespace tessera::cli {
namespace {

using local::ClusterDir;
using Clock = std::chrono::steady_clock;

struct Options {
  std::string dir;
  uint32_t servers = 6;
  local::MemoryServerFlags server;
  uint32_t keepers = 2;
  uint32_t groups = 1;
  uint32_t racks = 0;
  bool archive = false;
  archiver::Wish wish;
  SpecOptions shape;
  std::string node;
  std::map<std::string, std::string> relays;
};

// Once stop signals are caught, one of them makes this throw, so that the processes are ended on the way out.
void await(const std::string& what, const std::function<bool()>& done) {
  const Clock::time_point deadline = Clock::now() + 120s;
  for (;; std::this_thread::sleep_for(20ms)) {
    const bool finished = done();
    if (net::stop_requested()) throw std::runtime_error("interrupted");
    if (finished) return;
    if (Clock::now() > deadline) throw std::runtime_error("gave up waiting for " + what);
  }
}

// The addresses are stand-ins, until the folder has picked ports.
std::vector<ServerSpec> arrange_servers(const Options& options) {
  if (options.groups > options.servers)
    fail(kBadInput, "--servers counts the servers of all groups together");
  std::vector<ServerSpec> servers(options.servers);
  for (uint32_t i = 0; i < options.servers; ++i) {
    servers[i].address = fmt::format("127.0.0.1:{}", 10000 + i);
    servers[i].group = i % options.groups;
    if (options.racks != 0) servers[i].rack = fmt::format("rack-{}", i / options.groups % options.racks);
  }
  return servers;
}

std::vector<std::string> launch_archivers(ClusterDir& dir) {
  std::vector<std::string> addresses;
  for (const char* node : local::kArchivers) {
    addresses.push_back(dir.launch(node));
    await("the archivers to listen", [&] { return dir.ready(node); });
  }
  return addresses;
}

ClusterStatus bring_up(ClusterDir& dir, const Options& options, const Config& config, const Spec& spec) {
  dir.launch("etcd");
  const std::vector<std::string> nodes = local::nodes_of(spec.servers);
  for (const std::string& node : nodes) dir.launch(node);
  for (const std::string& node : nodes) await("the servers to listen", [&] { return dir.ready(node); });
  Admin admin(config);
  await("etcd", [&] { return dir.ready("etcd") && admin.live_keepers(); });

  // All the keepers are there before the cluster is, so that no shard changes hands just afterwards.
  for (uint32_t i = 0; i < options.keepers; ++i) dir.launch(fmt::format("keeper-{}", i));
  await("the keepers to reach etcd", [&] {
    dir.require_all_running();
    const auto keepers = admin.live_keepers();
    return keepers && keepers->size() == options.keepers;
  });
  admin.create(spec);

  ClusterStatus status;
  await("the cluster to serve", [&] {
    dir.require_all_running();
    status = admin.look();
    return is_laid_out(status) && std::ranges::all_of(status.servers, &ServerStatus::joined);
  });
  if (options.archive) take_over_archive(dir, config, options.wish, [&] { return launch_archivers(dir); });
  // With too few racks it is never whole, and that is no reason to fail.
  const Clock::time_point enough = Clock::now() + 3s;
  const Pending pending = confirmed(unsettled);
  await("the cluster to settle", [&] {
    status = admin.look();
    return status.serving && (!pending(status) || Clock::now() > enough);
  });
  return status;
}

void up(const Options& options) {
  Spec spec = options.shape.plan(arrange_servers(options), options.server.memory_bytes);
  add_lacking_voters(spec);
  const size_t voters = spec.servers.size() - options.servers;
  std::error_code problem;
  std::filesystem::create_directories(options.dir, problem);
  if (problem) fail(kBadInput, "cannot make the folder " + options.dir + ": " + problem.message());
  ClusterDir dir(options.dir);
  const Config config = dir.lay_out(spec.servers, options.server, options.relays);
  spec.servers = config.servers;
  if (options.archive && has_archive(dir)) spec.start_lost();

  net::catch_stop_signals();
  try {
    const ClusterStatus status = bring_up(dir, options, config, spec);
    std::cout << fmt::format(
        "Serving: {} of {} at {}+{}, {}and {}. It can lose {}.\nexport TESSERA_CONFIG={}\n",
        count_text(options.servers, "server"), size_text(options.server.memory_bytes), spec.geometry.k,
        spec.geometry.m, voters == 0 ? "" : count_text(voters, "voter") + ", ",
        count_text(options.keepers, "keeper"),
        count_text(std::max(status.can_lose, 0), options.racks == 0 ? "server" : "rack"),
        dir.config_path().string());
  } catch (...) {
    dir.end_all();
    throw;
  }
}

void require_cluster_in(const std::string& path) {
  if (!std::filesystem::is_directory(path) || !ClusterDir(path).holds_cluster()) {
    fail(kBadInput, path + " holds no cluster from `tessera up`");
  }
}

void down(const Options& options) {
  require_cluster_in(options.dir);
  std::cout << "Ended " << count_text(ClusterDir(options.dir).end_all(), "node") << ".\n";
}

void start(const Options& options) {
  require_cluster_in(options.dir);
  ClusterDir dir(options.dir);
  net::catch_stop_signals();
  // A new archiver has no files that a missing disk could hide.
  if (std::regex_match(options.node, std::regex(R"(archiver-\d+)")) && !dir.has_launched(options.node))
    backup::mark_for_archiver(dir.archive_path() / options.node);
  const std::string address = dir.launch(options.node);
  try {
    await(options.node + " to listen", [&] { return dir.ready(options.node); });
  } catch (...) {
    dir.end({options.node});
    throw;
  }
  std::cout << address << '\n';
}

}  // namespace

void add_local_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, void (*run)(const Options&)) -> CLI::App& {
    CLI::App& command = *app.add_subcommand(name, help)->group("A cluster on this machine");
    command.add_option("--dir", options->dir, "The cluster's folder")->required()->type_name("DIR");
    return *command.callback([options, run] {
      try {
        run(*options);
      } catch (const std::invalid_argument& refusal) {
        fail(kBadInput, refusal.what());
      }
    });
  };
  const auto from_one_to = [](uint32_t most) { return CLI::Range(1U, most).description(""); };

  CLI::App& begin = add("up", "Start etcd, memory servers and keepers, and leave them running", up);
  begin.add_option("--servers", options->servers, "Memory servers in all (default: 6)")
      ->check(from_one_to(512));
  add_size_option(begin, "--memory", options->server.memory_bytes, "Of each server (default: 1GiB)");
  begin.add_flag("--prefault", options->server.prefault, "Servers take all their memory at the start");
  begin.add_option("--spin-us", options->server.spin_us,
                   "Servers stay awake this long after each message (default: 0)");
  begin.add_flag("--archive", options->archive,
                 "Keep every key on disk in DIR, and bring back those that are there");
  begin.add_flag("--allow-older", options->wish.allows_older,
                 "Go on with a sound copy of the archive, although a damaged one may have more");
  begin.add_flag("--allow-torn", options->wish.allows_torn,
                 "Go on although the archive has a transaction only in part, and name its keys");
  begin.add_option("--keepers", options->keepers, "Keepers (default: 2)")->check(from_one_to(256));
  begin.add_option("--groups", options->groups, "Coding groups to deal the servers into (default: 1)")
      ->check(from_one_to(512));
  begin.add_option("--racks", options->racks, "Racks to deal each group's servers into (default: none)")
      ->check(from_one_to(512));
  begin
      .add_option("--relay", options->relays,
                  "Reach etcd or a server through a proxy of yours, to test faults")
      ->type_name("NODE ADDR");
  options->shape.add_to(begin);

  add("down", "End its processes, and with them all data that is not archived", down);

  add("start", "Start a dead node again, or a further one, and print its address", start)
      .add_option("NODE", options->node, "etcd, memd-N, voter-N, keeper-N or archiver-N")
      ->required();
}

}  // namespace tessera::cli
