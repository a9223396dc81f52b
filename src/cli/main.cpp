// The `tessera` program. Each folder adds its own subcommands.
#include <csignal>

#include "backup/commands.h"
#include "bench/commands.h"
#include "chaos/commands.h"
#include "cli/commands.h"
#include "command/options.h"
#include "gateway/commands.h"
#include "keeper/commands.h"
#include "net/service.h"

int main(int argc, char** argv) try {
  // A peer that closes its socket is an error to report, not a reason to die.
  std::signal(SIGPIPE, SIG_IGN);
  tessera::net::allow_many_connections();

  CLI::App app("Tessera: a key-value store in the memory of servers that may fail.", "tessera");
  app.set_version_flag("--version", "tessera " TESSERA_VERSION);
  app.require_subcommand(0, 1);
  tessera::cli::add_config_option(app);

  tessera::cli::add_local_commands(app);
  tessera::cli::add_key_commands(app);
  tessera::cli::add_status_commands(app);
  tessera::backup::add_commands(app);
  tessera::gateway::add_commands(app);
  tessera::keeper::add_commands(app);
  tessera::cli::add_admin_commands(app);
  tessera::cli::add_server_commands(app);
  tessera::bench::add_commands(app);
  tessera::chaos::add_commands(app);
  // One add_commands(app) for each folder.

  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& ended) {
    return ended.get_exit_code();
  } catch (const CLI::ParseError& misuse) {
    return app.exit(misuse) == 0 ? 0 : tessera::cli::kBadInput;
  }
  if (!app.get_subcommands().empty()) return 0;
  std::cerr << app.help();
  return tessera::cli::kBadInput;
} catch (const std::exception& problem) {
  std::cerr << "tessera: " << problem.what() << '\n';
  return tessera::cli::kUnavailable;
}
