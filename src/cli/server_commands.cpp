// Commands that change which servers a cluster has.
#include <algorithm>

#include "admin/planned_stop.h"
#include "admin/servers.h"
#include "admin/split.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/size_command.h"
#include "cli/spec_options.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "format/vote_only.h"
#include "keeperd/commands.h"
#include "net/host_identity.h"

namespace tessera::cli {
namespace {

struct Options {
  std::vector<std::string> addresses;
  std::vector<std::string> voters;
  std::vector<std::string> racks;
  std::optional<uint32_t> group;
  std::string server;
  bool undo = false;
  uint32_t shards = 0;
  Waiting waiting;
};

void add(const Options& options) {
  std::vector<std::string> addresses = options.addresses;
  addresses.insert(addresses.end(), options.voters.begin(), options.voters.end());
  if (addresses.empty()) fail(kBadInput, "name a server, or a voter with --voter");
  if (options.racks.size() > 1 && options.racks.size() != addresses.size()) {
    fail(kBadInput, "--rack takes one name for all the servers, or one for each");
  }
  Admin admin(keeper::require_config_with_etcd());
  const std::vector<ServerSpec>& in_file = admin.config().servers;
  std::vector<ServerSpec> servers;
  for (const std::string& address : addresses) {
    const auto listed = std::ranges::find(in_file, address, &ServerSpec::address);
    const std::string rack = !options.racks.empty()    ? options.racks[servers.size() % options.racks.size()]
                             : listed != in_file.end() ? listed->rack
                                                       : "";
    const bool votes_only =
        servers.size() >= options.addresses.size() || (listed != in_file.end() && only_votes(*listed));
    const ServerSpec server{address, rack_named(rack)};
    servers.push_back(votes_only ? as_voter(server) : server);
  }
  admin.run(
      [&](Operator& as) { return add_servers(as, servers, options.group, options.waiting.patience()); });
  std::cout << "Added " << count_text(servers.size(), "server") << ".\n";
  if (const auto lack = find_lack_of_votes(admin.spec())) std::cerr << "But " << *lack << ".\n";
}

void drain(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  if (options.undo) {
    admin.run([&](Operator& as) {
      return undo_drain(as, options.addresses, options.waiting.patience(kBriefWait));
    });
    std::cout << "No longer draining. Data will spread back.\n";
    return;
  }
  admin.run([&](Operator& as) { return take_over_drains(as, options.addresses); });
  admin.run([&](Operator& as) { return drain_servers(as, options.addresses, options.waiting.patience()); });
  std::cout << (options.waiting.waits()
                    ? "Drained. Next: `tessera remove-server`, or a restart and `tessera drain --undo`.\n"
                    : "Draining. `tessera status` shows how far.\n");
}

void remove(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  admin.run([&](Operator& as) {
    return remove_servers(as, options.addresses, options.waiting.patience(kBriefWait));
  });
  std::cout << "Removed " << count_text(options.addresses.size(), "server")
            << ". Stop the processes, and take them out of the configuration files.\n";
}

void split(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  admin.run([&](Operator& as) { return split_shards(as, options.shards, options.waiting.patience()); });
  std::cout
      << (options.waiting.waits()
              ? "The cluster has " + count_text(options.shards, "shard") + ".\n"
              : "Splitting. Run this again without --no-wait to spread the new shards over the groups.\n");
}

NamedServer named_server(const Options& options) {
  if (options.server.empty()) fail(kBadInput, "name the server");
  return {options.server, net::identify_host(options.server)};
}

void before_stop(const Options& options) {
  const NamedServer server = named_server(options);
  Admin admin(keeper::require_config_with_etcd());
  admin.run([&](Operator& as) { return prepare_to_stop(as, server, options.waiting.patience()); });
  std::cout << server.address << " can be stopped now.\n";
}

void after_start(const Options& options) {
  const NamedServer server = named_server(options);
  Admin admin(keeper::require_config_with_etcd());
  admin.run([&](Operator& as) { return finish_restart(as, server, options.waiting.patience(kBriefWait)); });
}

std::string check_address(const std::string& text) {
  return is_address(text) ? "" : "'" + text + "' is not host:port";
}

CLI::App& add_server_command(CLI::App& app, const std::string& name, const std::string& help,
                             const std::shared_ptr<Options>& options, void (*run)(const Options&)) {
  CLI::App& command = add_cluster_command(app, "Administration", name, help);
  command.add_option("SERVER", options->addresses, "One or more addresses")
      ->required()
      ->type_name("HOST:PORT")
      ->check(check_address);
  command.callback([options, run] { run(*options); });
  return command;
}

// It takes the server's own flags, so that a unit needs them only once.
void add_hook(CLI::App& app, const std::string& name, const std::string& help,
              const std::shared_ptr<Options>& options, void (*run)(const Options&)) {
  CLI::App& command = add_cluster_command(app, "Administration", name, help);
  CLI::Option* const server = command.add_option("SERVER", options->server, "Its address")
                                  ->type_name("HOST:PORT")
                                  ->check(check_address);
  command
      .add_option("--listen", options->server,
                  "The same, among the server's own flags. The others are ignored")
      ->type_name("HOST:PORT")
      ->take_last()
      ->excludes(server)
      ->check(check_address);
  for (const char* ignored : {"--memory", "--secret-file", "--vmclock", "--threads", "--spin-us"})
    command.add_option(ignored)->expected(1)->group("");
  for (const char* ignored : {"--no-vmclock", "--prefault"}) command.add_flag(ignored)->group("");
  options->waiting.add_timeout_option(command);
  command.callback([options, run] { run(*options); });
}

}  // namespace

void add_server_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();

  CLI::App& grow =
      add_server_command(app, "add-server", "Add running, empty servers or a new group", options, add);
  grow.get_option("SERVER")->required(false);
  grow.add_option("--voter", options->voters,
                  "A server that only votes. For --rack it counts after the others")
      ->type_name("HOST:PORT")
      ->allow_extra_args(false)
      ->check(check_address);
  grow.add_option_function<uint32_t>(
          "--group", [options](uint32_t group) { options->group = group; },
          "An unused number makes a new group")
      ->check(CLI::Range(0U, kMaxShards - 1).description(""));
  grow.add_option("--rack", options->racks,
                  "One name for all, or one for each, with commas (default: as in the file)")
      ->delimiter(',')
      ->allow_extra_args(false);
  options->waiting.add_options(grow);

  CLI::App& empty =
      add_server_command(app, "drain", "Move all data off servers, at full protection", options, drain);
  empty.add_flag("--undo", options->undo, "Use them again");
  options->waiting.add_options(empty);

  options->waiting.add_timeout_option(add_server_command(
      app, "remove-server", "Forget servers that are drained, or dead and rebuilt", options, remove));

  add_hook(app, "before-stop", "Wait until a server can be stopped, and drain it if need be", options,
           before_stop);
  add_hook(app, "after-start", "End the turn of before-stop, and undo its drain", options, after_start);

  CLI::App& halve = add_cluster_command(app, "Administration", "split", "Split the shards, while they serve");
  halve
      .add_option("SHARDS", options->shards,
                  "How many there are to be: the present number times a power of two")
      ->required()
      ->check(CLI::Range(1U, kMaxShards).description(""));
  options->waiting.add_options(halve);
  halve.callback([options] { split(*options); });
  add_size_command(app);
}

}  // namespace tessera::cli
