#include "checker/transaction_load.h"

#include <algorithm>
#include <charconv>
#include <numeric>
#include <random>
#include <span>

namespace tessera::checker {
namespace {

// No errand writes it, so a history with it fails the check.
constexpr ValueId kDamaged = ~ValueId{0};

tessera_bytes raw_bytes(const std::string& text) { return {text.data(), text.size()}; }

// Its digits, and then a filling that depends on them.
std::string bytes_of_value(ValueId value, uint32_t most_bytes) {
  std::string bytes = std::to_string(value);
  bytes.resize(std::max<size_t>(bytes.size(), value * 7919 % (most_bytes + 1)),
               static_cast<char>('a' + (value % 26)));
  return bytes;
}

ValueId value_of_bytes(tessera_bytes bytes, uint32_t most_bytes) {
  ValueId value = kDamaged;
  std::from_chars(bytes.data, bytes.data + bytes.size, value);
  return bytes_of_value(value, most_bytes) == std::string_view(bytes.data, bytes.size) ? value : kDamaged;
}

}  // namespace

KeyGroup::KeyGroup(const std::string& prefix, uint32_t count) : seen(count) {
  for (uint32_t key = 0; key < count; ++key) keys.push_back(prefix + std::to_string(key));
}

Errand::Errand(KeyGroup& group) : group_(group) {
  for (uint32_t key = 0; key < group.keys.size(); ++key) add_step(key, TESSERA_GET, TESSERA_ALWAYS);
  gather_steps();
}

Errand::Errand(KeyGroup& group, ValueId value, uint64_t seed)
    : group_(group), value_(value), value_bytes_(bytes_of_value(value, group.value_bytes)) {
  std::mt19937_64 random(seed);
  const auto pick = [&]<class T>(std::initializer_list<T> choices) {
    return choices.begin()[random() % choices.size()];
  };
  enum class Kind : uint8_t { kGet, kWrite, kSnapshot, kTrade, kBatch, kFunction };
  const Kind kind = pick({Kind::kGet, Kind::kGet, Kind::kGet, Kind::kWrite, Kind::kSnapshot, Kind::kSnapshot,
                          Kind::kTrade, Kind::kBatch, Kind::kBatch, Kind::kFunction, Kind::kFunction});
  const bool alone = kind == Kind::kGet || kind == Kind::kWrite;
  std::vector<uint32_t> keys(group.keys.size());
  std::iota(keys.begin(), keys.end(), 0);
  for (size_t i = 1; i < keys.size(); ++i) std::swap(keys[i], keys[random() % (i + 1)]);
  keys.resize(alone || random() % 20 == 0 ? 1 : 2 + (random() % (keys.size() - 1)));
  for (const uint32_t key : keys) {
    const tessera_condition condition =
        pick({TESSERA_ALWAYS, TESSERA_ALWAYS, TESSERA_IF_VERSION, TESSERA_IF_VERSION,
              group.seen[key].value == kNoValue ? TESSERA_IF_ABSENT : TESSERA_IF_PRESENT});
    if (kind == Kind::kTrade) {
      add_step(key, TESSERA_PUT, TESSERA_IF_VERSION);
    } else if (kind == Kind::kWrite || kind == Kind::kBatch) {
      add_step(key, pick({TESSERA_PUT, TESSERA_PUT, TESSERA_DELETE, alone ? TESSERA_PUT : TESSERA_GET}),
               condition);
    } else {
      add_step(key, TESSERA_GET, TESSERA_ALWAYS);
    }
    if (kind == Kind::kFunction)
      actions_.push_back(pick({TESSERA_WRITE, TESSERA_WRITE, TESSERA_KEEP, TESSERA_KEEP, TESSERA_REMOVE}));
  }
  gather_steps();
  if (alone) request_ = steps_.front();
  if (kind == Kind::kFunction) {
    request_.transaction = &run_function;
    request_.update_context = this;
  }
  // A put is sure to spend the id.
  const bool puts = std::ranges::count(steps_, TESSERA_PUT, &tessera_request::op) +
                        std::ranges::count(actions_, TESSERA_WRITE) >
                    0;
  if (puts && !alone && group.next_id != 0 && group.next_id <= group.last_id && random() % 4 == 0) {
    record_.request_id = group.next_id++;
    id_bytes_ = std::to_string(record_.request_id);
    request_.request_id = raw_bytes(id_bytes_);
  }
}

void Errand::add_step(uint32_t key, tessera_op op, tessera_condition condition) {
  const KeyGroup::Seen& seen = group_.seen[key];
  if (condition == TESSERA_IF_VERSION && seen.value == kNoValue) condition = TESSERA_IF_ABSENT;
  steps_.push_back({.size = sizeof(tessera_request),
                    .op = op,
                    .key = raw_bytes(group_.keys[key]),
                    .value = raw_bytes(value_bytes_),
                    .condition = condition,
                    .version = seen.version});
  Access& access = planned_.emplace_back(key);
  if (condition != TESSERA_ALWAYS)
    access.test = condition == TESSERA_IF_PRESENT ? Access::Test::kDiffers : Access::Test::kEquals;
  if (condition == TESSERA_IF_VERSION) access.tested = seen.value;
  if (op != TESSERA_GET) access.writes = op == TESSERA_PUT ? value_ : kNoValue;
}

void Errand::gather_steps() {
  request_ = {.size = sizeof request_,
              .op = TESSERA_TRANSACTION,
              .steps = steps_.data(),
              .step_count = steps_.size()};
}

const tessera_request& Errand::send(Time now) {
  record_ = {.start = now, .request_id = record_.request_id, .accesses = planned_};
  return request_;
}

void Errand::note_read(Access& access, bool found, tessera_bytes value, tessera_version version) {
  access.test = Access::Test::kEquals;
  access.tested = found ? value_of_bytes(value, group_.value_bytes) : kNoValue;
  if (!found || version.slot != 0) group_.seen[access.key] = {access.tested, version};
}

// It refuses now and then, depending on what it reads.
tessera_action Errand::run_function(void* context, tessera_item* const* items, size_t count) {
  Errand& self = *static_cast<Errand*>(context);
  self.record_.accesses = self.planned_;
  ValueId sum = self.value_;
  for (size_t i = 0; i < count; ++i) {
    self.note_read(self.record_.accesses[i], items[i]->present != 0, items[i]->value, items[i]->version);
    sum += self.record_.accesses[i].tested;
  }
  const bool refuses = sum % 5 == 0;
  for (size_t i = 0; i < count && !refuses; ++i) {
    items[i]->action = self.actions_[i];
    items[i]->value = raw_bytes(self.value_bytes_);
    if (self.actions_[i] != TESSERA_KEEP)
      self.record_.accesses[i].writes = self.actions_[i] == TESSERA_WRITE ? self.value_ : kNoValue;
  }
  if (self.on_function) self.on_function();
  return refuses ? TESSERA_KEEP : TESSERA_WRITE;
}

void Errand::answer(const tessera_result& result, Time now) {
  using End = Transaction::End;
  if (result.status == TESSERA_UNKNOWN) return;
  record_.end = now;
  record_.outcome = result.status > TESSERA_CONFLICT ? End::kFailed
                    : result.repeated != 0           ? End::kRepeated
                                                     : End::kDone;
  if (record_.outcome != End::kDone) return;

  const tessera_entry alone{.value = result.value, .status = result.status, .version = result.version};
  const auto entries = request_.op == TESSERA_TRANSACTION ? std::span(result.entries, result.entry_count)
                                                          : std::span(&alone, 1);
  if (has_function() && result.status == TESSERA_CONFLICT) {
    // Only a run that refused may end so.
    if (record_.writes()) record_.accesses = {{0, Access::Test::kEquals, kDamaged}};
  } else if (result.status == TESSERA_CONFLICT) {
    const auto refused =
        std::ranges::find(entries, TESSERA_CONFLICT, &tessera_entry::status) - entries.begin();
    record_.accesses = {planned_.at(refused).refuted()};
  } else {
    for (size_t i = 0; i < steps_.size(); ++i) {
      Access access = record_.accesses[i];
      const bool found = entries[i].status == TESSERA_OK;
      if (!has_function() && steps_[i].op == TESSERA_GET && steps_[i].condition == TESSERA_ALWAYS)
        note_read(record_.accesses[i], found, entries[i].value, entries[i].version);
      if (access.writes == kNoValue && access.test == Access::Test::kNone)
        record_.accesses[i].test = found ? Access::Test::kDiffers : Access::Test::kEquals;
      if (access.writes && (access.writes == kNoValue || entries[i].version.slot != 0))
        group_.seen[access.key] = {*access.writes, entries[i].version};
    }
  }
}

}  // namespace tessera::checker
