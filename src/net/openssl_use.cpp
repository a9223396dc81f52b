#include "net/openssl_use.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <csignal>
#include <ctime>
#include <optional>

namespace tessera::net {
namespace {

// A steady stream of users must not keep a fork waiting.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
pthread_rwlock_t users = kUnlocked;

constexpr time_t kLongestForkSeconds = 1;
std::atomic<uint64_t> fork_number = 1;  // Of the fork that is under way, or else of the next.
std::atomic<uint64_t> stuck_fork = 0;
std::atomic<uint64_t> users_without_lock = 0;
bool may_have_inherited_locks = false;

// A signal handler that forks cannot wait for the call that it has interrupted. POSIX lets its child call
// only async-signal-safe functions, so nothing needs to.
[[gnu::tls_model("initial-exec")]] thread_local volatile std::sig_atomic_t is_inside = 0;
[[gnu::tls_model("initial-exec")]] thread_local bool has_lock = false;

bool wait_for_fork() {
  const uint64_t number = fork_number;
  if (stuck_fork == number) return false;
  timespec deadline{};
  clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_sec += kLongestForkSeconds;
  if (pthread_rwlock_timedrdlock(&users, &deadline) == 0) return true;
  stuck_fork = number;
  return false;
}

void enter() {
  is_inside = 1;
  has_lock = pthread_rwlock_tryrdlock(&users) == 0 || wait_for_fork();
  if (!has_lock) ++users_without_lock;
}

void leave() {
  if (has_lock) {
    pthread_rwlock_unlock(&users);
  } else {
    --users_without_lock;
  }
  is_inside = 0;
}

void before_fork() {
  if (is_inside == 0) pthread_rwlock_wrlock(&users);
}

void in_parent() {
  if (is_inside != 0) return;
  ++fork_number;
  pthread_rwlock_unlock(&users);
}

// The child's thread has a new id, so it could not unlock what the parent's has locked.
void in_child() {
  if (is_inside != 0) return;
  ++fork_number;
  users = kUnlocked;
  may_have_inherited_locks |= users_without_lock > 0;
}

[[maybe_unused]] const int kForksWait = pthread_atfork(before_fork, in_parent, in_child);

// OpenSSL also takes locks as a thread ends. This does that work first, because its key is the older one.
const std::optional<pthread_key_t> kThreadEnd = [] {
  pthread_key_t key{};
  const int error = pthread_key_create(&key, [](void* /*mark*/) {
    enter();
    OPENSSL_thread_stop();
    leave();
  });
  return error == 0 ? std::optional(key) : std::nullopt;
}();

}  // namespace

OpenSslUse::OpenSslUse() {
  if (kThreadEnd) pthread_setspecific(*kThreadEnd, &users);
  enter();
}

OpenSslUse::~OpenSslUse() { leave(); }

OSSL_LIB_CTX* OpenSslUse::library() {
  // The host's threads may still use a client while the process exits.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  static OSSL_LIB_CTX* const kLibrary = OSSL_LIB_CTX_new();
  return kLibrary;
}

bool OpenSslUse::is_possible() { return !may_have_inherited_locks; }

}  // namespace tessera::net
