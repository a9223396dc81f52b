#include "net/stop_signals.h"

#include <sys/eventfd.h>

#include <atomic>
#include <csignal>

#include "net/descriptor.h"

namespace tessera::net {
namespace {

std::atomic<bool> requested = false;
std::atomic<int> bell = -1;

void on_stop_signal(int /*number*/) {
  const int error = errno;
  requested = true;
  ::eventfd_write(bell, 1);
  errno = error;
}

int install_handlers() {
  // It is never closed, because a signal may arrive while the program exits.
  bell = or_throw(Descriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)).release(), "eventfd");
  struct sigaction action{};
  action.sa_handler = on_stop_signal;
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  struct sigaction hangup{};
  ::sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) ::sigaction(SIGHUP, &action, nullptr);
  for (const int number : {SIGINT, SIGTERM}) ::sigaction(number, &action, nullptr);
  return bell;
}

}  // namespace

int catch_stop_signals() {
  static const int kBell = install_handlers();
  return kBell;
}

bool stop_requested() { return requested; }

}  // namespace tessera::net
