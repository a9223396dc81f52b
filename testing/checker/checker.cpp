#include "checker/checker.h"

#include <algorithm>
#include <set>

#include "checker/problem.h"

namespace tessera::checker {
namespace {

constexpr uint64_t kStepsPerOperation = 16;

// With a rival's version, a writer that has been replaced could write again.
std::optional<Contradiction> find_borrowed_version(std::span<const Operation> operations) {
  std::map<Version, uint32_t> repeats;
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    if (operation.repeated && operation.request_id != 0 && !operation.result.version.none())
      repeats[operation.result.version] = index;
  }
  for (uint32_t index = 0; index < operations.size() && !repeats.empty(); ++index) {
    const Operation& write = operations[index];
    const auto repeat = repeats.find(write.result.version);
    if (repeat != repeats.end() && write.op != TESSERA_GET && write.op != TESSERA_SCAN &&
        write.status == TESSERA_OK && write.request_id != operations[repeat->second].request_id) {
      return Contradiction{"a repeat returned the version of another write", {index, repeat->second}};
    }
  }
  return {};
}

// Only an equal write is a repeat, and only a different one finds its id spent. Functions count as equal.
std::optional<Contradiction> find_false_repeat(std::span<const Operation> operations) {
  const auto change_of = [](const Operation& write) {
    return std::tuple(write.op, write.op == TESSERA_PUT ? write.value : Value{}, write.delta);
  };
  std::multimap<uint64_t, const Operation*> spenders;
  for (const Operation& write : operations) {
    if (write.request_id != 0 && !write.repeated &&
        (write.status == TESSERA_OK || write.status == TESSERA_UNKNOWN))
      spenders.emplace(write.request_id, &write);
  }
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const Operation& write = operations[index];
    if (!write.repeated && write.status != TESSERA_SPENT) continue;
    const auto [first, end] = spenders.equal_range(write.request_id);
    const auto explains = [&](const auto& each) {
      return (change_of(*each.second) == change_of(write)) == write.repeated;
    };
    if (first != end && std::none_of(first, end, explains)) {
      return Contradiction{write.repeated ? "another write with a used id was taken for a repeat"
                                          : "a repeat was taken for another write",
                           {index, static_cast<uint32_t>(first->second - operations.data())}};
    }
  }
  return {};
}

// A put gets the all-zero version only if a concurrent write has replaced its value, or that has expired at
// once.
std::optional<Contradiction> find_lone_put_replaced(std::span<const Operation> operations) {
  std::vector<Time> starts;
  std::vector<Time> ends;
  for (const Operation& write : operations) {
    if (write.op == TESSERA_GET || write.op == TESSERA_SCAN) continue;
    starts.push_back(write.start);
    ends.push_back(write.status == TESSERA_UNKNOWN ? kNever : write.end);
  }
  std::ranges::sort(starts);
  std::ranges::sort(ends);
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const Operation& put = operations[index];
    if (put.client == 0 || put.op != TESSERA_PUT || put.status != TESSERA_OK || put.repeated ||
        !put.result.version.none() || put.expiry != TESSERA_EXPIRY_DEFAULT)
      continue;
    const auto begun = std::ranges::upper_bound(starts, put.end) - starts.begin();
    const auto over = std::ranges::lower_bound(ends, put.start) - ends.begin();
    if (begun - over < 2)
      return Contradiction{"a put was told that it had been replaced, and had no rival", {index}};
  }
  return {};
}

// A plain put gets the all-zero version only if it was replaced before anybody saw it. This can tell that of
// a value which no other write has, and which no increment can make.
std::optional<Contradiction> find_replaced_put_seen(std::span<const Operation> operations) {
  std::map<Value, uint32_t> writes;
  std::map<Value, uint32_t> readers;
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const Operation& each = operations[index];
    ++writes[each.value];
    if (each.status == TESSERA_OK && (each.op == TESSERA_GET || each.op == TESSERA_SCAN))
      readers[each.result.value] = index;
    if (each.update_ran && !each.shown.version.none()) readers[each.shown.value] = index;
  }
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const Operation& put = operations[index];
    const bool is_plain = put.op == TESSERA_PUT && put.condition == TESSERA_ALWAYS && put.request_id == 0 &&
                          put.expiry != TESSERA_EXPIRY_KEEP;
    if (!is_plain || put.client == 0 || put.status != TESSERA_OK || !put.result.version.none() ||
        put.value.kind != Value::Kind::kDigest || writes[put.value] != 1 || !readers.contains(put.value))
      continue;
    // A change of expiry that shares its record keeps its value, under a version that is not the put's.
    const auto shares_its_record = [&](const Operation& later) {
      return later.op == TESSERA_EXPIRE && later.client == put.client && later.start <= put.end;
    };
    if (std::ranges::none_of(operations.subspan(index), shares_its_record))
      return Contradiction{"a put that was answered with no version was seen", {index, readers[put.value]}};
  }
  return {};
}

std::optional<Contradiction> find_contradiction(std::span<const Operation> operations, const Limits& limits) {
  try {
    if (auto contradiction = find_borrowed_version(operations)) return contradiction;
    if (auto contradiction = find_false_repeat(operations)) return contradiction;
    if (auto contradiction = find_lone_put_replaced(operations)) return contradiction;
    const Problem problem = reduce(operations);
    if (auto contradiction = find_stale_read(problem)) return contradiction;
    if (auto contradiction = find_replaced_put_seen(operations)) return contradiction;
    const uint64_t budget = limits.steps + kStepsPerOperation * operations.size();
    if (!search(problem, Orders::kByVersionNumber, budget)) return {};
    return search(problem, Orders::kAll, budget);
  } catch (const Contradiction& contradiction) {
    return contradiction;
  }
}

// A key is user data, so it is never printed raw.
std::string quoted(std::string_view key) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text = "\"";
  for (const unsigned char byte : key) {
    if (byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\') {
      text += static_cast<char>(byte);
    } else {
      text += {'\\', 'x', kDigits[byte / 16], kDigits[byte % 16]};
    }
  }
  return text + '"';
}

}  // namespace

std::optional<Violation> check_key(std::string_view key, std::span<const Operation> operations,
                                   const Limits& limits) {
  const std::optional<Contradiction> contradiction = find_contradiction(operations, limits);
  if (!contradiction) return {};
  std::set<std::pair<Time, uint32_t>> by_start;
  for (const uint32_t index : contradiction->operations) {
    if (index != kNoIndex) by_start.emplace(operations[index].start, index);
  }
  Violation violation{std::string(key), contradiction->rule + ":\n", contradiction->undecided};
  for (const auto& [start, index] : by_start)
    violation.explanation += "  " + describe(operations[index]) + "\n";
  return violation;
}

std::vector<Violation> check(const History& history, const Limits& limits) {
  std::vector<Violation> violations;
  for (const auto& [key, operations] : history) {
    if (auto violation = check_key(key, operations, limits)) violations.push_back(std::move(*violation));
    if (!violations.empty() && violations.size() >= limits.violations) break;
  }
  return violations;
}

std::string describe(const std::vector<Violation>& violations) {
  std::string text;
  for (const Violation& violation : violations) {
    text += "key " + quoted(violation.key) + ": " + violation.explanation;
  }
  return text;
}

}  // namespace tessera::checker
