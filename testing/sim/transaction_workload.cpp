#include "sim/transaction_workload.h"

namespace tessera::sim {
namespace {

// Checking takes time that is exponential in the open writes. At this many, a new group takes over.
constexpr uint32_t kMostOpenWrites = 7;
constexpr size_t kMostInFlight = 3;

}  // namespace

void TransactionWorkload::add_group() {
  Group& group = groups_.emplace_back(fmt::format("t{}.", groups_.size()), plan_.transaction_keys);
  group.value_bytes = plan_.value_bytes;
  cluster_.ledger.transaction_keys.insert(group.keys.begin(), group.keys.end());
  // Any key may have to remember them all.
  group.next_id = 1;
  group.last_id = cluster_.layout.spec.geometry.max_request_ids;
}

void TransactionWorkload::act(ClientProcess& client) {
  if (plan_.transaction_keys != 0) send_new(client, cluster_.world.dice.pick({0U, 2U, 8U}));
}

void TransactionWorkload::send_new(ClientProcess& client, uint32_t follow_ups) {
  if (client.in_flight() >= kMostInFlight) return;
  Dice& dice = cluster_.world.dice;
  if (groups_.empty() || groups_.back().open_writes >= kMostOpenWrites || groups_.back().history.size() > 300)
    add_group();
  Group& group = groups_.back();
  if (group.to_repeat != nullptr && dice.one_in(2))
    return send(client, group, *std::exchange(group.to_repeat, nullptr), follow_ups);
  send(client, group, group.errands.emplace_back(group, ++values_, dice.next()), follow_ups);
}

void TransactionWorkload::send(ClientProcess& client, Group& group, checker::Errand& errand,
                               uint32_t follow_ups) {
  World& world = cluster_.world;
  tessera_request request = errand.send(cluster_.ledger.tick());
  if (!expects_answers_ && world.dice.one_in(plan_.haste_odds))
    request.timeout_ms = world.dice.any_scale(1ms, 1s) / 1ms;
  checker::Transaction& record = group.history.emplace_back(errand.record());
  errand.on_function = [&] { record = errand.record(); };
  const uint32_t writes = record.writes() || errand.has_function() ? 1 : 0;
  group.open_writes += writes;
  world.trace(Detail::kRequests, "  {} sends on {}: {}", client.machine.name, group.keys[0],
              describe(record));
  client.submit_raw(request, [&, writes, follow_ups, start = world.now(),
                              strict = expects_answers_](const tessera_result& result) {
    errand.answer(result, cluster_.ledger.tick());
    record = errand.record();
    world.trace(Detail::kRequests, "  {} gets  on {}: {} {}", client.machine.name, group.keys[0],
                describe(record), result.message);
    if (result.status != TESSERA_UNKNOWN) group.open_writes -= writes;
    if (errand.has_request_id() && (result.status != TESSERA_OK || world.dice.one_in(2)))
      group.to_repeat = &errand;
    const bool moved =
        result.status == TESSERA_UNKNOWN && std::ranges::any_of(group.keys, [&](const std::string& key) {
          return cluster_.last_replay(key) >= start;
        });
    const bool by_faults =
        result.status >= TESSERA_UNAVAILABLE && result.status <= TESSERA_UNKNOWN && (!strict || moved);
    const bool full =
        result.status == TESSERA_FULL && (plan_.may_fill || (!strict && cluster_.was_crippled()));
    if (result.status > TESSERA_CONFLICT && !by_faults && !full)
      world.fail(fmt::format("no progress: {} on {} ended with status {}: {}", describe(record),
                             group.keys[0], result.status, result.message));
    if (follow_ups > 0) send_new(client, follow_ups - 1);
  });
}

void TransactionWorkload::read_every_key(ClientProcess& reader) {
  for (Group& group : groups_) send(reader, group, group.errands.emplace_back(group), 0);
}

void TransactionWorkload::check_history() const {
  for (const Group& group : groups_) {
    if (const auto why = checker::check_serial({group.history.begin(), group.history.end()}))
      throw Violation(
          fmt::format("not linearizable: transactions on {}: {}", group.keys[0], why->explanation),
          why->undecided ? Harm::kUnproven : Harm::kWrongAnswer);
  }
}

}  // namespace tessera::sim
