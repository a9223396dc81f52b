#include "gateway/command/info.h"

#include <fmt/format.h>
#include <unistd.h>

#include "gateway/session.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

std::string for_humans(uint64_t bytes) {
  constexpr Bytes kUnits = "BKMGTP";
  auto size = static_cast<double>(bytes);
  size_t unit = 0;
  for (; size >= kKiB && unit + 1 < kUnits.size(); ++unit) size /= kKiB;
  return fmt::format("{:.{}f}{}", size, unit == 0 ? 0 : 2, kUnits[unit]);
}

bool asks_for(Args sections, std::string title) {
  title[0] = to_lower(title[0]);
  for (size_t i = 0; i < sections.size(); ++i) {
    for (const Bytes name : {Bytes(title), Bytes("default"), Bytes("all"), Bytes("everything")}) {
      if (is(sections[i], name)) return true;
    }
  }
  return sections.empty();
}

}  // namespace

// The keys and the memory are the cluster's, and the rest is this gateway's.
void info(Args args, Session& session, Reply& reply) {
  const Shared& shared = session.shared;
  std::string text;
  const auto section = [&](const std::string& title, const std::vector<std::string>& lines) {
    if (!asks_for(args, title)) return;
    text += fmt::format("{}# {}\r\n{}\r\n", text.empty() ? "" : "\r\n", title, fmt::join(lines, "\r\n"));
  };
  const auto line = [](Bytes name, const auto& value) { return fmt::format("{}:{}", name, value); };
  section("Server", {line("redis_version", kRedisVersion), "server_name:tessera",
                     line("tessera_version", TESSERA_VERSION), "redis_mode:standalone",
                     line("process_id", ::getpid()), line("tcp_port", shared.port),
                     line("uptime_in_seconds", (session.channel.env().now() - shared.started_at) / 1s)});
  section("Clients", {line("connected_clients", shared.connections.load()),
                      line("blocked_clients", shared.blocked.load()),
                      line("maxclients", shared.settings.max_connections)});
  const std::optional<Census> census = shared.census->ask();
  if (census) {
    section(
        "Memory",
        {line("used_memory", census->live_bytes), line("used_memory_human", for_humans(census->live_bytes)),
         line("used_memory_rss", census->used_bytes), line("maxmemory", census->usable_bytes),
         line("maxmemory_human", for_humans(census->usable_bytes)), "maxmemory_policy:noeviction"});
  }
  section("Persistence", {"loading:0"});
  section("Stats", {line("total_connections_received", shared.accepted.load()),
                    line("total_commands_processed", shared.commands.load()),
                    line("rejected_connections", shared.rejected.load()), "evicted_keys:0"});
  section("Replication", {"role:master", "connected_slaves:0"});
  section("Cluster", {"cluster_enabled:0"});
  // Parsers want all three numbers, and nobody counts the keys that expire.
  if (census) section("Keyspace", {fmt::format("db0:keys={},expires=0,avg_ttl=0", census->keys)});
  reply.bulk(text);
}

}  // namespace tessera::gateway
