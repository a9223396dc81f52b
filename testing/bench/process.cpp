#include "bench/process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <fstream>

#include "net/descriptor.h"

namespace tessera::bench {
namespace {

int exit_code_of(int status) { return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status); }

}  // namespace

Crew::~Crew() {
  for (const pid_t pid : running_) kill(pid, SIGKILL);
  for (const pid_t pid : running_) waitpid(pid, nullptr, 0);
}

pid_t Crew::start(const std::function<void()>& work) {
  const pid_t parent = getpid();
  const pid_t child = net::or_throw(fork(), "fork");
  if (child != 0) return running_.emplace_back(child);

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  prctl(PR_SET_TIMERSLACK, 1);  // The default would add up to 50 us to every scheduled start.
  try {
    work();
    _exit(0);
  } catch (const std::exception& error) {
    const auto* failure = dynamic_cast<const Failure*>(&error);
    if (thrown_->message.offer(error.what())) {
      thrown_->exit_code = failure != nullptr ? failure->exit_code() : kExitUnavailable;
    }
    _exit(1);
  }
}

pid_t Crew::start_program(const std::vector<std::string>& command) {
  return start([&] {
    // As `tessera up` runs its nodes: with the default slack, and in a session of its own, which the
    // scheduler may give a share of its own.
    prctl(PR_SET_TIMERSLACK, 0);
    setsid();
    std::vector<char*> arguments(command.size() + 1);
    std::ranges::transform(command, arguments.begin(),
                           [](const std::string& word) { return const_cast<char*>(word.c_str()); });
    net::or_throw(execvp(arguments[0], arguments.data()), command[0]);
  });
}

bool Crew::check() {
  int worst = 0;
  std::erase_if(running_, [&](pid_t pid) {
    int status = 0;
    if (waitpid(pid, &status, WNOHANG) == 0) return false;
    worst = std::max(worst, exit_code_of(status));
    return true;
  });
  if (worst == 0) return !running_.empty();
  sleep_for(10 * kMillisecond);  // Another process may be half-way through leaving its message.
  if (thrown_->exit_code != 0) throw Failure(thrown_->message.text(), thrown_->exit_code);
  throw Failure(fmt::format("a child process ended with code {}", worst));
}

void Crew::join() {
  while (check()) sleep_for(10 * kMillisecond);
}

std::optional<double> cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return to_seconds((time.tv_sec * kSecond) + time.tv_nsec);
}

double resident_bytes(pid_t pid) {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped_pages >> resident_pages;
  return static_cast<double>(resident_pages) * getpagesize();
}

}  // namespace tessera::bench
