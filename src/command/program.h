// The main function that the `tessera` and `tessera-lab` programs share.
#pragma once

#include <csignal>
#include <filesystem>
#include <functional>

#include "command/options.h"
#include "net/service.h"

namespace tessera::cli {

// Returns the path of another of Tessera's programs. They are all installed in one folder.
inline std::filesystem::path sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

// Parses the command line, runs the chosen subcommand, and returns the exit code.
inline int run_program(int argc, char** argv, const std::string& description,
                       const std::function<void(CLI::App&)>& add_commands) try {
  net::hold_standard_descriptors();
  // A peer that closes its socket is an error to report, not a reason to die.
  std::signal(SIGPIPE, SIG_IGN);
  net::allow_many_connections();

  CLI::App app(description, "tessera");
  app.require_subcommand(0, 1);
  add_config_option(app);
  add_commands(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& ended) {
    return ended.get_exit_code();
  } catch (const CLI::ParseError& misuse) {
    return app.exit(misuse) == 0 ? 0 : kBadInput;
  }
  if (!std::cout.flush()) throw std::runtime_error("cannot write to standard output");
  if (!app.get_subcommands().empty()) return 0;
  std::cerr << app.help();
  return kBadInput;
} catch (const std::exception& problem) {
  std::cerr << "tessera: " << problem.what() << '\n';
  return kUnavailable;
}

}  // namespace tessera::cli
