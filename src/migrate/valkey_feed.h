// Follows a Valkey's changes through client tracking, in which a server names every key that is written,
// deleted or expired. That needs no change to the server's configuration, and no knowledge of its dump files.
#pragma once

#include <chrono>

#include "migrate/valkey_side.h"

namespace tessera::migrate {

class ValkeyFeed final : public Feed {
 public:
  explicit ValkeyFeed(ValkeySide& side);
  News poll() override;

 private:
  static void take_until_pong(ValkeyLink& listener, Keys& keys);

  ValkeySide& side_;
  std::deque<ValkeyLink> listeners_;  // One for each primary.
  std::unique_ptr<Scan> scan_;        // Null once it has ended.
};

}  // namespace tessera::migrate
