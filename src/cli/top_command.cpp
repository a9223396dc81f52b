// `tessera top`: a live view of the busiest servers, shards and keys.
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "admin/hot_keys.h"
#include "cli/commands.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "keeperd/commands.h"
#include "net/loop.h"

namespace tessera::cli {
namespace {

struct Options {
  double interval_s = 2;
  uint32_t count = 0;
  uint32_t rows = 8;
};

// Rows, each with the figure that they are sorted by.
using Ranking = std::multimap<double, Row, std::greater<>>;

std::string top_of(const Ranking& ranking, Row heading, size_t count) {
  std::vector<Row> rows = {std::move(heading)};
  for (auto at = ranking.begin(); at != ranking.end() && rows.size() <= count; ++at)
    rows.push_back(at->second);
  return "\n" + table(rows);
}

// A counter starts again when its server or keeper does.
double rate(uint64_t before, uint64_t after, double seconds) {
  return after < before || seconds <= 0 ? 0 : static_cast<double>(after - before) / seconds;
}

std::string rate_text(double bytes_per_s) { return size_text(static_cast<uint64_t>(bytes_per_s)) + "/s"; }

std::string busiest_servers(const ClusterStatus& before, const ClusterStatus& now, size_t count) {
  Ranking ranking;
  for (const ServerStatus& server : now.servers) {
    const ServerStatus* earlier = before.find(server.address);
    if (!server.reachable || earlier == nullptr || !earlier->reachable) continue;
    const auto per_second = [&](uint64_t wire::Load::* counter) {
      return rate(earlier->load.*counter, server.load.*counter,
                  rate(earlier->load.uptime_ns, server.load.uptime_ns, 1e9));
    };
    const double cores = per_second(&wire::Load::busy_ns) / 1e9;
    ranking.emplace(
        cores, Row{server.address, std::to_string(server.homes),
                   fmt::format("{:.2f} of {}", cores, server.load.threads),
                   fmt::format("{:.0f}", per_second(&wire::Load::verbs)),
                   rate_text(per_second(&wire::Load::bytes_received)),
                   rate_text(per_second(&wire::Load::bytes_sent)), std::to_string(server.load.connections),
                   fmt::format("{} us", server.round_trip / 1us)});
  }
  return top_of(ranking, {"SERVER", "HOMES", "CORES", "VERBS/S", "IN", "OUT", "CONNECTIONS", "ROUND TRIP"},
                count);
}

std::string busiest_shards_and_keys(const ClusterStatus& before, const ClusterStatus& now,
                                    const std::vector<LogSample>& samples, size_t count) {
  Ranking shards;
  Ranking keys;
  for (const ShardStatus& shard : now.shards) {
    const Report& earlier = before.shards.at(shard.shard).report;
    const LogSample& sample = samples.at(shard.shard);
    const double seconds = static_cast<double>(shard.report.written_at_ms - earlier.written_at_ms) / 1000;
    const double writes = rate(earlier.logged_writes, shard.report.logged_writes, seconds);
    shards.emplace(writes, Row{std::to_string(shard.shard), shard.home, fmt::format("{:.0f}", writes),
                               rate_text(rate(earlier.folded_bytes, shard.report.folded_bytes, seconds)),
                               size_text(shard.report.log_bytes), std::to_string(shard.report.keys)});
    for (const auto& [key, seen] : sample.writes_by_key) {
      if (seen < 2) continue;  // One sighting says nothing of a key's rate.
      const double share = static_cast<double>(seen) / static_cast<double>(sample.writes);
      keys.emplace(share * std::max(writes, 1e-3),
                   Row{escape(key.substr(0, 60)), std::to_string(shard.shard),
                       fmt::format("{:.0f}", share * writes), fmt::format("{:.1f}%", 100 * share)});
    }
  }
  return top_of(shards, {"SHARD", "HOME", "WRITES/S", "FOLDED", "LOG", "KEYS"}, count) +
         top_of(keys, {"KEY", "SHARD", "WRITES/S", "OF ITS SHARD"}, count);
}

void top(const Options& options) {
  const ClientSettings settings = keeper::require_config().client;
  const bool terminal = isatty(STDOUT_FILENO) != 0;
  net::Loop loop;
  ClusterStatus before = loop.run(inspect(loop, settings));
  if (before.verdict.status != TESSERA_OK) fail(exit_code(before.verdict.status), before.verdict.message);
  for (uint32_t shown = 0; std::cout && (options.count != 0 ? shown < options.count : terminal || shown == 0);
       ++shown) {
    std::this_thread::sleep_for(std::chrono::duration<double>(options.interval_s));
    ClusterStatus now = loop.run(inspect(loop, settings));
    std::string screen = now.verdict.message + "\n";
    if (now.verdict.status == TESSERA_OK) {
      if (now.geometry.cluster_id != before.geometry.cluster_id || now.shards.size() != before.shards.size())
        before = now;
      screen = summary_text(now, {}) + busiest_servers(before, now, options.rows) +
               busiest_shards_and_keys(before, now, loop.run(sample_logs(loop, settings, now)), options.rows);
      before = std::move(now);
    }
    std::cout << (terminal ? "\033[H\033[2J" : shown > 0 ? "\n" : "") << screen << std::flush;
  }
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_cluster_command(app, "Status", "top", "Watch the busiest servers, shards and keys");
  command.add_option("--interval-s", options->interval_s, "Between screens (default: 2)")
      ->check(CLI::Range(1.0, 3600.0).description(""));
  command.add_option("--count", options->count,
                     "Screens to show (default: endless on a terminal, or else 1)");
  command.add_option("--rows", options->rows, "Of each table (default: 8)");
  command.callback([options] { top(*options); });
}

}  // namespace tessera::cli
