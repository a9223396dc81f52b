#include "checker/errand.h"

#include <algorithm>
#include <charconv>
#include <numeric>
#include <random>

namespace tessera::checker {
namespace {

using End = Transaction::End;

// No state allows it, so a history with it fails the check.
constexpr Access kImpossible{0, Access::Test::kEquals, kNeverWritten};

enum class Kind : uint8_t { kGet, kPoll, kWrite, kUpdate, kSnapshot, kTrade, kBatch, kFunction };

tessera_bytes raw_bytes(const std::string& text) { return {text.data(), text.size()}; }

}  // namespace

KeyGroup::KeyGroup(const std::string& prefix, uint32_t count) {
  for (uint32_t key = 0; key < count; ++key) keys.push_back({prefix + std::to_string(key)});
}

// Its digits, and then a filling that depends on them.
std::string KeyGroup::bytes_of(ValueId value) const {
  std::string bytes = std::to_string(value);
  bytes.resize(std::max<size_t>(bytes.size(), value * 7919 % (value_bytes + 1)),
               static_cast<char>('a' + (value % 26)));
  return bytes;
}

ValueId KeyGroup::value_of(std::string_view bytes) const {
  ValueId value = kNeverWritten;
  std::from_chars(bytes.data(), bytes.data() + bytes.size(), value);
  return bytes_of(value) == bytes ? value : kNeverWritten;
}

Errand::Errand(KeyGroup& group) : group_(&group) {
  for (uint32_t key = 0; key < group.keys.size(); ++key) add_step(key, TESSERA_GET);
}

Errand::Errand(KeyGroup& group, uint64_t number, uint64_t seed) : group_(&group) {
  using enum Kind;
  std::minstd_rand random(seed);
  const auto pick = [&]<class T>(std::initializer_list<T> choices) {
    return choices.begin()[random() % choices.size()];
  };
  if (group.longest_life_ms > 0 && random() % 3 == 0)
    life_ms_ = 1 + static_cast<int64_t>(random() % group.longest_life_ms);
  value_ = value_id(number, life_ms_ != 0);
  value_bytes_ = group.bytes_of(value_);
  const Kind kind = pick({kGet, kGet, kGet, kPoll, kWrite, kWrite, kUpdate, kSnapshot, kSnapshot, kSnapshot,
                          kTrade, kTrade, kBatch, kBatch, kBatch, kFunction, kFunction, kFunction});
  alone_ = kind <= kUpdate;
  polls_ = kind == kPoll;
  has_function_ = kind == kUpdate || kind == kFunction;

  std::vector<uint32_t> keys(group.keys.size());
  std::iota(keys.begin(), keys.end(), 0);
  for (size_t i = 1; i < keys.size(); ++i) std::swap(keys[i], keys[random() % (i + 1)]);
  keys.resize(alone_ || random() % 20 == 0 ? 1 : 2 + (random() % (keys.size() - 1)));
  for (const uint32_t key : keys) {
    if (kind == kTrade) {
      add_step(key, TESSERA_PUT, TESSERA_IF_VERSION);
    } else if (kind == kWrite || kind == kBatch) {
      const tessera_op op =
          pick({TESSERA_PUT, TESSERA_PUT, TESSERA_DELETE, alone_ ? TESSERA_PUT : TESSERA_GET});
      add_step(key, op,
               pick({TESSERA_ALWAYS, TESSERA_ALWAYS, TESSERA_IF_VERSION, TESSERA_IF_VERSION,
                     group.keys[key].value == kNoValue ? TESSERA_IF_ABSENT : TESSERA_IF_PRESENT}));
    } else if (Step& step = add_step(key, kind == kUpdate ? TESSERA_UPDATE : TESSERA_GET); has_function_) {
      step.action = pick({TESSERA_WRITE, TESSERA_WRITE, TESSERA_KEEP, TESSERA_KEEP, TESSERA_REMOVE});
    }
  }

  // A put is sure to spend the id.
  const bool puts = std::ranges::any_of(
      steps_, [](const Step& step) { return step.op == TESSERA_PUT || step.action == TESSERA_WRITE; });
  // Either end may come first in a repeat.
  uint32_t& first_ids = group.keys[keys.front()].ids;
  uint32_t& last_ids = group.keys[keys.back()].ids;
  if (puts && !alone_ && group.next_id <= group.last_id &&
      std::max(first_ids, last_ids) < group.ids_of_a_key && random() % 4 == 0) {
    ++first_ids;
    if (keys.size() > 1) ++last_ids;
    record_.request_id = group.next_id++;
    id_bytes_ = std::to_string(record_.request_id);
  }
}

Errand::Step& Errand::add_step(uint32_t key, tessera_op op, tessera_condition condition) {
  const KeyGroup::Key& known = group_->keys[key];
  if (condition == TESSERA_IF_VERSION && known.value == kNoValue) condition = TESSERA_IF_ABSENT;
  Access access{key};
  if (condition != TESSERA_ALWAYS)
    access.test = condition == TESSERA_IF_PRESENT ? Access::Test::kDiffers : Access::Test::kEquals;
  if (condition == TESSERA_IF_VERSION) access.tested = known.value;
  if (op == TESSERA_PUT || op == TESSERA_DELETE) access.writes = op == TESSERA_PUT ? value_ : kNoValue;
  return steps_.emplace_back(op, condition, known.value, known.version, access);
}

void Errand::plan_accesses() {
  record_.accesses.clear();
  for (const Step& step : steps_) record_.accesses.push_back(step.access);
}

tessera_request Errand::send(Time now) {
  record_ = {.start = now, .request_id = record_.request_id};
  plan_accesses();
  requests_.clear();
  for (const Step& step : steps_) {
    const bool expires = step.op == TESSERA_PUT && life_ms_ != 0;
    requests_.push_back({.size = sizeof(tessera_request),
                         .op = step.op,
                         .key = raw_bytes(group_->keys[step.access.key].name),
                         .value = raw_bytes(value_bytes_),
                         .condition = step.condition,
                         .expiry = expires ? TESSERA_EXPIRY_AFTER : TESSERA_EXPIRY_DEFAULT,
                         .version = step.version,
                         .expiry_ms = expires ? life_ms_ : 0,
                         .if_changed = polls_ ? 1U : 0U});
  }
  tessera_request request{.size = sizeof request,
                          .op = TESSERA_TRANSACTION,
                          .request_id = raw_bytes(id_bytes_),
                          .steps = requests_.data(),
                          .step_count = requests_.size()};
  if (alone_) request = requests_.front();
  request.update_context = this;
  if (has_function_ && alone_) {
    request.update = [](void* context, tessera_item* item) {
      const tessera_action whole = static_cast<Errand*>(context)->run_function({&item, 1});
      return whole == TESSERA_KEEP ? whole : static_cast<tessera_action>(item->action);
    };
  } else if (has_function_) {
    request.transaction = [](void* context, tessera_item* const* items, size_t count) {
      return static_cast<Errand*>(context)->run_function({items, count});
    };
  }
  return request;
}

void Errand::note_read(Access& access, bool found, tessera_bytes value, tessera_version version) {
  access.test = Access::Test::kEquals;
  access.tested = found ? group_->value_of({value.data, value.size}) : kNoValue;
  KeyGroup::Key& known = group_->keys[access.key];
  if (!found || version.slot != 0) std::tie(known.value, known.version) = std::pair(access.tested, version);
}

// It refuses now and then, depending on what it reads.
tessera_action Errand::run_function(std::span<tessera_item* const> items) {
  plan_accesses();
  ValueId sum = value_;
  for (size_t i = 0; i < items.size(); ++i) {
    note_read(record_.accesses[i], items[i]->present != 0, items[i]->value, items[i]->version);
    sum += record_.accesses[i].tested;
  }
  const bool refuses = sum % 5 == 0;
  for (size_t i = 0; i < items.size() && !refuses; ++i) {
    tessera_item& item = *items[i];
    item.action = steps_[i].action;
    item.value = raw_bytes(value_bytes_);
    item.expires_at_ms = life_ms_ != 0 ? item.latest_ms + life_ms_ : 0;
    if (item.action == TESSERA_WRITE) record_.accesses[i].writes = value_;
    if (item.action == TESSERA_REMOVE && item.present != 0) record_.accesses[i].writes = kNoValue;
  }
  if (on_function) on_function();
  return refuses ? TESSERA_KEEP : TESSERA_WRITE;
}

void Errand::note_step(size_t index, const tessera_result& result) {
  const Step& step = steps_[index];
  Access& access = record_.accesses[index];
  const bool found = result.status == TESSERA_OK;
  if (step.op == TESSERA_GET && step.condition == TESSERA_ALWAYS && !has_function_)
    note_read(access, found, result.value, result.version);
  if (step.op == TESSERA_DELETE && step.condition == TESSERA_ALWAYS)
    access.test = found ? Access::Test::kDiffers : Access::Test::kEquals;
  if (access.writes && expires(*access.writes)) access.expires_at_ms = result.expires_at_ms;
  KeyGroup::Key& known = group_->keys[access.key];
  if (access.writes && (access.writes == kNoValue || result.version.slot != 0))
    std::tie(known.value, known.version) = std::pair(*access.writes, result.version);
}

void Errand::answer(const tessera_result& result, std::span<const tessera_result> steps, Time now,
                    Clocks clocks) {
  if (result.status == TESSERA_UNKNOWN) return;
  record_.end = now;
  record_.clocks = clocks;
  record_.outcome = result.status > TESSERA_CONFLICT  ? End::kFailed
                    : result.repeated != 0 && !polls_ ? End::kRepeated
                                                      : End::kDone;
  if (record_.outcome != End::kDone) return;
  if (alone_) steps = {&result, 1};

  const auto refused = static_cast<size_t>(
      std::ranges::find(steps, TESSERA_CONFLICT, &tessera_result::status) - steps.begin());
  if (result.repeated != 0) {
    record_.accesses = {{steps_.front().access.key, Access::Test::kEquals, steps_.front().seen}};
  } else if (has_function_ && result.status != TESSERA_OK) {
    // Only a run that changed nothing may end so.
    if (record_.writes()) record_.accesses = {kImpossible};
  } else if (steps.size() != steps_.size() ||
             (result.status == TESSERA_CONFLICT) != (refused < steps.size())) {
    record_.accesses = {kImpossible};
  } else if (result.status == TESSERA_CONFLICT) {
    record_.accesses = {steps_[refused].access.refuted()};
  } else {
    for (size_t i = 0; i < steps.size(); ++i) note_step(i, steps[i]);
  }
}

}  // namespace tessera::checker
