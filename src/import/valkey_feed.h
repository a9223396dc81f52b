// Follows a Valkey's changes through client tracking, in which a server names every key that is written,
// deleted or expired. That needs no change to the server's configuration, and no knowledge of its dump files.
#pragma once

#include "import/valkey.h"

namespace tessera::importer {

// At first every key counts as changed.
class ValkeyFeed {
 public:
  struct News {
    Keys keys;
    bool complete = false;  // Every change from before this poll has now been named.
  };

  explicit ValkeyFeed(Valkey& valkey);
  // After a Failure, changes may have been missed, and the feed is of no more use.
  News poll();

 private:
  static void take_until_pong(ValkeyLink& listener, Keys& keys);

  Valkey& valkey_;
  std::deque<ValkeyLink> listeners_;  // One for each primary.
  Walk scan_;                         // Null once it has ended.
};

}  // namespace tessera::importer
