// Sends gets as polls (`if_changed`), and turns their answers back into those of plain gets. So the checker
// judges "unchanged" as it would the value.
#pragma once

#include <map>
#include <span>

#include "checker/history.h"
#include "tessera/tessera.h"

namespace tessera::sim {

class Polls {
 public:
  struct Seen {
    tessera_version version{};
    std::string value;
    int64_t expires_at_ms = 0;
  };

  // Makes the get a poll of what any client last read, and returns that.
  Seen begin(const std::string& key, tessera_request& get);
  // `history` is the key's, and includes the get. False if this and an earlier poll gave the same absence
  // although the key was present in between.
  bool end(const std::string& key, const Seen& known, const checker::Operation& get,
           std::span<const checker::Operation> history, checker::Time now, tessera_result& result);

 private:
  struct Key {
    Seen seen;
    uint64_t absence = 0;
    checker::Time absent_at = 0;
  };
  std::map<std::string, Key> keys_;
};

}  // namespace tessera::sim
