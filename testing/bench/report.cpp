#include "bench/report.h"

#include <fmt/format.h>

#include <iostream>

namespace tessera::bench {
namespace {

Json describe(const Latency& latency) {
  return {{"count", latency.count},
          {"p50_us", latency.p50_us},
          {"p99_us", latency.p99_us},
          {"p999_us", latency.p999_us},
          {"max_us", latency.max_us}};
}

Json describe(const Latencies& latencies) {
  Json json = describe(latencies.all);
  json["errors"] = latencies.errors;
  json["gets"] = describe(latencies.gets);
  json["writes"] = describe(latencies.writes);
  return json;
}

double per_op(const Result& result, double amount) {
  return amount / static_cast<double>(std::max<uint64_t>(result.latency.all.count, 1));
}

}  // namespace

Json describe(const Result& result) {
  const Tally& tally = result.tally;
  Json json{{"ops", tally.ops},
            {"wrong", tally.wrong},
            {"lost", tally.lost},
            {"failed", tally.failed},
            {"unknown", tally.unknown},
            {"busy", tally.busy},
            {"unchecked", tally.unchecked},
            {"started_at", result.started_at},
            {"ended_at", result.ended_at},
            {"ops_per_second", static_cast<double>(tally.ops) / result.seconds()},
            {"client_cpu_seconds", result.cpu_seconds.at("clients")}};
  json.update(describe(result.latency));
  for (const auto& [name, field] : kTrafficFields) {
    json["per_op"][name] = per_op(result, static_cast<double>(tally.traffic.*field));
  }
  if (!result.first_wrong.empty()) json["first_wrong"] = result.first_wrong;
  if (!result.first_failure.empty()) json["first_failure"] = result.first_failure;
  for (const Latencies& second : result.series) json["series"].push_back(describe(second));
  return json;
}

Json describe_briefly(const Result& result) {
  Json json{{"ops", result.tally.ops},
            {"wrong", result.tally.wrong},
            {"failed", result.tally.failed},
            {"unknown", result.tally.unknown},
            {"get_p99_us", result.latency.gets.p99_us},
            {"write_p99_us", result.latency.writes.p99_us},
            {"longest_ms", result.latency.all.max_us / 1000}};
  if (!result.first_failure.empty()) json["first_failure"] = result.first_failure;
  return json;
}

void print_summary(const Result& result) {
  const Tally& tally = result.tally;
  say(fmt::format("{} operations in {:.1f} s, {:.0f} a second: {} wrong, {} lost, {} failed, {} unknown",
                  tally.ops, result.seconds(), static_cast<double>(tally.ops) / result.seconds(), tally.wrong,
                  tally.lost, tally.failed, tally.unknown));
  if (!result.first_failure.empty()) say("first failure: " + result.first_failure);
  say(fmt::format("{:8}{:>12}{:>10}{:>10}{:>10}{:>10}", "", "count", "p50 us", "p99 us", "p999 us",
                  "max us"));
  const Latencies& latencies = result.latency;
  for (const auto& [name, latency] :
       {std::pair("gets", latencies.gets), {"writes", latencies.writes}, {"all", latencies.all}}) {
    say(fmt::format("{:8}{:12}{:10.0f}{:10.0f}{:10.0f}{:10.0f}", name, latency.count, latency.p50_us,
                    latency.p99_us, latency.p999_us, latency.max_us));
  }
  Json costs{{"client_cpu_us", per_op(result, result.cpu_seconds.at("clients") * 1e6)}};
  costs.update(describe(result)["per_op"]);
  print_figures("for each operation", costs, false);
}

void print_series_heading() {
  say(fmt::format("{:>6}{:>12}{:>8}{:>12}{:>14}{:>12}", "second", "operations", "errors", "get p99 ms",
                  "write p99 ms", "longest ms"));
}

void print_second(size_t index, const Latencies& second, const std::string& remark) {
  say(fmt::format("{:6}{:12}{:8}{:12.2f}{:14.2f}{:12.2f}{}{}", index + 1, second.all.count, second.errors,
                  second.gets.p99_us / 1000, second.writes.p99_us / 1000, second.all.max_us / 1000,
                  remark.empty() ? "" : "  ", remark));
}

void print_figures(const std::string& name, const Json& figures, bool as_json) {
  if (as_json) {
    Json object{{"name", name}};
    object.update(figures);
    return say(object.dump(-1, ' ', false, Json::error_handler_t::replace));
  }
  std::string line = name + ":";
  for (const auto& [figure, value] : figures.items()) {
    line += " " + figure + "=";
    if (value.is_number_float()) {
      const double number = value;
      line += number >= 100 ? fmt::format("{:.0f}", number) : fmt::format("{:.3g}", number);
    } else {
      line += value.dump(-1, ' ', false, Json::error_handler_t::replace);
    }
  }
  say(line);
}

void say(const std::string& line) { std::cout << line << '\n' << std::flush; }

void insist_correct(const Result& result) {
  if (result.tally.wrong > 0) {
    throw Failure(
        fmt::format("{} wrong answers. The first was for {}", result.tally.wrong, result.first_wrong),
        kExitWrong);
  }
  if (result.tally.unchecked > 0) {
    throw Failure(fmt::format("{} keys could not be checked at the end ({})", result.tally.unchecked,
                              result.first_failure));
  }
}

}  // namespace tessera::bench
