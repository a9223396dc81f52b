// Clears up after transactions whose clients have died, on keys that nobody asks for. Until then such a key
// keeps two values, and does not expire.
//
// A fold or a cleaning names each pending record that it moves. If that is still its key's record some
// seconds later, the keeper gets the key as a client, and so does what any reader would do.
//
// A keeper may end first, or have too many. So the record's segment also counts a byte as expiring soon. The
// census keeps that, and the sweep for expired keys then names the record again.
#pragma once

#include <deque>

#include "keeper/shard_owner.h"

namespace tessera {

class Leftovers {
 public:
  static constexpr int64_t kNamedAgainAfterMs = 30'000;

  explicit Leftovers(ShardOwner& owner) : owner_(owner) {}

  void note(SlotAt seen, Bytes key);
  Time due() const { return suspects_.empty() || !running_.empty() ? Time::max() : suspects_.front().due; }
  // It reads their slots. The client, which has connections of its own, then works in the background.
  Task<bool> check_suspects();
  // Starts the client on these keys, unless it is at work.
  void sweep(std::vector<std::string> keys);

 private:
  struct Suspect {
    SlotAt seen;
    std::optional<Epoch> index_epoch;  // Of the slot's part.
    std::string key;
    Time due;
  };

  Task<> get_all(std::vector<std::string> keys);

  ShardOwner& owner_;
  std::deque<Suspect> suspects_;
  Scope running_;
};

}  // namespace tessera
