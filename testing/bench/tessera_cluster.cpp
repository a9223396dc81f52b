#include "bench/tessera_cluster.h"

#include <fmt/format.h>

#include "bench/tessera_driver.h"
#include "command/program.h"

namespace tessera::bench {
namespace {

rig::Arguments flags_for(const ClusterPlan& plan, uint64_t live_bytes) {
  const uint64_t ample_bytes = round_up((5 * live_bytes / 2 / plan.servers) + 1, kGiB);
  const uint64_t memory_bytes = plan.memory_bytes != 0 ? plan.memory_bytes : ample_bytes;
  rig::Arguments flags{"--servers", std::to_string(plan.servers),
                       "--code",    plan.code,
                       "--memory",  fmt::format("{}MiB", memory_bytes / kMiB)};
  flags.insert(flags.end(), plan.flags.begin(), plan.flags.end());
  return flags;
}

}  // namespace

TesseraCluster::TesseraCluster(const ClusterPlan& plan, uint64_t live_bytes)
    : Cluster(cli::sibling_program("tessera"), flags_for(plan, live_bytes)) {}

Connect TesseraCluster::driver() const { return tessera_driver(client_options()); }

Roles TesseraCluster::roles() const {
  Roles roles;
  for (const auto& file : std::filesystem::directory_iterator(dir() / "pids")) {
    const std::string node = file.path().stem();
    std::string role = "etcd";
    if (node.starts_with("memd")) role = "servers";
    if (node.starts_with("keeper")) role = "keepers";
    roles[role].push_back(pid(node));
  }
  return roles;
}

Json TesseraCluster::status_at_rest() const {
  // Longer than a chunk stays open and then waits to be folded, and than a report takes to be renewed.
  constexpr int kQuietSeconds = 6;
  Json last = status();
  for (int waited = 0, quiet = 0; waited < 120 && quiet < kQuietSeconds; ++waited) {
    sleep_for(kSecond);
    Json next = status();
    const auto unchanged = [&](const char* field) { return next.at(field) == last.at(field); };
    quiet =
        unchanged("used_bytes") && unchanged("folded_bytes") && unchanged("cleaned_bytes") ? quiet + 1 : 0;
    last = std::move(next);
  }
  return last;
}

}  // namespace tessera::bench
