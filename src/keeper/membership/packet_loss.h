// Finds a server whose link loses so many packets that TCP waits for seconds, although probes get through.
//
// It goes by whether the kernel had to send a probe again. A busy server or a standing queue only delays one.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "verbs/env.h"

namespace tessera {

class PacketLoss {
 public:
  // Forgets any other server.
  void watch(const std::vector<std::string>& addresses);
  // Of a probe that was answered. Returns whether lossy() has changed.
  bool note(const std::string& address, bool was_resent, Duration now);
  // Whether more probes would settle a doubt of that server.
  bool is_on_trial(const std::string& address, Duration now) const;
  const std::set<std::string>& lossy() const { return lossy_; }

 private:
  struct Record {
    int score = 0;
    Duration doubted_at{0};  // When the score last left 0.
    Duration recent_until{0};
  };

  // Otherwise the fault is that of this keeper's link, or of the whole network.
  bool are_most_others_sound(const std::string& address, Duration now) const;

  std::map<std::string, Record> records_;
  std::set<std::string> lossy_;
};

}  // namespace tessera
