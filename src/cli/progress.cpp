#include "cli/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/status_text.h"
#include "command/options.h"

namespace tessera::cli {
namespace {

using Clock = std::chrono::steady_clock;

// One line that is rewritten on a terminal. Anywhere else, a new line every few seconds.
class ProgressLine {
 public:
  ProgressLine() = default;
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() {
    if (terminal_) std::cerr << kClear;
  }

  void show(const std::string& text) {
    if (terminal_) {
      // With wrapping off, because only the cursor's row can be cleared.
      std::cerr << kClear << "\033[?7l" << text << "\033[?7h";
    } else if (Clock::now() >= next_) {
      std::cerr << text << '\n';
      next_ = Clock::now() + 2s;
    }
  }

 private:
  static constexpr const char* kClear = "\r\033[K";
  bool terminal_ = isatty(STDERR_FILENO) != 0;
  Clock::time_point next_ = Clock::now() + 1s;
};

}  // namespace

void MoveMeter::observe(Time when, uint64_t to_move_bytes) {
  // More work has turned up, so the earlier samples say nothing of the pace.
  if (!samples_.empty() && to_move_bytes > samples_.back().second) samples_.clear();
  samples_.emplace_back(when, to_move_bytes);
  while (when - samples_.front().first > 30s) samples_.pop_front();
}

std::string MoveMeter::text() const {
  if (samples_.empty() || samples_.back().second == 0) return "";
  const auto [began, had] = samples_.front();
  const auto [now, left] = samples_.back();
  std::string text = size_text(left) + " to move";
  // Keepers report once a second, so a shorter span would mislead.
  if (had == left || now - began < 1500ms) return text;
  const double bytes_per_s =
      static_cast<double>(had - left) / std::chrono::duration<double>(now - began).count();
  return fmt::format("{} at {}/s, about {} left", text, size_text(static_cast<uint64_t>(bytes_per_s)),
                     time_text(static_cast<double>(left) / bytes_per_s));
}

std::optional<std::string> unsettled(const ClusterStatus& status) {
  if (!status.serving) return "not serving";
  if (!status.whole) return "not whole";
  for (const ServerStatus& server : status.servers) {
    if (server.reachable && !server.joined && !server.draining) return server.address + " is joining";
  }
  if (status.moving) return "moving data";
  return std::nullopt;
}

void Waiting::add_timeout_option(CLI::App& command) {
  command.add_option(
      "--timeout-s", timeout_s_,
      "Stop waiting after this long, with exit code 3 (0: never; default: 30 if no data moves, else 0)");
}

void Waiting::add_options(CLI::App& command) {
  add_timeout_option(command);
  command.add_flag("--no-wait", no_wait_, "Return once the keepers have been asked");
}

Patience Waiting::patience(Duration usual_limit) const {
  const auto show = [line = std::make_shared<ProgressLine>(), meter = std::make_shared<MoveMeter>()](
                        const ClusterStatus& status, std::string awaited) {
    meter->observe(Clock::now(), status.total.to_move_bytes);
    if (const std::string moves = meter->text(); !moves.empty()) awaited += "; " + moves;
    if (status.unattended_shards() > 0) awaited += "; no keeper is reporting";
    line->show(awaited);
  };
  return {
      .waits = !no_wait_, .limit = timeout_s_ ? Duration(*timeout_s_ * 1s) : usual_limit, .progress = show};
}

std::optional<ClusterStatus> Waiting::until(Admin& admin, const Pending& pending,
                                            Duration usual_limit) const {
  if (no_wait_) return std::nullopt;
  return admin.until(pending, patience(usual_limit));
}

}  // namespace tessera::cli
