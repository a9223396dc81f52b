#include "backup/long_command.h"

#include <fmt/format.h>

#include <algorithm>

#include "backup/failure.h"
#include "command/options.h"
#include "net/stop_signals.h"

namespace tessera::backup {

std::string printable(std::string_view key) {
  const auto plain = [](char each) { return each > ' ' && each <= '~' && each != '"'; };
  return !key.empty() && std::ranges::all_of(key, plain) ? std::string(key) : fmt::format("{:?}", key);
}

void run_command(const std::function<void()>& command) {
  try {
    net::catch_stop_signals();
    command();
  } catch (const Failure& failure) {
    cli::fail(cli::exit_code(failure.status()), failure.what());
  }
  if (!std::cout.flush()) cli::fail(cli::kUnavailable, "cannot write to standard output");
}

}  // namespace tessera::backup
