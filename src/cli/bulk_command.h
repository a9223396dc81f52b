// What `tessera backup` and `tessera restore` share.
#pragma once

#include <fmt/format.h>
#include <regex>

#include "archive/instant.h"
#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/restore.h"
#include "command/options.h"
#include "net/stop_signals.h"

namespace tessera::backup {

struct BulkFlags {
  unsigned threads = usual_threads();
  archiver::Part part;
};

inline std::string speed(uint64_t bytes, Clock::time_point started) {
  const double megabytes = static_cast<double>(bytes) / 1e6;
  const double seconds = std::chrono::duration<double>(Clock::now() - started).count();
  return fmt::format("{:.1f} MB in {:.2f} s ({:.0f} MB/s)", megabytes, seconds, megabytes / seconds);
}

// `run` must keep the flags alive.
inline CLI::App& add_bulk_command(CLI::App& app, const std::string& name, const std::string& help,
                                  BulkFlags& flags, std::function<void()> run) {
  CLI::App& command = *app.add_subcommand(name, help);
  cli::add_config_option(command);
  command.add_option("--threads", flags.threads, "How many work at once")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  const auto take_part = [&flags](const std::string& text) {
    std::smatch numbers;
    if (std::regex_match(text, numbers, std::regex(R"((\d{1,4})/(\d{1,4}))")))
      flags.part = {static_cast<uint32_t>(std::stoi(numbers[1]) - 1),
                    static_cast<uint32_t>(std::stoi(numbers[2]))};
    if (numbers.empty() || flags.part.index >= flags.part.count)
      throw CLI::ValidationError("--part", "give a number and the count of parts, as in 1/4 to 4/4");
  };
  command
      .add_option_function<std::string>(
          "--part", take_part, "Take this share of the shards, and leave the others to other machines")
      ->type_name("I/N");
  command.callback([run = std::move(run)] {
    try {
      net::catch_stop_signals();
      run();
    } catch (const Failure& failure) {
      cli::fail(cli::exit_code(failure.status()), failure.what());
    }
  });
  return command;
}

}  // namespace tessera::backup
