#include "sim/trades.h"

#include "client/job.h"
#include "client/step_report.h"
#include "format/id_list.h"

namespace tessera::sim {
namespace {

using checker::Access;
using checker::Transaction;

// Checking takes time that is exponential in the open writes. At this many, a new group takes over.
constexpr uint32_t kMostOpenWrites = 7;
constexpr size_t kMostErrands = 200;
constexpr size_t kMostInFlight = 4;

std::vector<tessera_result> steps_of(const tessera_result& result) {
  std::vector<tessera_result> steps(step_count(result));
  for (size_t i = 0; i < steps.size(); ++i) steps[i] = step_of(result, i);
  return steps;
}

}  // namespace

Trades::Trades(Cluster& cluster, const Plan& plan) : cluster_(cluster), plan_(plan) {
  cluster.ledger.on_scan = [this](const checker::History& reads) { note_scan(reads); };
}

void Trades::add_group() {
  const TradePlan& trades = plan_.trades;
  Group& group = groups_.emplace_back(fmt::format("kt{}.", groups_.size()), trades.keys);
  group.value_bytes = trades.value_bytes;
  group.longest_life_ms = trades.longest_life_ms;
  group.last_id = plan_.faults.disasters > 0 ? 0 : checker::kMostRequestIds;
  group.ids_of_a_key = cluster_.layout.spec.geometry.max_request_ids / kEntriesOfAnId;
  group.met_faults = !expects_answers_;
  for (const Group::Key& key : group.keys) cluster_.ledger.traded_keys.insert(key.name);
}

void Trades::expect_answers() {
  expects_answers_ = true;
  if (plan_.trades.odds != 0) add_group();
}

void Trades::act(ClientProcess& client) {
  Dice& dice = cluster_.world.dice;
  if (dice.one_in(plan_.trades.odds)) send_new(client, dice.pick({0U, 2U, 8U}));
}

void Trades::send_new(ClientProcess& client, uint32_t follow_ups) {
  if (client.in_flight() >= kMostInFlight) return;
  if (groups_.empty() || groups_.back().open_writes >= kMostOpenWrites ||
      groups_.back().errands.size() >= kMostErrands) {
    if (groups_.size() >= TradePlan::kMostGroups) return;
    add_group();
  }
  Dice& dice = cluster_.world.dice;
  Group& group = groups_.back();
  if (group.to_repeat != nullptr && dice.one_in(3)) {
    checker::Errand repeat = *std::exchange(group.to_repeat, nullptr);
    if (dice.one_in(2)) repeat.reverse_steps();
    return send(client, group, std::move(repeat), follow_ups);
  }
  send(client, group, {group, ++errands_, dice.next()}, follow_ups);
}

void Trades::send(ClientProcess& client, Group& group, checker::Errand made, uint32_t follow_ups) {
  World& world = cluster_.world;
  checker::Errand& errand = group.errands.emplace_back(std::move(made));
  tessera_request request = errand.send(cluster_.ledger.tick());
  if (!expects_answers_ && world.dice.one_in(plan_.workload.haste_odds))
    request.timeout_ms = world.dice.any_scale(1ms, 1s) / 1ms;
  Transaction& record = group.history.emplace_back(errand.record());
  written_[checker::Value::of(group.bytes_of(errand.value()))] = errand.value();
  errand.on_function = [&] { record = errand.record(); };
  // A repeat may overtake the first attempt.
  if (errand.has_request_id() && world.dice.one_in(2)) group.to_repeat = &errand;
  const uint32_t writes = errand.may_write() ? 1 : 0;
  group.open_writes += writes;
  const auto trace = [&, op = request.op](const char* verb, const char* message) {
    if (!world.shows(Detail::kRequests)) return;
    world.trace(Detail::kRequests, "  {} {} operation {} on {}: {} {}", client.machine.name, verb, op,
                group.keys[0].name, describe(record), message);
  };
  trace("sends", "");
  client.submit_raw(
      request, [&, trace, writes, follow_ups, start = world.now(), op = request.op,
                lost_before = lost_intents_.size(), strict = expects_answers_](const tessera_result& result) {
        errand.answer(result, steps_of(result), cluster_.ledger.tick(),
                      {cluster_.ledger.earliest_clock_ms(), cluster_.ledger.latest_clock_ms()});
        record = errand.record();
        // A delete finds no value in a key that is lost, and an accepted loss in another shard can make it
        // so.
        if (op == TESSERA_DELETE && result.status == TESSERA_ABSENT && plan_.faults.disasters > 0 &&
            std::ranges::count(std::span(lost_intents_).subspan(lost_before),
                               group.keys[record.accesses.front().key].name) != 0)
          record.accesses.front().test = Access::Test::kNone;
        trace("ends ", result.message);
        if (result.status != TESSERA_UNKNOWN) group.open_writes -= writes;
        if (result.status == TESSERA_OK && errand.is_transaction() && record.writes()) ++commits_;
        if (errand.has_request_id() && result.status > TESSERA_CONFLICT) group.to_repeat = &errand;
        if (result.status > TESSERA_CONFLICT && !is_excused(group, result, start, strict))
          world.fail(fmt::format("no progress: {} on {} ended with status {}: {}", describe(record),
                                 group.keys[0].name, result.status, result.message));
        if (follow_ups > 0) send_new(client, follow_ups - 1);
      });
}

bool Trades::is_excused(const Group& group, const tessera_result& result, Duration start, bool strict) const {
  const auto has_moved = [&](const Group::Key& key) { return cluster_.last_replay(key.name) >= start; };
  switch (result.status) {
    case TESSERA_FULL:
      return plan_.workload.may_fill || (!strict && cluster_.was_crippled());
    case TESSERA_UNAVAILABLE:
      return !strict;
    case TESSERA_LOST:  // An intent whose anchor was given up stays lost.
      return !strict || (plan_.faults.disasters > 0 && group.met_faults);
    case TESSERA_UNKNOWN:
      return !strict ||
             (result.message == Bytes(kFateHidden.message) && std::ranges::any_of(group.keys, has_moved));
    default:
      return false;
  }
}

// A scan reads each key at a moment of its own.
void Trades::note_scan(const checker::History& reads) {
  for (Group& group : groups_) {
    for (uint32_t key = 0; key < group.keys.size(); ++key) {
      const auto found = reads.find(group.keys[key].name);
      if (found == reads.end()) continue;
      for (const checker::Operation& read : found->second) {
        Access access{key, read.status == TESSERA_OK ? Access::Test::kDiffers : Access::Test::kEquals};
        if (const checker::Value& value = read.result.value; value.recorded())
          access = {key, Access::Test::kEquals,
                    written_.try_emplace(value, checker::kNeverWritten).first->second};
        group.history.push_back({read.start, read.end, Transaction::End::kDone, 0, {access}});
      }
    }
  }
}

void Trades::read_every_key(ClientProcess& reader) {
  for (Group& group : groups_) send(reader, group, checker::Errand(group), 0);
}

void Trades::excuse(const std::string& key, checker::Time since) {
  for (Group& group : groups_) {
    const auto found = std::ranges::find(group.keys, key, &Group::Key::name);
    if (found == group.keys.end() || !group.met_faults) continue;
    const Access emptied{.key = static_cast<uint32_t>(found - group.keys.begin()),
                         .writes = checker::kNoValue};
    group.history.push_back({.start = since, .accesses = {emptied}});
  }
}

void Trades::check_history() const {
  for (const Group& group : groups_) {
    if (const auto why = checker::check_serial({group.history.begin(), group.history.end()}))
      throw Violation(
          fmt::format("not serializable: the group of {}: {}", group.keys[0].name, why->explanation),
          why->undecided ? Harm::kUnproven : Harm::kWrongAnswer);
  }
}

}  // namespace tessera::sim
