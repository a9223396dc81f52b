#include "cli/open_loss.h"

#include "admin/accept_loss.h"
#include "admin/cold_start.h"
#include "backup/crew.h"
#include "backup/failure.h"
#include "cli/archive_notes.h"
#include "cli/progress.h"
#include "format/open_load.h"

namespace tessera::cli {
namespace {

constexpr const char* kOvertaken = "a restore of other files has begun since this one";

bool is_overtaken(const Spec& spec, uint64_t load) {
  return !is_load_of_serving_keys(load) && spec.load != 0 && spec.load != load;
}

bool is_being_given_up(const ClusterStatus& status) {
  const Spec& spec = status.spec;
  const bool is_new = spec.starts_lost != 0 && spec.losses_accepted == 1 && spec.losses_settled == 0;
  // Its keeper is about to say whether the stream is a witness.
  const auto has_to_end_a_stream = [](const View& view) {
    return view.has_an_open_loss() && !view.is_refilled() &&
           std::ranges::any_of(view.streams, &ListedStream::is_promise);
  };
  if (std::ranges::any_of(status.views, has_to_end_a_stream)) return true;
  const bool has_begun = std::ranges::any_of(status.shards, &ShardStatus::awaits_restore);
  return std::ranges::any_of(status.shards, [&](const ShardStatus& shard) {
    return shard.loss_under_way != 0 || (has_begun && shard.index_lost) ||
           (is_new && shard.losses_accepted == 0);
  });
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

// One shard is enough to show later that etcd has gone back.
void announce(const Config& config, bool to_every_shard, const std::function<void(Spec&)>& change) {
  uint64_t serial = 0;
  Admin(config).edit([&](Spec& spec) {
    serial = spec.serial + 1;
    change(spec);
    return Failure();
  });
  const auto heard = [&](const ClusterStatus& status) -> std::optional<std::string> {
    backup::check_interruption();
    if ((to_every_shard ? status.followed_serial : status.spec.serial) >= serial) return std::nullopt;
    return "the keepers have yet to hear of this restore";
  };
  Admin(config).until(heard, Waiting().patience(backup::kPatience));
}

}  // namespace

OpenLoss await_open_loss(const Config& config) {
  Admin admin(config);
  const auto given_up = [](const ClusterStatus& status) -> std::optional<std::string> {
    backup::check_interruption();
    if (auto blank = find_blank_view(status)) return blank;
    if (is_being_given_up(status)) return "the keepers are still giving up what is lost";
    if (const std::optional<ShardId> shard = find_undecided_shard(status))
      return "shard " + std::to_string(*shard) +
             " has yet to end the transactions that were open at the loss";
    return {};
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

recovery::Situation situation_of(const OpenLoss& loss, Admin* admin) {
  using recovery::Stage;
  const Spec spec = admin != nullptr ? admin->spec() : loss.spec;
  const auto stage = [&] {
    if (loss.number == 0) return Stage::kNoLoss;
    if (loss.number <= spec.losses_settled) return Stage::kEnding;
    if (loss.number <= spec.refill.loss) return Stage::kRefilled;
    return loss.took_all ? Stage::kAllLost : Stage::kSomeLost;
  };
  return {.stage = stage(),
          .loss = loss.number,
          .loads = admin != nullptr ? read_loads(*admin) : recovery::Loads(),
          .listed = spec.archiving.prefixes,
          .refill = spec.refill.loss != 0 ? std::optional(spec.refill.prefixes) : std::nullopt,
          .has_had_a_loss = loss.last_number != 0,
          .is_made_for_restore = spec.starts_lost != 0,
          .can_open_a_load = admin != nullptr && spec.level >= kCollectionsLevel,
          .has_an_open_load = open_load_of(spec) != 0};
}

// With no archiver listed, the cluster may be new, or etcd older than the archive.
bool others_are_absent(const Spec& spec) {
  return spec.other_keys == OtherKeys::kAbsent && !spec.archiving.archivers.empty();
}

void announce_load(const Config& config, uint64_t load) {
  announce(config, load != 0, [&](Spec& spec) { spec.load = load != 0 ? load : spec.load; });
}

uint64_t open_load(const Config& config, uint64_t source, bool resumes) {
  const std::optional<int64_t> now_ms = Admin(config).cluster_ms();
  if (!now_ms) throw backup::Failure(TESSERA_UNAVAILABLE, "no server tells the time");
  const uint64_t name = mix(source) >> kLoadTimeBits;
  uint64_t load = 0;
  announce(config, true, [&](Spec& spec) {
    load = open_load_of(spec);
    if (!resumes || load == 0 || load >> kLoadTimeBits != name)
      load = name << kLoadTimeBits | low_bits(2 * static_cast<uint64_t>(*now_ms), kLoadTimeBits);
    spec.load = load;
  });
  return load;
}

void close_load(Admin& admin) {
  // The next load of that backup must count its parts anew.
  edit_loads(admin, [](recovery::Loads& loads) { loads = {}; });
  admin.edit([](Spec& spec) {
    if (open_load_of(spec) != 0) spec.load = 0;
    return Failure();
  });
}

void require_load(const Spec& spec, uint64_t load) {
  if (is_overtaken(spec, load)) throw backup::Failure(TESSERA_CONFLICT, kOvertaken);
}

void open_refilled(Admin& admin, const Refill& done, uint64_t load) {
  admin.edit([&](Spec& spec) {
    if (is_overtaken(spec, load)) return Failure(kOvertaken);
    if (done.loss > std::max(spec.losses_settled, spec.refill.loss)) spec.refill = done;
    return Failure();
  });
  const auto is_shut = [&](const ShardStatus& shard) {
    return shard.awaits_restore && shard.losses_accepted <= done.loss;
  };
  await_keepers(admin, is_shut, "the keepers are opening the shards");
}

void settle_loss(Admin& admin, uint64_t loss, bool waits, uint64_t load) {
  admin.edit([&](Spec& spec) {
    if (is_overtaken(spec, load)) return Failure(kOvertaken);
    settle_losses(loss, spec);
    return Failure();
  });
  const auto clears = [&](const ShardStatus& shard) {
    return shard.losses_settled < shard.losses_accepted && shard.losses_accepted <= loss;
  };
  if (waits) await_keepers(admin, clears, "the keepers are clearing what is still lost");
}

bool awaits_archive(const ClusterStatus& status, const Spec& spec) {
  return std::ranges::any_of(status.shards, [&](const ShardStatus& shard) {
    return std::max(shard.losses_accepted, shard.loss_under_way) >
           std::max(shard.losses_settled, spec.refill.loss);
  });
}

}  // namespace tessera::cli
