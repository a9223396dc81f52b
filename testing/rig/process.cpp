#include "rig/process.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <system_error>
#include <thread>

namespace tessera::rig {
namespace {

constexpr int kLongestWaitMs = 300'000;

[[noreturn]] void throw_errno(const std::string& what) {
  throw std::system_error(errno, std::generic_category(), what);
}

// Unlike a pipe, it never fills, so nobody has to read while the child runs.
int memory_file() {
  const int fd = memfd_create("output", MFD_CLOEXEC);
  if (fd < 0) throw_errno("memfd_create");
  return fd;
}

std::string path_of(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

}  // namespace

Process::Process(const Arguments& command, const std::string& input)
    : out_(memory_file()), err_(memory_file()) {
  for (const std::string& argument : command) name_ += " " + argument.substr(0, 80);
  const int in = memory_file();
  write_file(path_of(in), input);
  std::vector<char*> argv;
  for (const std::string& argument : command) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  pid_ = fork();
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setpgid(0, 0);  // Ctrl-C is for the parent, whose clean-up may need this child to finish.
    dup2(in, STDIN_FILENO);
    dup2(out_, STDOUT_FILENO);
    dup2(err_, STDERR_FILENO);
    execvp(argv[0], argv.data());
    _exit(127);
  }
  close(in);
  if (pid_ < 0) throw_errno("fork");
}

Process::~Process() {
  if (pid_ > 0) {
    signal(SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  close(out_);
  close(err_);
}

bool Process::running() const {
  siginfo_t ended{};
  return pid_ > 0 && waitid(P_PID, pid_, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 && ended.si_pid == 0;
}

void freeze(pid_t pid) {
  kill(pid, SIGSTOP);
  // The other threads go on until the one that gets the signal has run.
  std::ignore = eventually([&] {
    std::error_code gone;
    for (const auto& thread :
         std::filesystem::directory_iterator("/proc/" + std::to_string(pid) + "/task", gone)) {
      std::string stat;
      std::getline(std::ifstream(thread.path() / "stat"), stat);
      if (const size_t name_end = stat.rfind(") ");
          name_end != std::string::npos && std::strchr("RSD", stat[name_end + 2]) != nullptr)
        return false;
    }
    return true;
  });
}

void Process::signal(int number) const {
  if (pid_ <= 0) return;
  if (number == SIGSTOP) {
    freeze(pid_);
  } else {
    kill(pid_, number);
  }
}

std::string Process::out() const { return read_file(path_of(out_)); }
std::string Process::err() const { return read_file(path_of(err_)); }

Ran Process::wait() {
  if (pid_ > 0) {
    pollfd ended{.fd = static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)), .events = POLLIN};
    if (ended.fd < 0) throw_errno("pidfd_open");
    const int ready = TEMP_FAILURE_RETRY(poll(&ended, 1, kLongestWaitMs));
    close(ended.fd);
    if (ready == 0) throw std::runtime_error("this has not ended in five minutes:" + name_ + "\n" + err());
  }
  int status = 0;
  if (pid_ <= 0 || waitpid(pid_, &status, 0) < 0) throw_errno("waitpid");
  pid_ = 0;
  return {WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status), out(), err()};
}

bool eventually(const std::function<bool()>& condition, std::chrono::seconds limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return true;
}

std::string read_file(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) throw_errno("cannot read " + path.string());
  std::ostringstream text;
  text << file.rdbuf();
  return text.str();
}

void write_file(const std::filesystem::path& path, const std::string& text) {
  std::ofstream file(path, std::ios::binary);
  if (!(file << text << std::flush)) throw_errno("cannot write " + path.string());
}

TempDir::TempDir() {
  std::string name = std::filesystem::temp_directory_path() / "tessera-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) throw_errno("mkdtemp");
  path_ = name;
}

TempDir::~TempDir() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace tessera::rig
