#include "memd/closer.h"

#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "base/bytes.h"
#include "net/descriptor.h"

namespace tessera::memd {
namespace {

// The kernel hands a robust mutex on before it frees its dead owner's memory.
int await_death(void* mutex) {
  // A signal for the whole group must not end this process first.
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, nullptr);
  ::prctl(PR_SET_NAME, "memd-closer");
  // If it stayed paused, it would keep the dead server's port.
  ::prctl(PR_SET_PDEATHSIG, SIGCONT);
  if (::pthread_mutex_lock(static_cast<pthread_mutex_t*>(mutex)) == EOWNERDEAD) ::close_range(0, ~0U, 0);
  return 0;  // That ends the process. AddressSanitizer would object to a call of _exit on this stack.
}

}  // namespace

pid_t start_closer() {
  void* shared =
      ::mmap(nullptr, sizeof(pthread_mutex_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) net::or_throw(-1, "mmap");
  auto* alive = static_cast<pthread_mutex_t*>(shared);
  pthread_mutexattr_t kind;
  ::pthread_mutexattr_init(&kind);
  ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  if (const int error = ::pthread_mutex_init(alive, &kind); error != 0)
    throw std::system_error(error, std::generic_category(), "pthread_mutex_init");
  ::pthread_mutex_lock(alive);
  std::vector<char> stack(256 * kKiB);  // The child has a copy.
  return net::or_throw(::clone(await_death, stack.data() + stack.size(), CLONE_FILES | SIGCHLD, alive),
                       "clone");
}

}  // namespace tessera::memd
