#pragma once

#include <pthread.h>

namespace tessera::library {

// A cancelled thread is unwound from its next system call that can wait. No request would survive that, so
// each call that makes one puts the cancellation off until it has returned. That takes two locked
// instructions, which wait for every earlier store to reach the cache.
class NoCancellation {
 public:
  NoCancellation() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  NoCancellation(const NoCancellation&) = delete;
  NoCancellation& operator=(const NoCancellation&) = delete;
  ~NoCancellation() { pthread_setcancelstate(before_, &before_); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace tessera::library
