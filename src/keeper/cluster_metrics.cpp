#include "keeper/cluster_metrics.h"

#include "keeper/report_fields.h"

namespace tessera::keeper {
namespace {

template <class Number>
void gauge(metrics::Page& page, const std::string& name, const char* help, Number value,
           const metrics::Labels& labels = {}) {
  page.gauge("tessera_" + name, help, static_cast<double>(value), labels);
}

void add_server(metrics::Page& page, const ServerStatus& server) {
  const metrics::Labels labels = {
      {"server", server.address}, {"group", std::to_string(server.group)}, {"rack", server.rack}};
  gauge(page, "server_reachable", "Whether the server answers.", server.reachable, labels);
  gauge(page, "server_joined", "Whether every shard of its group counts it as up.", server.joined, labels);
  gauge(page, "server_draining", "Whether it is being drained.", server.draining, labels);
  gauge(page, "server_region_bytes", "The size of its memory.", server.region_bytes, labels);
  gauge(page, "server_allocated_bytes", "Its memory that shards have taken.", server.allocated_bytes, labels);
}

void add_shard(metrics::Page& page, const ShardStatus& shard, int64_t now_ms) {
  const metrics::Labels labels = {{"shard", std::to_string(shard.shard)},
                                  {"group", std::to_string(shard.group)}};
  gauge(page, "shard_serving", "Whether the shard takes gets and puts.", shard.serving, labels);
  gauge(page, "shard_epoch", "Rises with each change of its servers.", shard.epoch, labels);
  gauge(page, "shard_index_lost", "Whether no copy of its index answers.", shard.index_lost, labels);
  gauge(page, "shard_lost_segments", "Its segments with too many blocks missing.", shard.lost_segments,
        labels);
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

void add_cluster_metrics(metrics::Page& page, const ClusterStatus& status, int64_t now_ms) {
  gauge(page, "serving", "Whether every shard takes gets and puts.", status.serving);
  if (status.verdict.status != TESSERA_OK) return;
  gauge(page, "whole", "Whether every group can lose as many servers as its code allows.", status.whole);
  gauge(page, "moving", "Whether a planned move is under way.", status.moving);
  gauge(page, "can_lose", "How many more servers or racks can be lost. -1: data is unreadable.",
        status.can_lose);
  gauge(page, "log_capacity_bytes", "The size of one shard's log.", status.geometry.log_bytes);
  for (const ServerStatus& server : status.servers) add_server(page, server);
  for (const ShardStatus& shard : status.shards) add_shard(page, shard, now_ms);
}

}  // namespace tessera::keeper
