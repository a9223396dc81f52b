// OpenSSL takes locks of its own, and a forked child would inherit one as held by a thread that it does not
// have. So a fork waits until no thread is inside OpenSSL.
//
// The host's own fork handler may then wait for a thread that needs OpenSSL. So no thread waits long for a
// fork.
#pragma once

struct ossl_lib_ctx_st;

namespace tessera::net {

// Every call of OpenSSL is made while one of these lasts. A thread has at most one at a time.
class OpenSslUse {
 public:
  OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  OpenSslUse& operator=(const OpenSslUse&) = delete;
  ~OpenSslUse();

  // Algorithms come from here. Another library may have loaded the machine's openssl.cnf into the default
  // one.
  static ossl_lib_ctx_st* library();

  // False in a child that was forked while such a thread was inside OpenSSL, where a call could hang.
  static bool is_possible();
};

}  // namespace tessera::net
