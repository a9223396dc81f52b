// What one connection has seen of others that write its keys. Only speed rests on it.
#pragma once

#include "gateway/shared.h"

namespace tessera::gateway {

class Rivalry {
 public:
  Rivalry(Shared& shared, uint64_t connection) : shared_(shared), connection_(connection) {}

  // The connection is about to start a write of the key, and has nothing in flight.
  void begin_write(Bytes key, Time now);
  // Whether another write of that key may be under way.
  bool is_contended() const { return key_ == contended_key_ && now_ < contended_until_; }
  // Whether a run may begin with it. Otherwise single writes would keep waiting for intents.
  bool allows_run() const;
  // Returns whether the run may also take the key with that hash.
  bool take_for_run(size_t key, bool writes);

 private:
  Duration meet(size_t key, bool writes);
  Duration reach_of_a_run() const;

  Shared& shared_;
  const uint64_t connection_;
  Time now_;
  size_t key_ = 0;
  size_t contended_key_ = 0;
  Time contended_until_;
  Duration since_rival_ = Duration::max();
  float share_ = 0;  // Of its latest keys, that another run could have held.
};

}  // namespace tessera::gateway
