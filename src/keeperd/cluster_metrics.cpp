#include "keeperd/cluster_metrics.h"

#include "keeperd/report_fields.h"

namespace tessera::keeper {
namespace {

template <class Number>
void gauge(metrics::Page& page, const std::string& name, const char* help, Number value,
           const metrics::Labels& labels = {}) {
  page.gauge("tessera_" + name, help, static_cast<double>(value), labels);
}

constexpr const char* kReachableHelp = "Whether the server answers.";

metrics::Labels labels_of(const auto& server) {
  return {{"server", server.address}, {"group", std::to_string(server.group)}, {"rack", server.rack}};
}

void add_server(metrics::Page& page, const ServerStatus& server) {
  const metrics::Labels labels = labels_of(server);
  gauge(page, "server_reachable", kReachableHelp, server.reachable, labels);
  gauge(page, "server_joined", "Whether every shard of its group counts it as up.", server.joined, labels);
  gauge(page, "server_draining", "Whether it is being drained.", server.draining, labels);
  gauge(page, "server_slow", "Whether keepers have found its link slow.", server.slow, labels);
  gauge(page, "server_region_bytes", "The size of its memory.", server.region_bytes, labels);
  gauge(page, "server_allocated_bytes", "Its memory that shards have taken.", server.allocated_bytes, labels);
  if (!server.reachable) return;
  gauge(page, "server_run", "A random number that changes when the server restarts.",
        low_bits(server.incarnation, 32), labels);
  gauge(page, "server_clock_error_seconds", "How far its clock is ahead of the cluster's time.",
        std::chrono::duration<double>(server.clock_error).count(), labels);
  gauge(page, "server_round_trip_seconds", "How long it took to answer this keeper's READ.",
        std::chrono::duration<double>(server.round_trip).count(), labels);
  const wire::Load& load = server.load;
  gauge(page, "server_connections", "Its open connections.", load.connections, labels);
  gauge(page, "server_threads", "How many threads it may keep busy.", load.threads, labels);
  const auto counter = [&](const std::string& name, const char* help, auto value) {
    page.counter("tessera_server_" + name + "_total", help, static_cast<double>(value), labels);
  };
  counter("cpu_seconds", "The CPU time of its threads.", static_cast<double>(load.busy_ns) / 1e9);
  counter("verbs", "The READs, WRITEs, CASes and cuts that it has served.", load.verbs);
  counter("received_bytes", "What it has received.", load.bytes_received);
  counter("sent_bytes", "What it has sent.", load.bytes_sent);
  counter("denied", "Connections that it refused for a wrong secret or format.", load.denied);
  gauge(page, "server_info", "Its release.", 1, {{"server", server.address}, {"release", server.release()}});
}

void add_shard(metrics::Page& page, const ShardStatus& shard, int64_t now_ms) {
  const metrics::Labels labels = {{"shard", std::to_string(shard.shard)},
                                  {"group", std::to_string(shard.group)}};
  gauge(page, "shard_serving", "Whether the shard takes gets and puts.", shard.serving, labels);
  gauge(page, "shard_epoch", "Rises with each change of its servers.", shard.epoch, labels);
  gauge(page, "shard_index_lost", "Whether no copy of its index answers.", shard.index_lost, labels);
  gauge(page, "shard_awaits_restore", "Whether a loss was accepted, and no restore has finished since.",
        shard.awaits_restore || shard.losses_accepted > shard.losses_settled, labels);
  gauge(page, "shard_lost_segments", "Its segments with too many blocks missing.", shard.lost_segments,
        labels);
  gauge(page, "shard_log_capacity_bytes", "The present size of its log.", shard.log_capacity_bytes, labels);
  // The report is on the home. Zeros in place of one that cannot be read would look like data.
  if (shard.report.written_at_ms == 0) return;
  gauge(page, "shard_report_age_seconds", "Time since its keeper last reported.",
        static_cast<double>(now_ms - shard.report.written_at_ms) / 1000, labels);
  for (const ReportField& field : kReportFields) {
    const std::string name = std::string("tessera_shard_") + field.name;
    const auto value = static_cast<double>(shard.report.*field.member);
    if (field.is_total) {
      page.counter(name + "_total", field.help, value, labels);
    } else {
      page.gauge(name, field.help, value, labels);
    }
  }
}

}  // namespace

void add_cluster_metrics(metrics::Page& page, const ClusterStatus& status, const ClusterHealth& health) {
  gauge(page, "serving", "Whether every shard takes gets and puts.", status.serving);
  gauge(page, "whole", "Whether every group can lose as many servers as its code allows.", status.whole);
  gauge(page, "moving", "Whether a planned move is under way.", status.moving);
  const bool denied = status.verdict.status == TESSERA_DENIED;
  gauge(page, "keeper_denied", "Whether the servers refuse this keeper's secret or format.", denied);
  if (denied) return;  // It knows nothing of the data.
  gauge(page, "can_lose", "How many more servers or racks can be lost. -1: data is unreadable.",
        status.verdict.status == TESSERA_OK ? status.can_lose : -1);
  if (status.verdict.status != TESSERA_OK) {
    // No server has a view, so only etcd and the keeper's probes can say which servers there are.
    for (const ServerSpec& server : health.spec.servers) {
      gauge(page, "server_reachable", kReachableHelp, !health.dead.contains(server.address),
            labels_of(server));
    }
    return;
  }
  gauge(page, "log_capacity_bytes", "The least size of a shard's log.", status.geometry.log_bytes);
  for (const ServerStatus& server : status.servers) add_server(page, server);
  for (const ShardStatus& shard : status.shards) add_shard(page, shard, status.now_ms);
}

}  // namespace tessera::keeper
