#include "client/notice/rosters.h"

#include "base/check.h"
#include "base/glob.h"
#include "client/request.h"

namespace tessera {
namespace {

// A pulse outlasts a failover that holds its renewal up.
constexpr Duration kPulseLasts = 5s;
constexpr Duration kBetweenPulses = 1s;
constexpr uint64_t kPulsesBetweenSweeps = 8;
constexpr Duration kAfterFailure = 100ms;

constexpr Cause kNoSubscriber{TESSERA_ABSENT, "this client has no such subscription"};
constexpr Cause kRosterLost{TESSERA_LOST, "a roster of subscribers is damaged"};

// A write of a roster or a pulse can be repeated.
bool may_succeed_later(Cause cause) {
  return cause.status == TESSERA_UNAVAILABLE || cause.status == TESSERA_UNKNOWN ||
         cause.status == TESSERA_BUSY;
}

}  // namespace

Task<Cause> Rosters::join(ChannelName channel, Time deadline) {
  Roster& roster = roster_at(roster_of(channel.name));
  ++roster.own[{channel.kind, std::string(channel.name)}];
  ++subscribers_;
  if (!std::exchange(is_pulsing_, true)) tasks_.spawn(keep_pulse());
  rewrite(roster);
  const Cause cause = co_await await_write(roster, deadline);
  if (cause.status != TESSERA_OK) drop(roster, channel);
  co_return cause;
}

Task<Cause> Rosters::quit(ChannelName channel, Time deadline) {
  Roster& roster = roster_at(roster_of(channel.name));
  if (!drop(roster, channel)) co_return kNoSubscriber;
  co_return co_await await_write(roster, deadline);
}

bool Rosters::drop(Roster& roster, ChannelName channel) {
  const auto found = roster.own.find({channel.kind, std::string(channel.name)});
  if (found == roster.own.end()) return false;
  if (--found->second == 0) roster.own.erase(found);
  --subscribers_;
  rewrite(roster);
  return true;
}

void Rosters::rewrite(Roster& roster) {
  ++roster.changes;
  if (!std::exchange(roster.is_writing, true)) tasks_.spawn(keep_writing(roster));
}

Task<Cause> Rosters::await_write(Roster& roster, Time deadline) {
  const uint64_t change = roster.changes;
  while (roster.tried < change || may_succeed_later(roster.outcome)) {
    if (host_.env.now() >= deadline) co_return kNoAnswer;
    co_await roster.written.wait_at_most(deadline - host_.env.now());
  }
  co_return roster.outcome;
}

Task<> Rosters::keep_writing(Roster& roster) {
  const std::string key = roster_key(roster.number);
  co_await sleep_for(host_.env, 0ns);  // Others join in this turn.
  while (roster.tried < roster.changes || roster.outcome.status != TESSERA_OK) {
    // A line that came before its pulse could be struck out.
    if (id_ == 0 && !roster.own.empty()) co_await pulsed_.wait_at_most(kBetweenPulses);
    const uint64_t changes = roster.changes;
    const std::set<uint64_t> struck = roster.struck;
    const bool lacks_pulse = id_ == 0 && !roster.own.empty();
    const uint64_t id = id_;
    Cause cause = pulse_failure_.status != TESSERA_OK ? pulse_failure_ : kNoAnswer;
    if (!lacks_pulse) cause = co_await host_.update(key, plan, &roster, host_.usual_deadline());
    roster.outcome = cause.status <= TESSERA_CONFLICT ? Cause{} : cause;
    if (id != id_) continue;
    roster.tried = changes;
    roster.written.notify();
    if (roster.outcome.status == TESSERA_OK) {
      std::erase_if(roster.struck, [&](uint64_t each) { return struck.contains(each); });
    } else {
      co_await sleep_for(host_.env, kAfterFailure);
    }
  }
  std::exchange(roster.value, {});
  roster.is_writing = false;
}

tessera_action Rosters::plan(void* context, tessera_item* item) {
  Roster& roster = *static_cast<Roster*>(context);
  const uint64_t id = roster.owner.id_;
  const Bytes stored = item->present != 0 ? bytes(item->value) : Bytes();
  std::string value;
  for (const RosterLine& line : RosterLine::decode_all(stored).value_or(std::vector<RosterLine>())) {
    if (line.client != id && !roster.struck.contains(line.client)) line.append_to(value);
  }
  for (const auto& [channel, subscribers] : roster.own) {
    if (id != 0) RosterLine{id, subscribers, {channel.first, channel.second}}.append_to(value);
  }
  if (value == stored) return TESSERA_KEEP;
  roster.value = std::move(value);
  item->value = {roster.value.data(), roster.value.size()};
  return roster.value.empty() ? TESSERA_REMOVE : TESSERA_WRITE;
}

Task<> Rosters::keep_pulse() {
  uint64_t loss_mark = losses_.mark();
  for (uint64_t pulses = 1; subscribers_ > 0; ++pulses) {
    const uint64_t id = id_ != 0 ? id_ : host_.new_id();
    const std::string key = pulse_key(id);
    const Time deadline = host_.usual_deadline();
    const Cause cause = id_ != 0 ? co_await host_.prolong(key, kPulseLasts, deadline)
                                 : co_await host_.put(key, {}, kPulseLasts, deadline);
    if (id_ != 0 && (cause.status == TESSERA_ABSENT || cause.status == TESSERA_LOST) &&
        !TESSERA_MUTANT(lapsed_pulse_goes_unnoticed)) {
      TESSERA_PROBE("subscriber's pulse had stopped");
      rewrite_own(std::exchange(id_, 0));
      continue;
    }
    pulse_failure_ = cause;
    if (cause.status == TESSERA_OK) id_ = id;
    pulsed_.notify();
    // A loss may have taken some rosters, and left the pulse.
    if (std::exchange(loss_mark, losses_.mark()) != losses_.mark()) rewrite_own(0);
    if (pulses % kPulsesBetweenSweeps == 0) tasks_.spawn(sweep());
    co_await sleep_for(host_.env, cause.status == TESSERA_OK ? kBetweenPulses : kAfterFailure);
  }
  rewrite_own(std::exchange(id_, 0));
  pulse_failure_ = {};
  is_pulsing_ = false;
}

void Rosters::rewrite_own(uint64_t former_id) {
  for (auto& [number, roster] : rosters_) {
    if (roster.own.empty() && !roster.is_writing) continue;
    roster.struck.insert(former_id);
    rewrite(roster);
  }
}

Task<Cause> Rosters::count(ChannelName wanted, bool matching, Time deadline, Counts& counts) {
  std::vector<uint32_t> numbers;
  if (!matching) numbers.push_back(roster_of(wanted.name));
  while (matching && numbers.size() < kRosters) numbers.push_back(numbers.size());
  const auto is_wanted = [=](ChannelName each) {
    return each.kind == wanted.kind &&
           (matching ? glob_matches(wanted.name, each.name) : each.name == wanted.name);
  };
  return tally(std::move(numbers), is_wanted, deadline, counts);
}

// It strikes out the dead that it meets.
Task<Cause> Rosters::tally(std::vector<uint32_t> numbers, std::function<bool(ChannelName)> is_wanted,
                           Time deadline, Counts& counts) {
  std::vector<std::string> keys;
  keys.reserve(numbers.size());
  for (const uint32_t number : numbers) keys.push_back(roster_key(number));
  const std::vector<Glance> rosters = co_await host_.read_all(keys, deadline);
  std::map<uint64_t, std::vector<RosterLine>> lines_by_client;
  for (const Glance& roster : rosters) {
    if (roster.cause.status != TESSERA_OK) co_return roster.cause;
    const auto lines = RosterLine::decode_all(roster.contents.value);
    if (!lines) co_return kRosterLost;
    for (const RosterLine& line : *lines) {
      if (is_wanted(line.channel)) lines_by_client[line.client].push_back(line);
    }
  }
  keys.clear();
  for (const auto& [client, lines] : lines_by_client) keys.push_back(pulse_key(client));
  const std::vector<Glance> pulses = co_await host_.read_all(keys, deadline);
  auto pulse = pulses.begin();
  for (const auto& [client, lines] : lines_by_client) {
    if (pulse->cause.status != TESSERA_OK) co_return pulse->cause;
    const bool lives = (pulse++)->contents.present || TESSERA_MUTANT(the_dead_are_counted);
    for (const RosterLine& line : lines) {
      if (lives) {
        counts[std::string(line.channel.name)] += line.subscribers;
      } else if (Roster& roster = roster_at(roster_of(line.channel.name));
                 roster.struck.insert(client).second) {
        rewrite(roster);
      }
    }
  }
  co_return Cause{};
}

// Otherwise the lines of a dead client would stay until somebody asked for their names.
Task<> Rosters::sweep() {
  Counts unwanted;
  const std::vector<uint32_t> one{static_cast<uint32_t>((host_.new_id() / 2) % kRosters)};
  co_await tally(one, [](ChannelName /*any*/) { return true; }, host_.usual_deadline(), unwanted);
}

}  // namespace tessera
