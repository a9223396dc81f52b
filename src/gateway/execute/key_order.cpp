// Keeps the order of commands on one key, and no other. The client library does that for writes. A read waits
// for whatever is in flight on its key, and a write waits for reads.
#include <array>

#include "gateway/execute/window.h"

namespace tessera::gateway {
namespace {

class KeyOrder final : public Order {
 public:
  Admission admit(Operation& operation, tessera_request& /*request*/, const Operations& queue) override {
    const Bytes key = operation.batch.key();
    operation.key_hash = std::hash<Bytes>()(key);
    if (running_near(operation) == 0) return {};
    const auto latest = std::find_if(queue.rbegin(), queue.rend(), [&](const auto& each) {
      return each->key_hash == operation.key_hash && !each->done;
    });
    if (latest == queue.rend()) return {};
    Operation& earlier = **latest;
    if (earlier.batch.writes() || operation.batch.writes())
      return {earlier.batch.writes() && operation.batch.writes()};
    // A read may share an earlier read's answer only if it had arrived before that one began. Otherwise it
    // could miss a write that was acknowledged in between.
    return {earlier.arrival == operation.arrival && earlier.batch.key() == key, &earlier};
  }

  void on_sent(Operation& operation) override { ++running_near(operation); }

  bool on_result(Operation& operation, const tessera_result& /*result*/) override {
    --running_near(operation);
    return true;
  }

 private:
  uint16_t& running_near(const Operation& operation) {
    return running_[operation.key_hash % running_.size()];
  }

  std::array<uint16_t, 1024> running_{};  // Saves most searches of the queue.
};

}  // namespace

std::unique_ptr<Order> make_key_order() { return std::make_unique<KeyOrder>(); }

}  // namespace tessera::gateway
