// What a recording client asks of the store. It knows nothing of how requests are sent or recorded.
#pragma once

#include <string>
#include <vector>

#include "base/random.h"
#include "tessera/tessera.h"

namespace tessera::chaos {

// Every client of one history must be given the same.
struct KeySpace {
  std::string prefix = "chaos:";
  uint32_t cold_keys = 10'000;  // Seldom written, so they are mostly in stripes.
  uint32_t hot_keys = 4;        // Gets and puts from every client at once.
  uint32_t mixed_keys = 16;     // Every operation and condition, expiry and request ids.
  uint32_t value_bytes = 1200;

  uint32_t size() const { return cold_keys + hot_keys + mixed_keys; }
  std::string key(uint32_t index) const;
  std::string mixed_prefix() const { return prefix + "mixed:"; }
  std::vector<std::string> mixed() const;
};

// Longer than the promise, so that a broken promise shows as a long wait.
constexpr uint32_t kPatientMs = 15'000;

// A request that owns its bytes.
struct Errand {
  tessera_request request() const;

  uint32_t key_index = 0;
  std::string key;
  std::string value;  // Also what an update writes.
  std::string request_id;
  tessera_action action = TESSERA_WRITE;  // Of an update.
  tessera_request fields{.timeout_ms = kPatientMs};
};

class Workload {
 public:
  Workload(KeySpace keys, uint64_t client, uint64_t seed);

  Errand plain(tessera_op op, uint32_t key_index);
  Errand random();

  // The key that `random` chose has enough in flight for the checker to follow.
  bool is_crowded(const Errand& errand) const;
  void started(const Errand& errand);
  // Returns whether to send it again, under its request id.
  bool ended(const Errand& errand, const tessera_result& result);

 private:
  struct Memory {
    tessera_version version{};
    uint32_t in_flight = 0;
  };

  bool one_in(uint64_t count) { return random_.below(count) == 0; }
  std::string unique_value(size_t bytes);
  Errand cold();
  Errand mixed();

  KeySpace keys_;
  uint64_t client_;
  Random random_;
  uint64_t made_ = 0;
  std::vector<Memory> memory_;
};

}  // namespace tessera::chaos
