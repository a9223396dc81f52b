#include "local/daemon.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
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

// The child's side of a launch. It tells `parent` why, if it cannot run the program.
[[noreturn]] void run_when_told(char* const* argv, const char* folder, int output, int parent) {
  setsid();
  for (int number = 1; number < NSIG; ++number) signal(number, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  // It inherits no descriptor: one end of a pipe would keep our caller waiting for as long as it runs.
  constexpr int kParent = STDERR_FILENO + 1;
  parent = fcntl(parent, F_DUPFD, kParent + 1);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup3(parent, kParent, O_CLOEXEC);
  closefrom(kParent + 1);

  char go = 0;
  if (read(kParent, &go, 1) == 1) {
    if (chdir(folder) == 0) execvp(argv[0], argv);
    const int error = errno;
    send(kParent, &error, sizeof error, MSG_NOSIGNAL);
  }
  _exit(127);
}

}  // namespace

Daemon::Identity Daemon::launch(const std::vector<std::string>& command, const std::filesystem::path& folder,
                                const std::filesystem::path& log,
                                const std::function<void(const Identity&)>& record) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (const std::string& argument : command) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  const net::Descriptor output(
      net::or_throw(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), log));
  std::array<int, 2> ends{};
  net::or_throw(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  const net::Descriptor child(ends[0]);
  const pid_t pid = fork();
  if (pid == 0) run_when_told(argv.data(), folder.c_str(), output.get(), ends[1]);
  close(ends[1]);
  Identity identity{net::or_throw(pid, "fork"), birth_of(pid)};

  record(identity);
  net::or_throw(static_cast<int>(send(child.get(), "!", 1, MSG_NOSIGNAL)), "cannot run " + command[0]);
  int error = 0;
  if (TEMP_FAILURE_RETRY(read(child.get(), &error, sizeof error)) > 0)
    throw std::system_error(error, std::generic_category(), "cannot run " + command[0]);
  return identity;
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
