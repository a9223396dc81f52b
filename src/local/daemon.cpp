#include "local/daemon.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <sstream>

namespace tessera::local {
namespace {

// Empty if there is no such process.
std::string birth_of(pid_t pid) {
  std::string stat;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), stat, '\0');
  // The second field is the program's name in brackets, which may hold anything. The 22nd is the start time.
  const size_t name_end = stat.rfind(')');
  if (name_end == std::string::npos) return "";
  std::istringstream fields(stat.substr(name_end + 1));
  std::string start_time;
  for (int field = 3; field <= 22; ++field) fields >> start_time;
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return boot + "/" + start_time;
}

}  // namespace

Daemon::Identity Daemon::launch(const std::vector<std::string>& command, const std::filesystem::path& log) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (const std::string& argument : command) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  // It inherits no descriptor: one end of a pipe would keep our caller waiting for as long as it runs.
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error = posix_spawnp(&pid, argv[0], &files, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot run " + command[0]);
  return {pid, birth_of(pid)};
}

std::optional<Daemon> Daemon::find(const Identity& identity) {
  const auto fd = static_cast<int>(syscall(SYS_pidfd_open, identity.pid, 0));
  // The last two are the answers for a pid that a thread has now.
  if (fd < 0 && (errno == ESRCH || errno == EINVAL || errno == ENOENT)) return std::nullopt;
  Daemon daemon(net::Descriptor(net::or_throw(fd, "pidfd_open")));
  // Checked after opening, so that the handle is known to be of the process that was checked.
  if (birth_of(identity.pid) != identity.birth || daemon.wait(0)) return std::nullopt;
  return daemon;
}

void Daemon::kill() const {
  if (syscall(SYS_pidfd_send_signal, handle_.get(), SIGKILL, nullptr, 0) != 0 && errno != ESRCH) {
    net::or_throw(-1, "cannot end a process of the cluster");
  }
}

bool Daemon::wait(int limit_ms) const {
  pollfd ended = {.fd = handle_.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(poll(&ended, 1, limit_ms)) > 0;
}

}  // namespace tessera::local
