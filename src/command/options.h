// What every subcommand shares. It is all in this header, so that any folder can use it without a link.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <iostream>
#include <string>

#include "tessera/tessera.h"

namespace tessera::cli {

// Exit codes, besides 0.
constexpr int kNotApplied = 1;   // Also "absent", and "no" to a question.
constexpr int kBadInput = 2;     // Bad usage too.
constexpr int kUnavailable = 3;  // Or the outcome is unknown.
constexpr int kIdSpent = 4;

constexpr int exit_code(tessera_status status) {
  switch (status) {
    case TESSERA_OK:
      return 0;
    case TESSERA_ABSENT:
    case TESSERA_CONFLICT:
    case TESSERA_FULL:
      return kNotApplied;
    case TESSERA_INVALID:
    case TESSERA_DENIED:
      return kBadInput;
    case TESSERA_SPENT:
      return kIdSpent;
    default:
      return kUnavailable;
  }
}

// Ends the command, with a line on standard error.
[[noreturn]] inline void fail(int code, const std::string& message) {
  std::cerr << "tessera: " << message << '\n';
  throw CLI::RuntimeError(message, code);
}

// Adds `--config F`. It sets TESSERA_CONFIG, so the command and its child processes pass no path on:
// load_config("") and a null tessera_options::config_path both find the file.
inline void add_config_option(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--config",
          // NOLINTNEXTLINE(concurrency-mt-unsafe): options are parsed before any thread starts.
          [](const std::string& path) { setenv("TESSERA_CONFIG", path.c_str(), 1); },
          "The cluster's configuration file (default: $TESSERA_CONFIG)")
      ->type_name("FILE");
}

// Adds a subcommand that takes --config, listed under `group` in the help.
inline CLI::App& add_cluster_command(CLI::App& app, const std::string& group, const std::string& name,
                                     const std::string& help) {
  CLI::App& command = *app.add_subcommand(name, help)->group(group);
  add_config_option(command);
  return command;
}

}  // namespace tessera::cli
