#include "cli/open_loss.h"

#include "admin/accept_loss.h"
#include "backup/crew.h"
#include "backup/failure.h"
#include "cli/progress.h"
#include "command/options.h"

namespace tessera::cli {
namespace {

bool is_being_given_up(const ClusterStatus& status) {
  const Spec& spec = status.spec;
  const bool is_new = spec.starts_lost != 0 && spec.losses_accepted == 1 && spec.losses_settled == 0;
  const bool has_begun = std::ranges::any_of(status.shards, &ShardStatus::awaits_restore);
  return std::ranges::any_of(status.shards, [&](const ShardStatus& shard) {
    return shard.loss_under_way != 0 || (has_begun && shard.index_lost) ||
           (is_new && shard.losses_accepted == 0);
  });
}

// The keepers go on with their streams until they have heard of a change.
constexpr uint64_t kUntilHeardMs = 5000;

// The names of notes in etcd. None may be the start of another.
constexpr const char* kDropped = "archiver-dropped";
constexpr const char* kUnlisted = "unlisted-archive";
constexpr const char* kPrefixDropped = "prefix-dropped";
constexpr const char* kLastStep = "last-step";
constexpr const char* kHeard = "change-heard";
constexpr const char* kParts = "parts";
std::string part_name(uint32_t index) { return "part/" + std::to_string(index) + "/"; }
std::string done_name(uint32_t index) { return "done/" + std::to_string(index) + "/"; }

std::string key_of(Admin& admin, const std::string& name) {
  return "backup/" + std::to_string(admin.spec().geometry.cluster_id) + "/" + name;
}

uint64_t read_number(Admin& admin, const std::string& name) {
  return std::stoull("0" + admin.read_note(key_of(admin, name)));
}

void write_number(Admin& admin, const std::string& name, uint64_t number) {
  admin.write_notes({{key_of(admin, name), std::to_string(number)}});
}

// After a power cut the servers hold no cluster, and status has no time.
int64_t require_time(Admin& admin) {
  if (const ClusterStatus status = admin.look(); !status.shards.empty()) return status.now_ms;
  if (const std::optional<int64_t> now_ms = admin.cluster_ms()) return *now_ms;
  fail(kNotApplied, "nothing was changed, because no server tells the time. Start the servers first");
}

std::optional<BackupsPart> read_part(Admin& admin, const std::string& key, uint64_t loss) {
  const auto part = archive::decode<BackupsPart>(admin.read_note(key));
  return part && part->loss == loss ? part : std::nullopt;
}

// The keepers may have much to do, so it gives up only once they have long been unable to do it.
void await_keepers(Admin& admin, const std::function<bool(const ShardStatus&)>& is_pending,
                   const char* work) {
  Patience patience = Waiting().patience();
  patience.progress = [work, show = patience.progress, heard_at = backup::Clock::now()](
                          const ClusterStatus& status, const std::string& awaited) mutable {
    backup::check_interruption();
    if (awaited == work && status.unattended_shards() == 0 &&
        std::ranges::none_of(status.shards, &ShardStatus::has_new_losses))
      heard_at = backup::Clock::now();
    if (backup::Clock::now() - heard_at > backup::kPatience)
      throw backup::Failure(TESSERA_UNAVAILABLE,
                            "stopped waiting for the keepers, which will end the restore when they can. "
                            "`tessera status` says more");
    show(status, awaited);
  };
  const auto pending = [&](const ClusterStatus& status) {
    return std::ranges::any_of(status.shards, is_pending) ? std::optional<std::string>(work) : std::nullopt;
  };
  admin.until(pending, patience);
}

void record_refill(Admin& admin, const Refill& done) {
  admin.edit([&](Spec& spec) {
    if (done.loss > std::max(spec.losses_settled, spec.refill.loss)) spec.refill = done;
    return Failure();
  });
  const auto is_shut = [&](const ShardStatus& shard) {
    return shard.awaits_restore && shard.losses_accepted <= done.loss;
  };
  await_keepers(admin, is_shut, "the keepers are opening the shards");
}

}  // namespace

OpenLoss await_open_loss(const Config& config) {
  Admin admin(config);
  const auto given_up = [](const ClusterStatus& status) -> std::optional<std::string> {
    backup::check_interruption();
    if (!is_being_given_up(status)) return {};
    return "the keepers are still giving up what is lost";
  };
  uint64_t loss = 0;
  const ClusterStatus status = admin.until(given_up, Waiting().patience(backup::kPatience));
  std::map<ShardId, PassWords> passes;
  for (const ShardStatus& shard : status.shards) {
    if (shard.passes) passes[shard.shard] = *shard.passes;
    if (shard.losses_settled < shard.losses_accepted) loss = std::max(loss, shard.losses_accepted);
  }
  const Spec& spec = status.spec;
  const bool took_all = std::ranges::all_of(status.shards, &ShardStatus::awaits_restore);
  const bool has_never_opened = loss == 1 || (took_all && spec.losses_settled == 0 && spec.refill.loss == 0);
  return {loss,
          took_all,
          spec,
          has_never_opened && spec.starts_lost != 0,
          status.views,
          std::ranges::max(status.shards, {}, &ShardStatus::losses_accepted).losses_accepted,
          std::move(passes)};
}

void settle_loss(Admin& admin, uint64_t loss, bool waits) {
  admin.edit([&](Spec& spec) {
    settle_losses(loss, spec);
    return Failure();
  });
  const auto clears = [&](const ShardStatus& shard) {
    return shard.losses_settled < shard.losses_accepted && shard.losses_accepted <= loss;
  };
  if (waits) await_keepers(admin, clears, "the keepers are clearing what is still lost");
}

void note_change(Admin& admin, const Archiving& before, const Archiving& after) {
  const auto note = [&](const char* name) { write_number(admin, name, require_time(admin)); };
  const auto stays = [&](const std::string& address) {
    return std::ranges::count(after.archivers, address) != 0;
  };
  if (!std::ranges::all_of(before.archivers, stays)) {
    note(kDropped);
  } else if (const uint64_t dropped_ms = read_number(admin, kDropped);
             dropped_ms != 0 && after.archivers.size() > before.archivers.size()) {
    // One that returns has got batches until the keepers heard that it was dropped, and none since.
    const uint64_t heard_ms = read_number(admin, kHeard);
    heard_ms >= dropped_ms ? write_number(admin, kDropped, heard_ms) : note(kDropped);
  }
  if (!covers(after.prefixes, before.prefixes)) note(kPrefixDropped);
}

void note_change_heard(Admin& admin, uint64_t time_ms) { write_number(admin, kHeard, time_ms); }

bool may_have_dropped_prefixes(Admin& admin, uint64_t time_ms) {
  return time_ms < read_number(admin, kPrefixDropped) + kUntilHeardMs;
}

uint64_t archiver_dropped_at(Admin& admin) {
  const uint64_t time_ms = read_number(admin, kDropped);
  return time_ms == 0 || may_have_an_archive(admin, false) ? time_ms : UINT64_MAX;
}

void note_unlisted_archive(Admin& admin, uint64_t time_ms) {
  if (time_ms > std::max(read_number(admin, kDropped) + kUntilHeardMs, read_number(admin, kUnlisted)))
    write_number(admin, kUnlisted, time_ms);
}

bool may_have_an_archive(Admin& admin, bool is_new) {
  return is_new || !admin.spec().archiving.archivers.empty() ||
         read_number(admin, kUnlisted) > read_number(admin, kDropped);
}

bool awaits_archive(const ClusterStatus& status, const Spec& spec) {
  return std::ranges::any_of(status.shards, [&](const ShardStatus& shard) {
    return std::max(shard.losses_accepted, shard.loss_under_way) >
           std::max(shard.losses_settled, spec.refill.loss);
  });
}

void note_backup(Admin& admin) {
  admin.write_notes({{backed_up_key(admin.spec().geometry.cluster_id), "yes"}});
}

std::optional<BackupsPart> backups_part(Admin& admin, uint64_t loss) {
  return read_part(admin, left_out_key(admin.spec().geometry.cluster_id), loss);
}

void note_part(Admin& admin, archiver::Part which, const BackupsPart& part) {
  admin.write_notes({{key_of(admin, kParts), std::to_string(which.count)},
                     {key_of(admin, part_name(which.index)), archive::encode(part)},
                     {key_of(admin, done_name(which.index)), "0"}});
}

void note_part_done(Admin& admin, archiver::Part which, uint64_t loss) {
  write_number(admin, done_name(which.index), loss);
}

bool are_all_parts_done(Admin& admin, uint64_t loss) {
  const uint32_t count = read_number(admin, kParts);
  for (uint32_t index = 0; index < count; ++index) {
    if (read_number(admin, done_name(index)) != loss) return false;
  }
  return count != 0;
}

std::optional<BackupsPart> parts_so_far(Admin& admin, uint64_t loss) {
  std::optional<BackupsPart> all;
  for (uint32_t index = read_number(admin, kParts); index-- > 0;) {
    std::optional<BackupsPart> part = read_part(admin, key_of(admin, part_name(index)), loss);
    if (!part) continue;
    if (all) std::ranges::copy(all->left_out, std::back_inserter(part->left_out));
    all = std::move(part);
  }
  return all;
}

bool is_backed_up(Admin& admin) {
  return !admin.read_note(backed_up_key(admin.spec().geometry.cluster_id)).empty();
}

void note_last_step(Admin& admin, const BackupsPart& part) {
  admin.write_notes({{key_of(admin, kLastStep), archive::encode(part)}});
}

std::optional<BackupsPart> last_step(Admin& admin, uint64_t loss) {
  return read_part(admin, key_of(admin, kLastStep), loss);
}

Prefixes owed_prefixes(Admin& admin, uint64_t loss) {
  const Spec spec = admin.spec();
  // If the archive lacks one of these, etcd may be too old to know of the backups.
  if (!is_backed_up(admin)) return spec.archiving.prefixes;
  return backups_part(admin, loss).value_or(BackupsPart{.left_out = {""}}).left_out;
}

// Each of the two records its part before it looks for the other's, since they may run side by side.
bool finish_refill(Admin& admin, Refill done) {
  // The archive cannot have got keys that have been lost all along.
  if (const Refill earlier = admin.spec().refill; earlier.loss != 0)
    done.prefixes = common_prefixes(done.prefixes, earlier.prefixes);
  const auto is_all = [&] { return covers(done.prefixes, owed_prefixes(admin, done.loss)); };
  if (!is_all()) {
    record_refill(admin, done);
    if (!is_all()) return false;
  }
  settle_loss(admin, done.loss);
  return true;
}

bool finish_backups_restore(Admin& admin, const BackupsPart& part, bool needs_archive,
                            bool repeat_may_overwrite) {
  const uint64_t id = admin.spec().geometry.cluster_id;
  admin.write_notes({{backed_up_key(id), "yes"}, {left_out_key(id), archive::encode(part)}});
  const Refill done = admin.spec().refill;
  if (needs_archive && done.loss != part.loss) return false;
  if (!covers(done.loss == part.loss ? done.prefixes : Prefixes(), part.left_out)) return false;
  if (repeat_may_overwrite) note_last_step(admin, part);
  settle_loss(admin, part.loss);
  note_last_step(admin, {});
  return true;
}

}  // namespace tessera::cli
