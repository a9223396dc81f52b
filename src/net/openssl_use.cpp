#include "net/openssl_use.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <csignal>
#include <optional>

namespace tessera::net {
namespace {

// A steady stream of users must not keep a fork waiting.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
pthread_rwlock_t users = kUnlocked;

// A signal handler that forks cannot wait for the call that it has interrupted. POSIX lets its child call
// only async-signal-safe functions, so nothing needs to.
[[gnu::tls_model("initial-exec")]] thread_local volatile std::sig_atomic_t is_inside = 0;

void enter() {
  is_inside = 1;
  pthread_rwlock_rdlock(&users);
}

void leave() {
  pthread_rwlock_unlock(&users);
  is_inside = 0;
}

void before_fork() {
  if (is_inside == 0) pthread_rwlock_wrlock(&users);
}

void in_parent() {
  if (is_inside == 0) pthread_rwlock_unlock(&users);
}

// The child's thread has a new id, so it could not unlock what the parent's has locked.
void in_child() {
  if (is_inside == 0) users = kUnlocked;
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

}  // namespace tessera::net
