#include "sim/additions.h"

namespace tessera::sim {
namespace {

constexpr Bytes kName = "sum";

tessera_request on_counter(tessera_op op, uint64_t delta = 0) {
  return {.size = sizeof(tessera_request),
          .op = op,
          .key = {kName.data(), kName.size()},
          .delta = static_cast<int64_t>(delta)};
}

}  // namespace

Additions::Additions(Cluster& cluster, const Plan& plan) : cluster_(cluster) {
  if (plan.trades.odds == 0 || plan.faults.disasters > 0) return;
  odds_ = plan.workload.operations / 40;
  for (int part = 0; part < 256; ++part) cluster.ledger.traded_keys.insert(fmt::format("{}#{}", kName, part));
}

void Additions::act(ClientProcess& client) {
  Dice& dice = cluster_.world.dice;
  if (next_bit_ == 0 || !dice.one_in(odds_)) return;
  const uint64_t bit = std::exchange(next_bit_, next_bit_ << 2);
  tessera_request request = on_counter(TESSERA_COUNTER_ADD, bit);
  if (dice.one_in(2)) request.timeout_ms = dice.any_scale(1ms, 1s) / 1ms;
  possible_ |= bit;
  client.submit_raw(request, [this, bit, &in_doubt = in_doubt_[client.id()]](const tessera_result& result) {
    if (result.status == TESSERA_OK) {
      certain_ |= bit | (in_doubt & (bit - 1));
    } else if (result.status == TESSERA_UNKNOWN) {
      in_doubt |= bit;
    } else {
      possible_ &= ~bit;
    }
  });
}

void Additions::check(ClientProcess& reader) {
  if (odds_ == 0) return;
  reader.submit_raw(on_counter(TESSERA_COUNTER_GET), [this](const tessera_result& result) {
    if (result.status != TESSERA_OK)
      return cluster_.world.fail(fmt::format("no progress: the counter gives: {}", result.message));
    const auto sum = static_cast<uint64_t>(result.counter);
    if ((sum & ~possible_) != 0 || (certain_ & ~sum) != 0)
      cluster_.world.fail(fmt::format("broken promise: the counter is {:x}, and not between {:x} and {:x}",
                                      sum, certain_, possible_),
                          Harm::kWrongAnswer);
  });
}

}  // namespace tessera::sim
