// Lets pipelined reads overlap, and yet take effect in their order.
//
// A read's answer is final if it was asked for, or asked for again, after all earlier reads had theirs: the
// key then held that value no earlier than they took effect. Versions never repeat, so a read that finds its
// version again keeps the moment of its first answer, and one such round settles a whole run of reads.
#include "gateway/execute/window.h"

namespace tessera::gateway {
namespace {

class ReadOrder final : public Order {
 public:
  Admission admit(Operation& operation, tessera_request& request, const Operations& queue) override {
    operation.version = {};
    request.if_changed = queue.empty() ? 0 : 1;  // So that an absent key gets a version too.
    return {};
  }

  void on_sent(Operation& operation) override { operation.asked_at = clock_; }

  bool on_result(Operation& operation, const tessera_result& result) override {
    const bool confirmed = !failed(result.status) && operation.version != tessera_version{} &&
                           operation.version == result.version;
    if (!confirmed) operation.answered_at = ++clock_;
    operation.version = result.version;
    return !confirmed;
  }

  bool settle(const Operation& operation) override {
    if (operation.asked_at < settled_at_ && !failed(operation.batch.status())) return false;
    settled_at_ = std::max(settled_at_, operation.answered_at);
    ++settled_lately_;
    return true;
  }

  // A read that gets a new answer wastes the round for all behind it. So a round ends at an answer that has
  // no version, and does not reach much further than the last one got.
  void on_idle(const Operations& queue, Window& window) override {
    size_t reach = std::exchange(rereading_, !queue.empty()) ? 2 * settled_lately_ + 1 : queue.size();
    settled_lately_ = 0;
    for (const std::unique_ptr<Operation>& operation : queue) {
      if (!failed(operation->batch.status())) {
        if (operation->version == tessera_version{}) reach = 1;
        if (!window.read_again(*operation)) return;
      }
      if (--reach == 0) return;
    }
  }

 private:
  uint64_t clock_ = 0;         // Counts answers.
  uint64_t settled_at_ = 0;    // By when every read that is settled had its answer.
  size_t settled_lately_ = 0;  // Since reads were last sent again.
  bool rereading_ = false;
};

}  // namespace

std::unique_ptr<Order> make_read_order() { return std::make_unique<ReadOrder>(); }

}  // namespace tessera::gateway
