// One run of a job: its client processes, from the first key loaded to the last one checked.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/client.h"
#include "bench/process.h"

namespace tessera::bench {

// Processes by role, such as "servers", and figures by role.
using Roles = std::map<std::string, std::vector<pid_t>>;
using ByRole = std::map<std::string, double>;

double total(const ByRole& figures);
double servers_resident_bytes(const Roles& roles);

// The CPU time of some processes, from the making of the meter.
class CpuMeter {
 public:
  explicit CpuMeter(const Roles& roles);

  // A process that has ended counts up to the last reading before that.
  ByRole read();

 private:
  struct Reading {
    std::string role;
    pid_t pid;
    double first, last;
  };

  std::vector<Reading> readings_;
};

struct Latencies {
  explicit Latencies(const Second& second = {});

  Latency all, gets, writes;
  uint64_t errors;
};

struct P99s {
  double median_us = 0, worst_us = 0;
};
P99s spread_of_p99(std::span<const Latencies> seconds);

struct Result {
  Tally tally;
  Latencies latency{};
  std::vector<Latencies> series;
  double started_at = 0, ended_at = 0;  // Unix seconds.
  ByRole cpu_seconds;
  std::string first_wrong, first_failure;

  double seconds() const { return ended_at - started_at; }
  double ops_per_cpu_second() const { return static_cast<double>(tally.ops) / total(cpu_seconds); }
};

class Run {
 public:
  // Returns after the load and the warm-up, as the timed part begins. The CPU time of `others` is counted
  // beside the clients'.
  Run(const Job& job, Connect connect, Roles others = {});

  Nanos started_at() const { return stage_.board.signals->timed_from; }
  Nanos ends_at() const { return stage_.board.signals->timed_until; }
  // Sleeps, but notices a client that has died.
  void wait_until(Nanos time);
  // Waits until that second of the timed part is over, and has been reported.
  Latencies watch_second(size_t index);
  // Ends the timed part early, on a whole second that has yet to come.
  void end_after(Nanos span);

  // Waits for the last answer. The clients then idle.
  void finish_timed_part();
  // That, and the check of every key that was written.
  Result finish();

 private:
  void wait_for_all(const std::atomic<uint32_t>& count);

  Stage stage_;
  Crew clients_;
  std::optional<CpuMeter> meter_;
  Result result_;
};

}  // namespace tessera::bench
