// Commands that change which servers a cluster has.
#include <algorithm>

#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "keeper/commands.h"

namespace tessera::cli {
namespace {

struct Options {
  std::vector<std::string> addresses;
  std::vector<std::string> racks;
  std::optional<uint32_t> group;
  bool undo = false;
  Waiting waiting;
};

Failure append_servers(const Options& options, Spec& spec) {
  const uint32_t group = options.group.value_or(spec.servers.front().group);
  if (!options.group &&
      std::ranges::count(spec.servers, group, &ServerSpec::group) != std::ssize(spec.servers)) {
    return "the cluster has several groups, so say which with --group";
  }
  for (size_t i = 0; i < options.addresses.size(); ++i) {
    const std::string rack = options.racks.empty() ? "" : options.racks[i % options.racks.size()];
    const ServerSpec* known = spec.find(options.addresses[i]);
    // Asking again for the same is no error, so a command whose outcome was unknown can be repeated.
    if (known == nullptr) {
      spec.servers.push_back({options.addresses[i], rack, group});
    } else if (known->rack != rack || known->group != group) {
      return known->address + " is in the cluster already, with another group or rack";
    } else if (known->draining) {
      return known->address + " is in the cluster, and draining; `tessera drain --undo` takes it back";
    }
  }
  return std::nullopt;
}

void add_servers(const Options& options) {
  if (options.racks.size() > 1 && options.racks.size() != options.addresses.size()) {
    fail(kBadInput, "--rack takes one name for all the servers, or one for each");
  }
  Admin admin(keeper::require_config_with_etcd());
  admin.vet(options.addresses);
  admin.edit([&](Spec& spec) { return append_servers(options, spec); });
  options.waiting.until(admin, confirmed([&](const ClusterStatus& status) -> std::optional<std::string> {
                          for (const std::string& address : options.addresses) {
                            const ServerStatus* server = find_server(status, address);
                            if (server == nullptr || !server->joined) return address + " is joining";
                          }
                          if (status.moving) return "spreading the data";
                          return std::nullopt;
                        }));
  std::cout << "Added " << count_text(options.addresses.size(), "server") << ".\n";
}

void drain(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  admin.edit([&](Spec& spec) -> Failure {
    for (const std::string& address : options.addresses) {
      const auto server = std::ranges::find(spec.servers, address, &ServerSpec::address);
      if (server == spec.servers.end()) return address + " is not in the cluster";
      server->draining = !options.undo;
    }
    return std::nullopt;
  });
  if (options.undo) {
    std::cout << "No longer draining. Data will spread back.\n";
    return;
  }
  const auto done =
      options.waiting.until(admin, [&](const ClusterStatus& status) -> std::optional<std::string> {
        for (const std::string& address : options.addresses) {
          const ServerStatus* server = find_server(status, address);
          if (server == nullptr || !server->draining) {
            const Spec spec = admin.spec();
            if (spec.find(address) == nullptr) continue;  // Someone has removed it already.
            if (!spec.find(address)->draining) fail(kNotApplied, "the drain of " + address + " was undone");
            return "waiting for the keepers";
          }
          if (server->holds_data)
            return "draining " + address + ", which holds " + size_text(server->allocated_bytes);
        }
        return std::nullopt;
      });
  std::cout << (done ? "Drained. Next: tessera remove-server.\n"
                     : "Draining. `tessera status` shows how far.\n");
}

void remove_servers(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  const ClusterStatus status = admin.status();
  admin.edit([&](Spec& spec) -> Failure {
    for (const std::string& address : options.addresses) {
      const ServerSpec* wanted = spec.find(address);
      if (wanted == nullptr) return address + " is not in the cluster";
      const ServerStatus& server = require_server(status, address);
      // A live server that is not draining could be given data between our look and the commit.
      if (server.holds_data || (server.reachable && !(server.draining && wanted->draining))) {
        return address + " is still in use; run `tessera drain` on it first";
      }
      std::erase_if(spec.servers, [&](const ServerSpec& other) { return other.address == address; });
    }
    return std::nullopt;
  });
  std::cout << "Removed " << count_text(options.addresses.size(), "server")
            << ". Stop the processes, and take them out of the configuration files.\n";
}

CLI::App& add_server_command(CLI::App& app, const std::string& name, const std::string& help,
                             const std::shared_ptr<Options>& options, void (*run)(const Options&)) {
  CLI::App& command = add_cluster_command(app, "Administration", name, help);
  command.add_option("SERVER", options->addresses, "One or more addresses")
      ->required()
      ->type_name("HOST:PORT")
      ->check(
          [](const std::string& text) { return is_address(text) ? "" : "'" + text + "' is not host:port"; });
  command.callback([options, run] { run(*options); });
  return command;
}

}  // namespace

void add_server_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();

  CLI::App& add = add_server_command(app, "add-server", "Add running, empty servers or a new group", options,
                                     add_servers);
  add.add_option_function<uint32_t>(
         "--group", [options](uint32_t group) { options->group = group; },
         "An unused number makes a new group")
      ->check(CLI::Range(0U, kMaxShards - 1).description(""));
  add.add_option("--rack", options->racks, "One name for all, or one for each, with commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check([](const std::string& rack) {
        return is_name(rack) ? "" : "at most 255 bytes, and no control characters";
      });
  options->waiting.add_options(add);

  CLI::App& empty =
      add_server_command(app, "drain", "Move all data off servers, at full protection", options, drain);
  empty.add_flag("--undo", options->undo, "Use them again");
  options->waiting.add_options(empty);

  add_server_command(app, "remove-server", "Forget servers that are drained, or dead and rebuilt", options,
                     remove_servers);
}

}  // namespace tessera::cli
