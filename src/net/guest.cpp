#include "net/guest.h"

#include <pthread.h>

namespace tessera::net {
namespace {

// A new thread inherits the mask of the thread that starts it.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t blocked;
    sigfillset(&blocked);
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) sigdelset(&blocked, fault);
    const sigset_t open = runtime_signals();
    for (int number = 1; number <= SIGRTMAX; ++number) {
      if (sigismember(&open, number) == 1) sigdelset(&blocked, number);
    }
    ::pthread_sigmask(SIG_BLOCK, &blocked, &before_);
  }
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { ::pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace

sigset_t runtime_signals() {
  sigset_t blocked;
  sigset_t found;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  sigemptyset(&found);
  const auto consider = [&](int number) {
    struct sigaction action{};
    ::sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN && sigismember(&blocked, number) == 0)
      sigaddset(&found, number);
  };
  // Boehm's collector uses the first two, Mono's own and .NET use real-time signals, and others use the rest.
  for (const int number : {SIGPWR, SIGXCPU, SIGUSR1, SIGUSR2, SIGURG}) consider(number);
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) consider(number);
  return found;
}

std::thread start_guest_thread(const char* name, std::function<void()> work) {
  const SignalsBlocked blocked;
  return std::thread([name, work = std::move(work)] {
    ::pthread_setname_np(::pthread_self(), name);
    work();
  });
}

}  // namespace tessera::net
