// OpenSSL takes locks of its own, and a forked child would inherit one as held by a thread that it does not
// have. So a fork waits until no thread is inside OpenSSL.
#pragma once

namespace tessera::net {

// Every call of OpenSSL is made while one of these lasts. A thread has at most one at a time.
class OpenSslUse {
 public:
  OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  OpenSslUse& operator=(const OpenSslUse&) = delete;
  ~OpenSslUse();
};

}  // namespace tessera::net
