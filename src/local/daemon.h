// A process that outlives the command that started it, and that a later command can find again.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "net/descriptor.h"

namespace tessera::local {

class Daemon {
 public:
  // A pid is reused, but never within one boot at the same start time.
  struct Identity {
    pid_t pid = 0;
    std::string birth;
  };

  // Starts it in `folder` and in a session of its own, with its output appended to `log`. The program runs
  // only once `record` has returned, so no process is left that nobody can find, whenever this one is killed.
  static Identity launch(const std::vector<std::string>& command, const std::filesystem::path& folder,
                         const std::filesystem::path& log,
                         const std::function<void(const Identity&)>& record);
  // Empty if it has ended, whatever has its pid now.
  static std::optional<Daemon> find(const Identity& identity);

  // Ends it, also if it is stopped.
  void kill() const;
  // Returns whether it has ended.
  bool wait(int limit_ms) const;

 private:
  explicit Daemon(net::Descriptor handle) : handle_(std::move(handle)) {}

  net::Descriptor handle_;  // A pidfd, which never comes to mean another process.
};

}  // namespace tessera::local
