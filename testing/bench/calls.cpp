// Times every kind of call from one client, alone and in batches, and checks each answer.
#include <fmt/format.h>
#include <unistd.h>

#include "bench/scenario.h"
#include "bench/tessera_driver.h"

namespace tessera::bench {
namespace {

constexpr uint64_t kBatchBytes = 8 * kMiB;

class CallTimer {
 public:
  CallTimer(const Scenario& scenario, const TesseraCluster& cluster, uint32_t size, uint32_t count)
      : scenario_(scenario),
        client_(open_client(cluster.client_options())),
        roles_(cluster.roles()),
        size_(size),
        batch_(static_cast<uint32_t>(std::clamp<uint64_t>(kBatchBytes / size, 1, scenario.job.in_flight))),
        prefix_(fmt::format("{}:", size)),
        content_(prefix_, scenario.job.key_size),
        versions_(count) {
    roles_["clients"] = {getpid()};
    for (uint32_t i = 0; i < count; ++i) keys_.emplace_back(content_.key(i));
  }

  void time_all() {
    const auto put = [&](uint32_t i) { return Request::put(keys_[i], value_); };
    const auto get = [&](uint32_t i) { return Request::get(keys_[i]); };
    const auto holds_value = [&](const Answer& answer) { return answer.found() && answer.value == value_; };
    const auto applied = [](const Answer& answer) { return answer.status == TESSERA_OK; };
    const auto absent = [](const Answer& answer) { return answer.absent(); };

    next_value();
    time("insert", [&](uint32_t i) { return put(i).if_absent(); }, applied);
    time("get", get, holds_value);
    time("put", put, applied);
    next_value();
    time("put-if-version", [&](uint32_t i) { return put(i).if_version(versions_[i]); }, applied);
    time("update", [&](uint32_t i) { return Request::update(keys_[i], rewrite, nullptr); }, applied);
    time(
        "expire",
        [&](uint32_t i) { return Request::change_expiry(keys_[i]).expire_after(std::chrono::hours(1)); },
        [](const Answer& answer) { return answer.status == TESSERA_OK && answer.expires_at_ms != 0; });
    time_scan("scan", false);
    time_scan("scan-with-values", true);
    time("delete", [&](uint32_t i) { return Request::erase(keys_[i]); }, applied);
    time("get-absent", get, absent);
  }

  // A counter has no size to vary.
  void time_counters() {
    for (const int64_t total : {1, 2}) {
      time(
          total == 1 ? "increment-new" : "increment",
          [&](uint32_t i) { return Request::increment(keys_[i]); },
          [&](const Answer& answer) { return answer.status == TESSERA_OK && answer.counter == total; });
    }
  }

 private:
  static tessera_action rewrite(void* /*context*/, tessera_item* item) {
    return item->present != 0 ? TESSERA_WRITE : TESSERA_KEEP;
  }

  void next_value() { value_ = content_.value(0, Stamp{++generation_}, size_); }

  // The first keys are taken one at a time, for latency, and the rest in batches, for cost.
  void time(const std::string& call, auto request_for, auto is_right) {
    const auto count = static_cast<uint32_t>(keys_.size());
    const auto run_batch = [&](uint32_t first, uint32_t size) {
      std::vector<Request> requests;
      for (uint32_t i = first; i < std::min(first + size, count); ++i) requests.push_back(request_for(i));
      const Nanos start = now();
      const std::vector<Answer> answers = client_.call_all(requests);
      const Nanos took = now() - start;
      for (const Answer& answer : answers) {
        if (!is_right(answer)) fail(call, answer);
        versions_[first++] = answer.version;
      }
      return took;
    };

    const uint32_t alone = std::min(count / 4, 1000U);
    Histogram single;
    for (uint32_t i = 0; i < alone; ++i) single.record(run_batch(i, 1));
    Histogram batches;
    const Json costs = cost_of(count - alone, [&] {
      for (uint32_t i = alone; i < count; i += batch_) batches.record(run_batch(i, batch_));
    });
    Json figures{{"alone_p50_us", single.summary().p50_us},
                 {"batch", batch_},
                 {"batch_p50_us", batches.summary().p50_us}};
    figures.update(costs);
    print_figures(fmt::format("{} {}", call, size_), figures, scenario_.json);
  }

  void time_scan(const std::string& call, bool with_values) {
    std::vector<bool> seen(keys_.size());
    const Json costs = cost_of(keys_.size(), [&] {
      const auto visit = [&](const ScanEntry& entry) {
        const auto key = std::ranges::lower_bound(keys_, entry.key);
        if (key == keys_.end() || *key != entry.key || (with_values && entry.value != value_)) {
          throw Failure(call + " returned something that was not written", kExitWrong);
        }
        seen[static_cast<size_t>(key - keys_.begin())] = true;
      };
      const Answer answer = client_.scan(prefix_, visit, with_values);
      if (answer.status != TESSERA_OK) fail(call, answer);
    });
    if (std::ranges::count(seen, false) > 0) throw Failure(call + " missed a key", kExitWrong);
    print_figures(fmt::format("{} {}", call, size_), costs, scenario_.json);
  }

  Json cost_of(size_t operations, auto work) {
    const auto count = static_cast<double>(operations);
    const uint64_t round_trips = client_.stats().round_trips;
    CpuMeter meter(roles_);
    const Nanos start = now();
    work();
    const double seconds = to_seconds(now() - start);
    sleep_for(0);  // Notices Ctrl-C.
    return {{"per_second", count / seconds},
            {"cpu_us", total(meter.read()) * 1e6 / count},
            {"round_trips", static_cast<double>(client_.stats().round_trips - round_trips) / count}};
  }

  [[noreturn]] void fail(const std::string& call, const Answer& answer) const {
    throw Failure(fmt::format("{} of {} bytes gave an unexpected answer: {} {}", call, size_,
                              tessera_status_name(answer.status), answer.message),
                  answer.status <= TESSERA_CONFLICT ? kExitWrong : kExitUnavailable);
  }

  const Scenario& scenario_;
  Client client_;
  Roles roles_;
  uint32_t size_;
  uint32_t batch_;
  std::string prefix_;
  Content content_;
  std::vector<std::string> keys_;  // Sorted.
  std::vector<tessera_version> versions_;
  std::string value_;
  uint64_t generation_ = 0;
};

}  // namespace

void measure_calls(const Scenario& scenario, const std::vector<uint32_t>& sizes, uint64_t live_bytes) {
  const TesseraCluster cluster(scenario.plan, 4 * live_bytes);
  for (const uint32_t size : sizes) {
    const uint64_t count = std::min<uint64_t>(divide_up(live_bytes, size), scenario.job.keys);
    CallTimer(scenario, cluster, size, static_cast<uint32_t>(count)).time_all();
  }
  CallTimer(scenario, cluster, sizeof(int64_t), scenario.job.keys).time_counters();
}

}  // namespace tessera::bench
