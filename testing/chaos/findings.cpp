#include "chaos/findings.h"

#include <fmt/format.h>

#include "checker/history_file.h"

namespace tessera::chaos {
namespace {

using namespace std::chrono_literals;

void count(Findings& findings, const checker::Operation& operation) {
  ++findings.operations;
  ++findings.by_status.at(operation.status);
  // A scan is many requests, and a killed client's operations never end.
  if (operation.op == TESSERA_SCAN || operation.end == checker::kNever) return;
  if (const std::chrono::nanoseconds wait{operation.end - operation.start}; wait > findings.longest_wait) {
    findings.longest_wait = wait;
    findings.longest_waiter = describe(operation);
  }
  const bool not_a_number = operation.status == TESSERA_INVALID && operation.op == TESSERA_INCREMENT;
  const bool impatient =
      operation.status == TESSERA_UNAVAILABLE && operation.timeout_ms * 1ms < kPromisedWait;
  // Any write may end as unknown. Only its wait counts.
  if (operation.status <= TESSERA_CONFLICT || operation.status == TESSERA_UNKNOWN || not_a_number ||
      impatient) {
    return;
  }
  if (findings.unserved++ == 0) findings.first_unserved = describe(operation);
}

}  // namespace

std::string Findings::broken_promises() const {
  std::string text = wrong_answers();
  if (longest_wait >= kPromisedWait) {
    text += fmt::format("an operation waited {:.1f} s:\n  {}\n", longest_wait / 1.0s, longest_waiter);
  }
  if (unserved != 0) text += fmt::format("{} operations failed, such as:\n  {}\n", unserved, first_unserved);
  return text;
}

std::string Findings::summary() const {
  return fmt::format("{} operations, {} unknown, {} unavailable, {} lost, longest wait {} ms", operations,
                     by_status[TESSERA_UNKNOWN], by_status[TESSERA_UNAVAILABLE], by_status[TESSERA_LOST],
                     longest_wait / 1ms) +
         (trades == 0 ? "" : fmt::format(", {} trades", trades));
}

Findings& Findings::operator+=(const Findings& more) {
  operations += more.operations;
  trades += more.trades;
  for (size_t status = 0; status < by_status.size(); ++status) by_status[status] += more.by_status[status];
  if (more.longest_wait > longest_wait) {
    longest_wait = more.longest_wait;
    longest_waiter = more.longest_waiter;
  }
  if (unserved == 0) first_unserved = more.first_unserved;
  unserved += more.unserved;
  violations.insert(violations.end(), more.violations.begin(), more.violations.end());
  return *this;
}

Findings examine(const std::vector<std::filesystem::path>& files, std::chrono::microseconds skew) {
  checker::History history;
  for (const std::filesystem::path& file : files) checker::merge(history, checker::read_history(file));
  Findings findings;
  for (const auto& [key, operations] : history) {
    for (const checker::Operation& operation : operations) count(findings, operation);
  }
  checker::widen(history, skew / 1ns, std::chrono::ceil<std::chrono::milliseconds>(skew).count());
  findings.violations = checker::check(history);
  return findings;
}

}  // namespace tessera::chaos
