// Turns operations into steps, and checks every rule that does not depend on their order.
#include <algorithm>
#include <set>
#include <utility>

#include "checker/problem.h"

namespace tessera::checker {
namespace {

bool is_read(const Operation& operation) {
  return operation.op == TESSERA_GET || operation.op == TESSERA_SCAN;
}

bool is_refusal(const Operation& operation) {
  return operation.status == TESSERA_ABSENT || operation.status == TESSERA_CONFLICT;
}

bool is_in_doubt(const Operation& write) { return write.status == TESSERA_UNKNOWN; }

// An update whose last run asked for no change is a read of what it was shown.
bool changes_nothing(const Operation& update) {
  return update.action == TESSERA_KEEP || (update.action == TESSERA_REMOVE && !update.shown_present);
}

bool condition_held_for_shown(const Operation& update) {
  switch (update.condition) {
    case TESSERA_ALWAYS:
      return true;
    case TESSERA_IF_ABSENT:
      return !update.shown_present;
    case TESSERA_IF_PRESENT:
      return update.shown_present;
    case TESSERA_IF_VERSION:
      return update.shown_present && update.shown.version == update.if_version && !update.if_version.none();
  }
  return false;
}

Effect effect_of(const Operation& write) {
  switch (write.op) {
    case TESSERA_DELETE:
      return Effect::kRemove;
    case TESSERA_INCREMENT:
      return Effect::kAdd;
    case TESSERA_EXPIRE:
      return Effect::kRetain;
    case TESSERA_UPDATE:
      return write.action == TESSERA_REMOVE ? Effect::kRemove : Effect::kSet;
    default:
      return Effect::kSet;
  }
}

std::optional<Expiry> expiry_of(const Operation& write) {
  if (write.op == TESSERA_UPDATE && write.expiry <= TESSERA_EXPIRY_KEEP)
    return Expiry{.at_ms = write.chosen_expiry_ms};
  switch (write.expiry) {
    case TESSERA_EXPIRY_DEFAULT:
      return write.op == TESSERA_PUT ? std::optional(Expiry{}) : std::nullopt;
    case TESSERA_EXPIRY_KEEP:
      return std::nullopt;
    case TESSERA_EXPIRY_NEVER:
      return Expiry{};
    case TESSERA_EXPIRY_AT:
      return Expiry{.at_ms = write.expiry_ms};
    case TESSERA_EXPIRY_AFTER:
      break;
  }
  int64_t earliest = 0;
  if (__builtin_add_overflow(write.clock_from_ms, write.expiry_ms, &earliest)) earliest = kNever;
  return Expiry{.at_ms = std::max<int64_t>(earliest, 1), .or_later = true};
}

// A write that is answered with no version still tells its expiry, which readers of its value must see too.
// Only one that has expired at once may tell none.
Expiry answered_expiry(const Operation& write, Expiry asked, uint32_t index) {
  const int64_t told_ms = write.result.expires_at_ms;
  if (told_ms <= 1 && asked.at_ms != 0 && asked.at_ms <= write.clock_to_ms) return asked;
  if (asked.or_later ? told_ms < asked.at_ms : told_ms != asked.at_ms)
    throw Contradiction{"a write answered with an expiry that it did not ask for", {index}};
  return {.at_ms = told_ms};
}

void end_by(Step& step, Time end, uint32_t operation) {
  if (end >= step.end) return;
  step.end = end;
  step.ended_by = operation;
}

class Reducer {
 public:
  explicit Reducer(std::span<const Operation> operations) : operations_(operations) {}

  Problem run() && {
    // Unknown writes come second, because their conditions refer to the versions that were seen.
    for (uint32_t i = 0; i < operations_.size(); ++i) add_if_answered(i);
    for (uint32_t i = 0; i < operations_.size(); ++i) add_if_unknown(i);
    for (auto& [id, request] : requests_) drop_needless_attempts(request);
    find_writers();
    for (auto& [id, request] : requests_) apply_once(id, request);
    std::erase_if(steps_, [](const Step& step) { return step.start == kDropped; });
    forget_unread_values();
    std::ranges::sort(steps_, {}, [](const Step& step) { return std::pair(step.start, step.operation); });
    keep_client_order();
    link_by_version_number();
    for (const Step& step : steps_) {
      if (step.start > step.end && !step.optional) {
        throw Contradiction{"a write had taken effect before it could have", {step.operation, step.ended_by}};
      }
    }
    return {operations_, std::move(steps_), std::move(facts_)};
  }

 private:
  static constexpr Time kDropped = kNever;

  // What operations saw of one version.
  struct Sighting {
    Value value;
    std::optional<int64_t> expires_at_ms;
    uint32_t described_by = kNoIndex;
    Time first_end = kNever;
    uint32_t first_by = kNoIndex;
    uint32_t writer = kNoIndex;  // A step.
  };

  // The operations that share a request id.
  struct Request {
    std::vector<uint32_t> attempts;  // Steps.
    uint32_t first_repeat = kNoIndex;
    Time last_refusal = kDawn;
  };

  VersionId id_of(Version version) {
    const auto [place, added] = ids_.try_emplace(version, static_cast<VersionId>(facts_.size()));
    if (added) {
      facts_.emplace_back();
      sightings_.emplace_back();
    }
    return place->second;
  }

  // Notes that the operation met this version at some time between its start and end.
  VersionId saw(uint32_t index, Version version) {
    const Operation& operation = operations_[index];
    const VersionId id = id_of(version);
    if (operation.start > facts_[id].held_until) {
      facts_[id].held_until = operation.start;
      facts_[id].held_by = index;
    }
    if (operation.end < sightings_[id].first_end) {
      sightings_[id].first_end = operation.end;
      sightings_[id].first_by = index;
    }
    return id;
  }

  VersionId saw(uint32_t index, const Item& item) {
    if (item.version.none()) throw Contradiction{"a value was read with the all-zero version", {index}};
    const VersionId id = saw(index, item.version);
    Sighting& sighting = sightings_[id];
    if ((sighting.value.recorded() && item.value.recorded() && sighting.value != item.value) ||
        sighting.expires_at_ms.value_or(item.expires_at_ms) != item.expires_at_ms) {
      throw Contradiction{"one version has two values or expiries", {sighting.described_by, index}};
    }
    if (!sighting.value.recorded()) {
      sighting.value = item.value;
      sighting.described_by = index;
    }
    sighting.expires_at_ms = item.expires_at_ms;
    return id;
  }

  Step& add_step(uint32_t index, const Rule& rule) {
    const Operation& operation = operations_[index];
    return steps_.emplace_back(Step{.rule = rule,
                                    .start = operation.start,
                                    .end = is_in_doubt(operation) ? kNever : operation.end,
                                    .operation = index,
                                    .ended_by = index});
  }

  void add_if_answered(uint32_t index) {
    const Operation& operation = operations_[index];
    if (operation.repeated || operation.status == TESSERA_SPENT) return add_repeat(index);
    if (operation.status != TESSERA_OK && !is_refusal(operation)) return;
    const size_t first_step = steps_.size();
    add_answered(index);
    if (!is_refusal(operation) || operation.request_id == 0) return;
    Time& last_refusal = requests_[operation.request_id].last_refusal;
    last_refusal = std::max(last_refusal, operation.start);
    if (steps_.size() == first_step && operation.shown_present) {
      const VersionId id = id_of(operation.shown.version);
      facts_[id].asked_about = true;
      add_step(index, {.need = Need::kVersion, .needed_version = id});
    }
    if (steps_.size() > first_step) steps_.back().rule.refused_id = operation.request_id;
  }

  void add_answered(uint32_t index) {
    const Operation& operation = operations_[index];
    if (operation.status == TESSERA_ABSENT) return void(add_step(index, {.need = Need::kAbsent}));
    if (is_read(operation)) return add_read(index, operation.result);
    if (operation.update_ran && operation.status == TESSERA_CONFLICT && operation.condition != TESSERA_ALWAYS)
      return operation.action == TESSERA_KEEP ? add_conflict_of_two_causes(index) : add_conflict(index);
    if (operation.update_ran && changes_nothing(operation)) {
      if (operation.shown_present) return add_read(index, operation.shown);
      return void(add_step(index, {.need = Need::kAbsent}));
    }
    if (operation.status == TESSERA_CONFLICT) return add_conflict(index);
    add_applied(index);
  }

  void add_repeat(uint32_t index) {
    const Operation& operation = operations_[index];
    if (operation.request_id == 0) throw Contradiction{"a write without a request id was repeated", {index}};
    uint32_t& first = requests_[operation.request_id].first_repeat;
    if (first == kNoIndex || operation.end < operations_[first].end) first = index;
    if (operation.op != TESSERA_INCREMENT || !operation.result.value.recorded()) return;
    if (!operation.result.version.none()) return void(saw(index, operation.result));
    if (operation.result.value != Value::integer(0))
      throw Contradiction{"a repeat with no version returned a sum", {index}};
  }

  void add_read(uint32_t index, const Item& item) {
    const Operation& operation = operations_[index];
    if (item.expires_at_ms != 0 && operation.clock_from_ms > item.expires_at_ms) {
      throw Contradiction{"a value was read after every clock had passed its expiry", {index}};
    }
    if (operation.op != TESSERA_GET && item.version.none()) {
      add_step(index, {.need = Need::kPresent, .needed_value = item.value});
    } else {
      saw(index, item);
    }
  }

  void add_conflict(uint32_t index) {
    const Operation& operation = operations_[index];
    switch (operation.condition) {
      case TESSERA_ALWAYS:
        throw Contradiction{"a write without a condition ended as a conflict", {index}};
      case TESSERA_IF_ABSENT:
        return void(add_step(index, {.need = Need::kPresent}));
      case TESSERA_IF_PRESENT:
        return void(add_step(index, {.need = Need::kAbsent}));
      case TESSERA_IF_VERSION:
        if (operation.if_version.none()) return;
        const VersionId id = id_of(operation.if_version);
        facts_[id].asked_about = true;
        add_step(index, {.need = Need::kOtherVersion, .needed_version = id});
    }
  }

  // Either the function kept what it was shown, or it did so in an earlier attempt and the condition failed
  // in the last. Only "if present" lets the function see several states, so that some fit neither.
  void add_conflict_of_two_causes(uint32_t index) {
    const Operation& update = operations_[index];
    if (!condition_held_for_shown(update))
      throw Contradiction{"an update function ran although its condition did not hold", {index}};
    if (update.condition != TESSERA_IF_PRESENT) return void(add_step(index, {}));
    Rule rule{.need = Need::kShownOrAbsent, .needed_value = update.shown.value};
    if (!update.shown.version.none()) {
      rule.needed_version = id_of(update.shown.version);
      facts_[rule.needed_version].asked_about = true;
    }
    add_step(index, rule);
  }

  // The rule of a write, but for the id of the version that it needs. Nothing, if no state lets it apply.
  static std::optional<Rule> rule_of(const Operation& write) {
    Rule rule{.effect = effect_of(write), .value = write.value};
    if (rule.effect == Effect::kAdd) rule.delta = write.delta;
    if (rule.effect != Effect::kRemove) rule.expiry = expiry_of(write);
    if (write.op == TESSERA_UPDATE) {
      if (!write.update_ran || changes_nothing(write) || !condition_held_for_shown(write)) return {};
      rule.need = write.shown_present ? Need::kVersion : Need::kAbsent;
      if (write.shown_present && write.shown.version.none()) {
        rule.need = Need::kPresent;
        rule.needed_value = write.shown.value;
      }
      return rule;
    }
    const bool needs_value = rule.effect == Effect::kRemove || rule.effect == Effect::kRetain;
    if (needs_value || write.condition == TESSERA_IF_PRESENT) rule.need = Need::kPresent;
    if (write.condition == TESSERA_IF_ABSENT) {
      if (needs_value) return {};
      rule.need = Need::kAbsent;
    }
    if (write.condition == TESSERA_IF_VERSION) {
      if (write.if_version.none()) return {};
      rule.need = Need::kVersion;
    }
    return rule;
  }

  void add_applied(uint32_t index) {
    const Operation& write = operations_[index];
    std::optional<Rule> rule = rule_of(write);
    if (!rule) throw Contradiction{"a write applied although its condition cannot have held", {index}};
    if (rule->need == Need::kVersion) {
      const VersionId id =
          write.op == TESSERA_UPDATE ? saw(index, write.shown) : saw(index, write.if_version);
      if (facts_[id].replaced_by != kNoIndex) {
        throw Contradiction{"two writes replaced the same version", {facts_[id].replaced_by, index}};
      }
      facts_[id].replaced_by = index;
      facts_[id].asked_about = true;
      rule->needed_version = id;
    }
    rule->shown_value = write.result.value;
    if (write.client != 0 && write.result.version.none() && rule->expiry)
      rule->expiry = answered_expiry(write, *rule->expiry, index);
    Step& step = add_write(index, *rule);
    if (rule->effect == Effect::kRemove || write.result.version.none()) return;

    Item written = write.result;
    if (rule->effect == Effect::kSet) written.value = write.value;
    step.version = id_of(written.version);
    uint32_t& writer = sightings_[step.version].writer;
    if (writer != kNoIndex) {
      throw Contradiction{"two writes got the same version", {steps_[writer].operation, index}};
    }
    writer = static_cast<uint32_t>(steps_.size() - 1);
    saw(index, written);
  }

  void add_if_unknown(uint32_t index) {
    const Operation& write = operations_[index];
    if (!is_in_doubt(write) || is_read(write)) return;
    std::optional<Rule> rule = rule_of(write);
    if (!rule) return;
    if (rule->need == Need::kVersion) {
      const auto known = ids_.find(write.op == TESSERA_UPDATE ? write.shown.version : write.if_version);
      if (known != ids_.end() && sightings_[known->second].first_by != kNoIndex) {
        const Value& value = sightings_[known->second].value;
        if (write.update_ran && value.recorded() && value != write.shown.value) return;
        if (!value.recorded()) rule->needed_value = write.shown.value;
        rule->needed_version = known->second;
        facts_[known->second].asked_about = true;
      } else {
        rule->needed_value = write.shown.value;  // It met a version that no answered operation did.
      }
    }
    add_write(index, *rule);
  }

  Step& add_write(uint32_t index, const Rule& rule) {
    if (const uint64_t id = operations_[index].request_id; id != 0) {
      requests_[id].attempts.push_back(static_cast<uint32_t>(steps_.size()));
    }
    return add_step(index, rule);
  }

  // Leaves the attempt that is known to have applied, or else the earliest of each different kind.
  void drop_needless_attempts(Request& request) {
    std::ranges::sort(request.attempts, {},
                      [&](uint32_t s) { return std::pair(!steps_[s].certain(), steps_[s].start); });
    std::vector<uint32_t> kept;
    for (const uint32_t s : request.attempts) {
      const bool settled = !kept.empty() && steps_[kept[0]].certain();
      if (settled && steps_[s].certain()) {
        throw Contradiction{"one request id applied twice", {steps_[kept[0]].operation, steps_[s].operation}};
      }
      if (settled ||
          std::ranges::any_of(kept, [&](uint32_t k) { return steps_[k].rule == steps_[s].rule; })) {
        steps_[s].start = kDropped;
      } else {
        kept.push_back(s);
      }
    }
    request.attempts = std::move(kept);
  }

  void apply_once(uint64_t id, Request& request) {
    drop_needless_attempts(request);  // Reads may since have shown which attempt applied.
    const bool several = request.attempts.size() > 1;
    for (const uint32_t s : request.attempts) {
      // An attempt that came after the one that applied would have been a repeat, and not refused.
      steps_[s].start = std::max(steps_[s].start, request.last_refusal);
      if (request.last_refusal != kDawn) steps_[s].rule.refused_id = id;
      if (several) steps_[s].rule.attempts = request.attempts[0];
    }
    const uint32_t repeat = request.first_repeat;
    if (repeat == kNoIndex) return;
    if (request.attempts.empty()) throw Contradiction{"a request that never applied was repeated", {repeat}};
    if (several) {
      add_step(repeat, {.need = Need::kIdApplied, .attempts = request.attempts[0]}).end =
          operations_[repeat].end;
    } else {
      end_by(steps_[request.attempts[0]], operations_[repeat].end, repeat);
    }
  }

  Contradiction never_written(const Value& value, uint32_t reader) const {
    Contradiction contradiction{"a value was seen that no write could have left at that version", {reader}};
    for (uint32_t i = 0; i < operations_.size() && contradiction.operations.size() < 4; ++i) {
      const Operation& write = operations_[i];
      if (!value.recorded() || write.value != value) continue;
      if (write.status != TESSERA_OK && write.status != TESSERA_UNKNOWN) {
        contradiction.rule = "a write that was not applied was seen";
      }
      contradiction.operations.push_back(i);
    }
    return contradiction;
  }

  // Ties each version that was seen to the write that made it, or leaves a step that asks for one.
  void find_writers() {
    std::multimap<Value, uint32_t> unnamed_sets;
    Time first_add = kNever;
    Time first_retain = kNever;
    for (uint32_t s = 0; s < steps_.size(); ++s) {
      const Step& step = steps_[s];
      if (step.version != kUnnamed || step.start == kDropped) continue;
      if (step.rule.effect == Effect::kSet) unnamed_sets.emplace(step.rule.value, s);
      if (step.rule.effect == Effect::kAdd) first_add = std::min(first_add, step.start);
      if (step.rule.effect == Effect::kRetain) first_retain = std::min(first_retain, step.start);
    }
    for (VersionId id = 0; id < sightings_.size(); ++id) {
      Sighting& seen = sightings_[id];
      if (seen.first_by == kNoIndex) continue;
      if (seen.writer == kNoIndex) {
        const bool in_doubt = !seen.value.recorded() || first_retain <= seen.first_end ||
                              (first_add <= seen.first_end && seen.value.kind == Value::Kind::kInteger);
        const size_t sets = unnamed_sets.count(seen.value);
        if (!in_doubt && sets == 0) throw never_written(seen.value, seen.described_by);
        if (in_doubt || sets > 1) {
          seen.writer = static_cast<uint32_t>(steps_.size());
          add_step(seen.first_by, {.need = Need::kVersion, .effect = Effect::kName}).start =
              std::min(facts_[id].held_until, seen.first_end);
        } else {
          seen.writer = unnamed_sets.extract(seen.value).mapped();
        }
      }
      Step& writer = steps_[seen.writer];
      writer.version = id;
      end_by(writer, seen.first_end, seen.first_by);
      writer.rule.shown_expiry_ms = seen.expires_at_ms;
      if (writer.rule.effect != Effect::kSet) writer.rule.shown_value = seen.value;
    }
  }

  // Makes writes interchangeable when nothing can tell their values apart.
  void forget_unread_values() {
    std::set<Value> read;
    bool counted = false;
    for (const Step& step : steps_) {
      read.insert({step.rule.needed_value, step.rule.shown_value});
      counted = counted || step.rule.effect == Effect::kAdd;
    }
    for (Step& step : steps_) {
      Value& value = step.rule.value;
      if (!read.contains(value) && !(counted && value.kind == Value::Kind::kInteger)) value = {};
    }
  }

  // The steps of clients' writes, by operation. Where operations share a request id and are in doubt, a step
  // may stand for any of them, and so has no place in one client's order.
  std::map<uint32_t, uint32_t> ordered_writes() const {
    std::map<uint64_t, uint32_t> uses;
    for (const Operation& operation : operations_) {
      if (operation.request_id != 0) ++uses[operation.request_id];
    }
    std::map<uint32_t, uint32_t> writes;
    for (uint32_t s = 0; s < steps_.size(); ++s) {
      const Operation& write = operations_[steps_[s].operation];
      const bool is_own = !is_in_doubt(write) || write.request_id == 0 || uses[write.request_id] == 1;
      if (write.client != 0 && is_own && steps_[s].rule.writes()) writes.emplace(steps_[s].operation, s);
    }
    return writes;
  }

  // A write takes effect, if at all, before a later one of its client does or is answered.
  void end_before_later_writes(const std::map<uint32_t, uint32_t>& writes) {
    std::map<uint64_t, std::pair<Time, uint32_t>> limits;  // By client, with the operation that sets it.
    for (auto index = static_cast<uint32_t>(operations_.size()); index-- > 0;) {
      const Operation& write = operations_[index];
      if (write.client == 0 || is_read(write)) continue;
      auto& limit = limits.try_emplace(write.client, kNever, kNoIndex).first->second;
      if (const auto found = writes.find(index); found != writes.end()) {
        Step& step = steps_[found->second];
        step.optional = !step.certain() && limit.first != kNever;
        end_by(step, limit.first, limit.second);
        if (step.certain()) limit = {step.end, step.ended_by};
      }
      if (write.status == TESSERA_OK || is_refusal(write)) limit = std::min(limit, {write.end, index});
    }
  }

  void keep_client_order() {
    const std::map<uint32_t, uint32_t> writes = ordered_writes();
    end_before_later_writes(writes);
    struct Earlier {
      uint32_t last = kNoIndex;
      uint32_t last_certain = kNoIndex;
    };
    std::map<uint64_t, Earlier> of_client;
    for (const auto& [operation, s] : writes) {
      Step& step = steps_[s];
      Earlier& earlier = of_client[operations_[operation].client];
      const auto overlaps = [&](uint32_t other) {
        return other != kNoIndex && steps_[other].end >= step.start;
      };
      if (overlaps(earlier.last)) steps_[earlier.last].ordered = step.ordered = true;
      if (overlaps(earlier.last_certain)) step.follows = earlier.last_certain;
      if (step.end != kNever) earlier = {s, step.certain() ? s : earlier.last_certain};
    }
  }

  void link_by_version_number() {
    std::vector<uint32_t> maker(facts_.size(), kNoIndex);
    for (uint32_t s = 0; s < steps_.size(); ++s) maker[steps_[s].version] = s;
    std::map<uint64_t, uint32_t> last_of_slot;
    for (const auto& [version, id] : ids_) {
      if (maker[id] == kNoIndex) continue;
      uint32_t& last = last_of_slot.try_emplace(version.slot, kNoIndex).first->second;
      steps_[maker[id]].numbered_after = std::exchange(last, maker[id]);
    }
  }

  std::span<const Operation> operations_;
  std::vector<Step> steps_;
  std::map<Version, VersionId> ids_;
  std::vector<VersionFacts> facts_{kForgotten + 1};
  std::vector<Sighting> sightings_{kForgotten + 1};
  std::map<uint64_t, Request> requests_;
};

}  // namespace

Problem reduce(std::span<const Operation> operations) { return Reducer(operations).run(); }

}  // namespace tessera::checker
