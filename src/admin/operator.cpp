#include "admin/operator.h"

#include "admin/same_cluster.h"
#include "base/check.h"

namespace tessera {

Pending confirmed(Pending pending) {
  return [pending = std::move(pending),
          first = std::vector<ShardStatus>()](const ClusterStatus& status) mutable {
    std::optional<std::string> open = pending(status);
    if (open || first.empty()) first = open ? std::vector<ShardStatus>() : status.shards;
    const auto renewed = [](const ShardStatus& then, const ShardStatus& now) {
      return now.index_lost || now.log_lost || (now.can_lose < 0 && !now.serving) ||
             now.report.written_at_ms != then.report.written_at_ms;
    };
    if (!open && !std::ranges::equal(first, status.shards, renewed))
      open = "waiting for the keepers to report";
    return open;
  };
}

Task<Verdict> Operator::read(Spec& spec) {
  if (Verdict verdict = co_await read_spec(coordinator_, spec); verdict.status != TESSERA_OK)
    co_return verdict;
  if (spec.geometry.cluster_id != cluster_id_) {
    const Kinship kinship = co_await compare_with_servers(env_, settings_, spec);
    if (kinship != Kinship::kSameCluster) co_return Verdict{TESSERA_INVALID, describe(kinship)};
    cluster_id_ = spec.geometry.cluster_id;
  }
  serial_ = std::max(serial_, spec.serial);
  co_return Verdict{};
}

Task<Verdict> Operator::edit(SpecEdit change) {
  Spec spec;
  if (Verdict verdict = co_await read(spec); verdict.status != TESSERA_OK) co_return verdict;
  if (Verdict verdict = co_await refuse_an_old_etcd(env_, coordinator_, settings_, spec.geometry);
      verdict.status != TESSERA_OK)
    co_return verdict;
  uint64_t written = 0;
  const Verdict verdict = co_await edit_spec(env_, coordinator_, [&](Spec& edited) -> Failure {
    if (edited.geometry.cluster_id != cluster_id_) return describe(Kinship::kOtherCluster);
    written = edited.serial + 1;
    return change(edited);
  });
  if (verdict.status == TESSERA_OK) serial_ = written;
  co_return verdict;
}

Task<ClusterStatus> Operator::look() {
  ClusterStatus status = co_await inspect(env_, settings_);
  if (status.verdict.status == TESSERA_OK && cluster_id_ != 0 && status.geometry.cluster_id != cluster_id_)
    co_return ClusterStatus{.verdict = {TESSERA_INVALID, describe(Kinship::kOtherCluster)}};
  co_return status;
}

Task<ClusterStatus> Operator::until(Pending pending, Patience patience) {
  const Time began = env_.now();
  for (;;) {
    ClusterStatus status = co_await look();
    if (status.verdict.status == TESSERA_DENIED || status.verdict.status == TESSERA_INVALID) co_return status;
    std::optional<std::string> awaited = status.verdict.message;
    if (status.verdict.status == TESSERA_OK) {
      const bool behind = status.followed_serial < serial_ && !TESSERA_MUTANT(believe_earlier_spec);
      awaited = behind ? "the keepers have yet to take up the latest change" : pending(status);
    }
    if (!awaited) co_return status;
    if (patience.progress) patience.progress(status, *awaited);
    const Duration waited = env_.now() - began;
    if (patience.limit != 0s && waited >= patience.limit)
      co_return ClusterStatus{.verdict = {TESSERA_UNAVAILABLE, "stopped waiting: " + *awaited}};
    // Each look connects to every server, so a long wait looks less often.
    co_await sleep_for(env_, std::clamp<Duration>(waited / 20, 100ms, 1s));
  }
}

}  // namespace tessera
