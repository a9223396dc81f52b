#include "cli/admin.h"

#include <algorithm>
#include "admin/accept_loss.h"

#include "command/options.h"

namespace tessera::cli {
namespace {

void require_ok(const Verdict& verdict) {
  if (verdict.status != TESSERA_OK) fail(exit_code(verdict.status), verdict.message);
}

}  // namespace

ClusterStatus Admin::look() { return loop_.run(operator_.look()); }

std::optional<int64_t> Admin::cluster_ms() { return loop_.run(ask_the_time(loop_, config_.client)); }

std::optional<ControlStatus> Admin::control(const ClusterStatus& status) {
  if (config_.etcd.empty()) return std::nullopt;
  return loop_.run(inspect_control(coordinator_, status));
}

std::optional<std::vector<Coordinator::Entry>> Admin::live_keepers() {
  return loop_.run(coordinator_.list(kKeeperPrefix));
}

void Admin::await_stored_spec() {
  Spec spec;
  if (config_.etcd.empty()) return;
  const Verdict verdict = loop_.run(operator_.read(spec));
  // An etcd that is down or empty is no reason to refuse, but one that holds another cluster is.
  if (spec.serial != 0) require_ok(verdict);
}

ClusterStatus Admin::until(Pending pending, Patience patience) {
  ClusterStatus status = loop_.run(operator_.until(std::move(pending), std::move(patience)));
  require_ok(status.verdict);
  return status;
}

void Admin::run(const std::function<Task<Verdict>(Operator&)>& command) {
  require_ok(loop_.run(command(operator_)));
}

ClusterStatus Admin::status() {
  ClusterStatus status = look();
  require_ok(status.verdict);
  return status;
}

uint64_t Admin::measure(const std::vector<std::string>& addresses) {
  uint64_t region_bytes = 0;
  require_ok(loop_.run(measure_servers(loop_, addresses, config_.client.secret, region_bytes)));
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
  require_ok(loop_.run(operator_.read(spec)));
  return spec;
}

void Admin::create(const Spec& spec) {
  require(create_cluster(loop_, coordinator_, spec, config_.client.secret));
}

void Admin::edit(const SpecEdit& change) { require_ok(try_edit(change)); }

Verdict Admin::try_edit(const SpecEdit& change) { return loop_.run(operator_.edit(change)); }

std::string Admin::read_note(const std::string& key) {
  const auto entries = loop_.run(coordinator_.list(key));
  if (!entries) fail(kUnavailable, coordinator_.last_error());
  return value_of(*entries);
}

void Admin::edit_note(const std::string& key, const std::function<std::string(const std::string&)>& change) {
  for (std::string stored = read_note(key);;) {
    const std::string value = change(stored);
    if (value == stored || loop_.run(coordinator_.commit(key, value, stored))) return;
    const std::string tried = std::exchange(stored, read_note(key));
    if (stored == tried) fail(kUnavailable, "etcd did not store " + key + ". Run this again");
  }
}

void Admin::write_note(const std::string& key, const std::string& value) {
  edit_note(key, [&](const std::string& /*stored*/) { return value; });
}

void Admin::recover_etcd(Assurances assurances) {
  // An empty prefix does not say whose it is, and a recovery into the wrong one would depose the cluster's
  // real keepers. Those show up in the right one within seconds, even if it has just been emptied.
  const Time limit = loop_.now() + 8s;
  for (;; std::this_thread::sleep_for(200ms)) {
    const ClusterStatus now = status();
    const auto keepers = live_keepers();
    const auto has_keeper = [&](const ShardStatus& shard) { return now.is_attended(shard); };
    if (!keepers || !keepers->empty() || std::ranges::none_of(now.shards, has_keeper)) break;
    if (loop_.now() > limit) {
      fail(kBadInput,
           "the cluster's keepers use another etcd or etcd_prefix than this file; correct the file, or stop "
           "them first");
    }
  }
  require(recover_coordinator(loop_, coordinator_, config_.client, assurances));
}

size_t Admin::count_unproven_shards() {
  const auto views = loop_.run(coordinator_.list(kViewPrefix));
  return std::ranges::count_if(views.value_or(std::vector<Coordinator::Entry>()), [](const auto& entry) {
    return archive::decode<View>(entry.value).value_or(View{}).unproven;
  });
}

const ServerStatus& require_server(const ClusterStatus& status, const std::string& address) {
  const ServerStatus* server = status.find(address);
  if (server == nullptr)
    fail(kBadInput, address + " is not in the cluster; `tessera status` lists its servers");
  return *server;
}

}  // namespace tessera::cli
