// The main function that the `tessera` and `tessera-lab` programs share.
#pragma once

#include <csignal>
#include <filesystem>
#include <functional>
#include <span>

#include "command/options.h"
#include "net/service.h"

namespace tessera::cli {

// Returns the path of another of Tessera's programs. They are all installed in one folder.
inline std::filesystem::path sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

// CLI11 gives an option that lacks its value the next word, whatever that is. An empty variable in a script
// would then drop a condition or a key, so `--name=` and `--name --other` are refused.
inline void refuse_missing_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->nonpositional()) continue;
    option->check([&command](const std::string& value) {
      const std::string name = value.substr(0, value.find('='));
      const bool is_option =
          name == "--" || (name.starts_with('-') && command.get_option_no_throw(name) != nullptr);
      return is_option ? "it has no value before " + name : "";
    });
  }
  for (CLI::App* inner : command.get_subcommands({})) refuse_missing_values(*inner);
}

inline void refuse_empty_values(std::span<char*> words) {
  for (const std::string_view word : words) {
    if (word == "--") return;
    if (word.starts_with("--") && word.find('=') == word.size() - 1)
      throw CLI::ValidationError(std::string(word) + " has no value");
  }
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
  refuse_missing_values(app);
  try {
    refuse_empty_values({argv, argv + argc});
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
