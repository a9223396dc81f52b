#include "net/openssl_use.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <optional>

namespace tessera::net {
namespace {

// A steady stream of users must not keep a fork waiting.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
pthread_rwlock_t users = kUnlocked;

// The child's thread has a new id, so it could not unlock what the parent's has locked.
[[maybe_unused]] const int kForksWait = pthread_atfork(
    [] { pthread_rwlock_wrlock(&users); }, [] { pthread_rwlock_unlock(&users); }, [] { users = kUnlocked; });

// OpenSSL also takes locks as a thread ends. This does that work first, because its key is the older one.
const std::optional<pthread_key_t> kThreadEnd = [] {
  pthread_key_t key{};
  const int error = pthread_key_create(&key, [](void* /*mark*/) {
    pthread_rwlock_rdlock(&users);
    OPENSSL_thread_stop();
    pthread_rwlock_unlock(&users);
  });
  return error == 0 ? std::optional(key) : std::nullopt;
}();

}  // namespace

OpenSslUse::OpenSslUse() {
  if (kThreadEnd) pthread_setspecific(*kThreadEnd, &users);
  pthread_rwlock_rdlock(&users);
}

OpenSslUse::~OpenSslUse() { pthread_rwlock_unlock(&users); }

}  // namespace tessera::net
