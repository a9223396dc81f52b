#include "checker/history.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <sstream>

namespace tessera::checker {
namespace {

std::string_view view(tessera_bytes bytes) { return {bytes.data, bytes.size}; }

// Not std::hash, because histories from different machines are compared.
uint64_t digest(std::string_view bytes) {
  uint64_t hash = bytes.size();
  while (!bytes.empty()) {
    std::array<char, 8> word{};
    bytes.remove_prefix(bytes.copy(word.data(), word.size()));
    hash = (hash ^ std::bit_cast<uint64_t>(word)) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 29;
  }
  return hash;
}

Version version_of(tessera_version version) { return {version.slot, version.number}; }

std::string describe(const Item& item) {
  std::string text = item.value.recorded() ? " " + describe(item.value) : "";
  if (!item.version.none()) text += " " + describe(item.version);
  if (item.expires_at_ms != 0) text += " expiring at " + std::to_string(item.expires_at_ms);
  return text;
}

template <size_t kCount>
const char* name(const std::array<const char*, kCount>& names, size_t index) {
  return index < kCount ? names[index] : "?";
}

}  // namespace

Value Value::of(std::string_view bytes) {
  int64_t number = 0;
  const auto parsed = std::from_chars(bytes.data(), bytes.data() + bytes.size(), number);
  if (parsed.ec == std::errc{} && std::to_string(number) == bytes) return integer(number);
  return {Kind::kDigest, static_cast<int64_t>(digest(bytes))};
}

Operation Operation::sent(const tessera_request& request, uint64_t client, Time now,
                          int64_t earliest_clock_ms) {
  Operation operation{.client = client, .start = now, .clock_from_ms = earliest_clock_ms};
  operation.op = static_cast<tessera_op>(request.op);
  operation.condition = static_cast<tessera_condition>(request.condition);
  operation.expiry = static_cast<tessera_expiry>(request.expiry);
  operation.if_version = version_of(request.version);
  operation.expiry_ms = request.expiry_ms;
  operation.delta = request.delta;
  operation.timeout_ms = request.timeout_ms;
  if (request.op == TESSERA_PUT) operation.value = Value::of(view(request.value));
  if (request.request_id.size != 0) operation.request_id = digest(view(request.request_id)) | 1;
  return operation;
}

void Operation::ran_update(const tessera_item& before, tessera_action chosen, const tessera_item& after) {
  update_ran = true;
  action = chosen;
  shown_present = before.present != 0;
  shown = shown_present
              ? Item{Value::of(view(before.value)), version_of(before.version), before.expires_at_ms}
              : Item{};
  value = chosen == TESSERA_WRITE ? Value::of(view(after.value)) : Value{};
  chosen_expiry_ms = after.expires_at_ms;
}

void Operation::answer(const tessera_result& reply, Time now, int64_t latest_clock_ms) {
  end = now;
  clock_to_ms = latest_clock_ms;
  status = static_cast<tessera_status>(reply.status);
  repeated = reply.repeated != 0;
  if (status != TESSERA_OK) return;
  result = {.version = version_of(reply.version), .expires_at_ms = reply.expires_at_ms};
  if (op == TESSERA_GET) result.value = Value::of(view(reply.value));
  if (op == TESSERA_INCREMENT) result.value = Value::integer(reply.counter);
}

std::string describe(const Value& value) {
  if (value.kind == Value::Kind::kInteger) return std::to_string(value.bits);
  std::ostringstream text;
  text << '#' << std::hex << value.bits;
  return text.str();
}

std::string describe(const Version& version) {
  return "v" + std::to_string(version.slot) + "." + std::to_string(version.number);
}

std::string describe(const Operation& operation) {
  constexpr std::array kOps{"get", "put", "delete", "increment", "expire", "update", "scan"};
  constexpr std::array kConditions{"", " if absent", " if present", " if "};
  constexpr std::array kActions{"keep", "write", "remove"};
  constexpr std::array kStatuses{"ok",          "absent", "conflict", "invalid", "full", "busy",
                                 "unavailable", "lost",   "unknown",  "denied",  "spent"};
  std::ostringstream text;
  text << '[' << operation.start << ", "
       << (operation.end == kNever ? "never" : std::to_string(operation.end)) << "] client "
       << operation.client << ' ' << name(kOps, operation.op);
  if (operation.update_ran) {
    text << " shown" << (operation.shown_present ? describe(operation.shown) : " absent") << ", chose "
         << name(kActions, operation.action);
  }
  if (operation.value.recorded()) text << ' ' << describe(operation.value);
  if (operation.op == TESSERA_INCREMENT) text << " by " << operation.delta;
  text << name(kConditions, operation.condition);
  if (operation.condition == TESSERA_IF_VERSION) text << describe(operation.if_version);
  if (operation.expiry == TESSERA_EXPIRY_KEEP) text << " keeping the expiry";
  if (operation.expiry == TESSERA_EXPIRY_AFTER) text << " for " << operation.expiry_ms << " ms";
  if (operation.expiry == TESSERA_EXPIRY_AT) text << " until " << operation.expiry_ms;
  if (operation.request_id != 0) text << " id " << operation.request_id;
  text << " -> " << name(kStatuses, operation.status) << (operation.repeated ? " (repeated)" : "")
       << describe(operation.result);
  return text.str();
}

Scan::Scan(const tessera_request& first_page, uint64_t client, Time now, int64_t earliest_clock_ms)
    : prefix_(view(first_page.key)),
      with_values_(first_page.with_values != 0),
      read_{.client = client, .start = now, .clock_from_ms = earliest_clock_ms, .op = TESSERA_SCAN} {}

void Scan::add_page(const tessera_result& page) {
  for (size_t i = 0; i < page.entry_count; ++i) {
    const tessera_entry& entry = page.entries[i];
    found_.emplace(view(entry.key), Item{.value = with_values_ ? Value::of(view(entry.value)) : Value{},
                                         .expires_at_ms = entry.expires_at_ms});
  }
}

History Scan::finish(const std::vector<std::string>& keys, Time now, int64_t latest_clock_ms) const {
  History history;
  Operation read = read_;
  read.end = now;
  read.clock_to_ms = latest_clock_ms;
  read.status = TESSERA_ABSENT;
  for (const std::string& key : keys) {
    if (key.starts_with(prefix_) && !found_.contains(key)) history[key].push_back(read);
  }
  read.status = TESSERA_OK;
  for (const auto& [key, item] : found_) {
    read.result = item;
    history[key].push_back(read);
  }
  return history;
}

void merge(History& history, History more) {
  history.merge(more);
  for (const auto& [key, operations] : more) std::ranges::copy(operations, std::back_inserter(history[key]));
}

void widen(History& history, Time skew, int64_t skew_ms) {
  for (auto& [key, operations] : history) {
    for (Operation& operation : operations) {
      operation.start -= skew;
      if (operation.clock_from_ms != 0) operation.clock_from_ms -= skew_ms;
      if (operation.end != kNever) operation.clock_to_ms += skew_ms;
    }
  }
}

}  // namespace tessera::checker
