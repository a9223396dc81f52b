#include "cli/status_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/rack_goal.h"
#include "cli/spec_options.h"
#include "format/vote_only.h"
#include "keeperd/report_fields.h"

namespace tessera::cli {
namespace {

using Json = nlohmann::ordered_json;

Json with_report(Json object, const Report& report) {
  for (const keeper::ReportField& field : keeper::kReportFields) object[field.name] = report.*field.member;
  object["written_at_ms"] = report.written_at_ms;
  return object;
}

const char* name_of(wire::Restores restores) {
  switch (restores) {
    case wire::Restores::kNoHypervisor:
      return "no hypervisor";
    case wire::Restores::kReported:
      return "reported";
    case wire::Restores::kUnreported:
      return "unreported";
    default:
      return "unknown";
  }
}

Json server_json(const ServerStatus& server) {
  return {{"address", server.address},
          {"rack", server.rack},
          {"group", server.group},
          {"reachable", server.reachable},
          {"silent", server.silent},
          {"joined", server.joined},
          {"voter", server.voter},
          {"draining", server.draining},
          {"slow", server.slow},
          {"holds_data", server.holds_data},
          {"ok_to_stop", !server.objection},
          {"homes", server.homes},
          {"standbys", server.standbys},
          {"region_bytes", server.region_bytes},
          {"allocated_bytes", server.allocated_bytes},
          {"clock_error_ms", server.clock_error / 1ms},
          {"release", server.release()},
          {"restores", name_of(server.load.restores)},
          {"connections", server.load.connections}};
}

Json shard_json(const ShardStatus& shard) {
  return with_report({{"shard", shard.shard},
                      {"group", shard.group},
                      {"epoch", shard.epoch},
                      {"keeper", shard.keeper},
                      {"home", shard.home},
                      {"standbys", shard.standbys},
                      {"serving", shard.serving},
                      {"unvouched", shard.unvouched},
                      {"whole", shard.whole},
                      {"moving", shard.moving},
                      {"log_capacity_bytes", shard.log_capacity_bytes},
                      {"can_lose", shard.can_lose},
                      {"index_lost", shard.index_lost},
                      {"lacks_quorum", shard.lacks_quorum},
                      {"log_lost", shard.log_lost},
                      {"awaits_restore", shard.awaits_restore},
                      {"lost_segments", shard.lost_segments}},
                     shard.report);
}

Json geometry_json(const Spec& spec) {
  const Geometry& geometry = spec.geometry;
  // The id is a string because many readers round a number of 64 bits.
  return {{"cluster_id", fmt::format("{:016x}", geometry.cluster_id)},
          {"k", geometry.k},
          {"m", geometry.m},
          {"shards", spec.shards()},
          {"most_shards", geometry.most_shards()},
          {"places_keys", geometry.hash_seed.places != 0},
          {"lease_ms", geometry.lease_ms},
          {"max_value_bytes", geometry.max_value_bytes},
          {"extent_bytes", geometry.extent_bytes},
          {"cell_bytes", geometry.cell_bytes},
          {"log_bytes", geometry.log_bytes}};
}

}  // namespace

std::string status_json(const ClusterStatus& status) {
  Json object = with_report({{"serving", status.serving},
                             {"whole", status.whole},
                             {"moving", status.moving},
                             {"can_lose", status.can_lose},
                             {"can_lose_servers", status.can_lose_servers},
                             {"lacks_racks", find_lack_of_racks(status.spec).has_value()},
                             {"lacks_votes", find_lack_of_votes(status.spec).has_value()}},
                            status.total);
  object["servers"] = Json::array();
  for (const ServerStatus& server : status.servers) object["servers"].push_back(server_json(server));
  object["shards"] = Json::array();
  for (const ShardStatus& shard : status.shards) object["shards"].push_back(shard_json(shard));
  if (status.verdict.status == TESSERA_OK) {
    object["now_ms"] = status.now_ms;
    object["own_clock_error_ms"] = status.own_clock_error / 1ms;
    object["geometry"] = geometry_json(status.spec);
    object["tuning"] = tuning_json(status.tuning);
  } else {
    object["error"] = status.verdict.message;
  }
  return object.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace tessera::cli
