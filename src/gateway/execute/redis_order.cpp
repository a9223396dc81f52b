// Has commands take effect in their order, and lets them overlap where that cannot show: writes to one key,
// which the client library keeps in order, and reads, which are confirmed afterwards.
//
// A read's answer is final if it was asked for, or asked for again, after all earlier commands had theirs:
// the key then held that value no earlier than they took effect. Versions never repeat, so a read that finds
// its version again keeps the moment of its first answer, and one such round settles a whole run of reads.
// A read that finds the same key and version as the command before it needs no such round.
#include "gateway/execute/window.h"

namespace tessera::gateway {
namespace {

class RedisOrder final : public Order {
 public:
  bool may_overlap(const Command& command, Args args, const Operations& queue) const override {
    const Operation& latest = *queue.back();
    // Confirming starts when nothing is in flight, so steady reads must not keep joining those that wait for
    // it.
    if (!command.has(Command::kWrites)) return !latest.batch.writes() && !queue.front()->done && !rereading_;
    const KeyList keys = command.keys_in(args);
    return latest.batch.writes() && latest.whole && keys.size() == 1 && latest.batch.key() == keys[0];
  }

  Admission admit(Operation& operation, tessera_request& request, const Operations& queue) override {
    operation.version = {};
    // So that an absent key gets a version too.
    request.if_changed = request.op == TESSERA_GET && !queue.empty() ? 1 : 0;
    Operation* const latest = request.if_changed != 0 ? queue.back().get() : nullptr;
    operation.repeats_key =
        latest != nullptr && latest->whole && latest->batch.key() == operation.batch.key();
    // It shares an answer only if it had arrived before that was asked for. One that confirms has no value,
    // and the queue's first may have no version.
    const bool follows = operation.repeats_key && queue.size() > 1 && latest->arrival == operation.arrival &&
                         !latest->done && latest->version == tessera_version{};
    return {.leader = follows ? latest : nullptr};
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
    const bool too_early = !operation.batch.writes() && operation.asked_at < settled_before_;
    const bool is_same = operation.repeats_key && operation.version == settled_version_ &&
                         settled_version_ != tessera_version{};
    if (too_early && !is_same && !failed(operation.batch.status())) return false;
    settled_version_ = failed(operation.batch.status()) ? tessera_version{} : operation.version;
    settled_at_ = std::max(settled_at_, operation.answered_at);
    if (operation.last) settled_before_ = settled_at_;
    ++settled_lately_;
    return true;
  }

  // A read that gets a new answer wastes the round for all behind it. So a round ends at an answer that has
  // no version, and does not reach much further than the last one got.
  void on_idle(const Operations& queue, Window& window) override {
    if (!std::exchange(cut_short_, false)) reach_ = rereading_ ? 2 * settled_lately_ + 1 : queue.size();
    size_t reach = reach_;
    rereading_ = !queue.empty();
    settled_lately_ = 0;
    for (const std::unique_ptr<Operation>& operation : queue) {
      if (operation->put_off) return;
      if (!failed(operation->batch.status())) {
        if (operation->version == tessera_version{}) reach = 1;
        cut_short_ = !window.read_again(*operation);
        if (cut_short_) return;
      }
      if (reach > 1) {
        --reach;
      } else if (operation->last) {
        return;
      }
    }
  }

 private:
  uint64_t clock_ = 0;                 // Counts answers.
  uint64_t settled_at_ = 0;            // By when everything that is settled had its answer.
  uint64_t settled_before_ = 0;        // The same, without the command that is partly settled.
  tessera_version settled_version_{};  // Of the last read that has been settled.
  size_t settled_lately_ = 0;          // Since reads were last sent again.
  size_t reach_ = 0;                   // Of the last round.
  bool cut_short_ = false;  // That round found no room, which says nothing of how far it would have got.
  bool rereading_ = false;
};

}  // namespace

std::unique_ptr<Order> make_redis_order() { return std::make_unique<RedisOrder>(); }

}  // namespace tessera::gateway
