#include "cli/admin.h"

#include <algorithm>

#include "command/options.h"

namespace tessera::cli {

ClusterStatus Admin::look() { return loop_.run(inspect(loop_, config_.client)); }

bool Admin::etcd_is_doubted() {
  const auto entries = loop_.run(coordinator_.list(kDoubtKey));
  return entries && value_of(*entries) == kDoubted;
}

std::optional<std::vector<Coordinator::Entry>> Admin::live_keepers() {
  return loop_.run(coordinator_.list(kKeeperPrefix));
}

std::optional<uint64_t> Admin::spec_serial() {
  Spec spec;
  return loop_.run(read_spec(coordinator_, spec)) ? std::nullopt : std::optional(spec.serial);
}

ClusterStatus Admin::status() {
  ClusterStatus status = look();
  if (status.verdict.status != TESSERA_OK) fail(exit_code(status.verdict.status), status.verdict.message);
  return status;
}

uint64_t Admin::measure(const std::vector<std::string>& addresses) {
  uint64_t region_bytes = 0;
  const Failure failure = loop_.run(measure_servers(loop_, addresses, config_.client.secret, region_bytes));
  if (failure) fail(kUnavailable, *failure);
  return region_bytes;
}

void Admin::require(Task<Failure> task) {
  const uint64_t outages_before = coordinator_.unanswered();
  const Failure failure = loop_.run(std::move(task));
  // If etcd answered throughout, it was the request that was refused.
  if (failure) fail(coordinator_.unanswered() == outages_before ? kBadInput : kUnavailable, *failure);
}

Spec Admin::spec() {
  Spec spec;
  require(read_spec(coordinator_, spec));
  return spec;
}

void Admin::create(const Spec& spec) {
  require(create_cluster(loop_, coordinator_, spec, config_.client.secret));
}

void Admin::vet(const std::vector<std::string>& newcomers) {
  measure(newcomers);  // Which tells one that is out of reach from one that is unfit.
  require(vet_newcomers(loop_, spec(), newcomers, config_.client.secret));
}

void Admin::edit(const std::function<Failure(Spec&)>& change) { require(edit_spec(coordinator_, change)); }

void Admin::recover_etcd(bool force) {
  status();
  require(recover_coordinator(loop_, coordinator_, config_.client, force));
}

const ServerStatus* find_server(const ClusterStatus& status, const std::string& address) {
  const auto found = std::ranges::find(status.servers, address, &ServerStatus::address);
  return found == status.servers.end() ? nullptr : &*found;
}

const ServerStatus& require_server(const ClusterStatus& status, const std::string& address) {
  const ServerStatus* server = find_server(status, address);
  if (server == nullptr)
    fail(kBadInput, address + " is not in the cluster; `tessera status` lists its servers");
  return *server;
}

}  // namespace tessera::cli
