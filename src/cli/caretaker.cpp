#include "cli/caretaker.h"

#include "admin/accept_loss.h"
#include "admin/cold_start.h"
#include "archive/scrub.h"
#include "backup/crew.h"
#include "backup/snapshot_source.h"
#include "cli/archive_notes.h"
#include "cli/restore_steps.h"
#include "cli/status_text.h"
#include "net/limits.h"
#include "net/stop_signals.h"

namespace tessera::cli {
namespace {

using archiver::Line;

constexpr uint64_t kScrubbedBytesPerMs = 200'000;
// A cluster that serves gives a line each second.
constexpr Duration kQuietForLong = 2s;
constexpr const char* kAcceptedByOthers = "another archiver or an operator has accepted the loss";

// False if the program is to stop.
bool rest(Duration time) {
  for (; time > 0s && !net::stop_requested(); time -= 50ms)
    std::this_thread::sleep_for(std::min<Duration>(time, 50ms));
  return !net::stop_requested();
}

// The loss that this archiver has accepted, until it is settled. It leaves an operator's losses alone.
class OwnLoss {
 public:
  OwnLoss(archiver::Disk& disk, uint64_t cluster_id)
      : disk_(disk), folder_(archiver::folder_of(cluster_id)), name_(folder_ + "/cold-start") {}

  bool is_open(const Spec& spec) const {
    Name noted{};
    return std::max(spec.losses_settled, spec.refill.loss) < spec.losses_accepted &&
           std::ranges::count(disk_.list(folder_), name_) != 0 &&
           disk_.read(name_, 0, mutable_bytes_of(noted)) && noted == name_of(spec);
  }
  void note(const Spec& spec) const {
    const Name name = name_of(spec);
    disk_.write(name_, 0, bytes_of(name));
    disk_.sync(name_);
  }

 private:
  // The note comes before the edit, which may fail and leave the number to an operator.
  using Name = std::array<uint64_t, 2>;
  static Name name_of(const Spec& spec) {
    return {spec.losses_accepted, static_cast<uint64_t>(spec.losses_lapse_at_ms)};
  }

  archiver::Disk& disk_;
  std::string folder_;
  std::string name_;
};

}  // namespace

Caretaker::Archivers::Archivers(const Archiving& archiving, const Secret& secret) {
  for (const std::string& address : archiving.archivers)
    named.push_back({address, &disks.emplace_back(address, secret)});
}

void Caretaker::start() {
  scrubber_ = std::jthread([this] { keep_scrubbing(); });
  if (settings_.config && settings_.cold_start) watcher_ = std::jthread([this] { keep_watch(); });
}

void Caretaker::describe(metrics::Page& page) const {
  page.gauge("tessera_archiver_damaged_files", "Files that the last scrub could not repair.",
             static_cast<double>(damaged_files_));
  page.counter("tessera_archiver_repaired_batches_total", "Batches and heads that it has repaired.",
               static_cast<double>(repaired_batches_));
  page.counter("tessera_archiver_cold_starts_total", "How often it has loaded the cluster.",
               static_cast<double>(cold_starts_));
}

// Every server may have been replaced since it started. A file that is being edited must stop nothing.
Config Caretaker::latest_config() const {
  std::string error;
  const std::optional<Config> config = load_config(settings_.config_file, error);
  return config && !config->etcd.empty() ? *config : settings_.config.value();
}

// ---- Scrubbing ----

void Caretaker::keep_scrubbing() {
  // By the first, the keepers have called.
  for (Duration pause = 1min; rest(std::min(pause, settings_.between_scrubs));) {
    try {
      scrub();
    } catch (const std::runtime_error& error) {
      settings_.log(std::string("a scrub has stopped: ") + error.what());
    }
    pause = damaged_files_ > 0 ? 10min : settings_.between_scrubs;
  }
}

void Caretaker::scrub() {
  const Config config = settings_.config ? latest_config() : Config();
  const Archivers others(settings_.config ? Admin(config).look().spec.archiving : Archiving(),
                         config.client.secret);
  uint64_t unpaid = 0;
  const auto pace = [&](uint64_t bytes) {
    unpaid += bytes;
    if (unpaid > kMiB) rest(std::exchange(unpaid, 0) / kScrubbedBytesPerMs * 1ms);
    backup::check_interruption();
  };
  uint64_t damaged = 0;
  for (const archiver::File& file : archiver_.files()) {
    auto [repaired, damage] = scrub_file(disk_, file, others.named, pace);
    repaired += !damage && archiver_.mend_head(file) ? 1 : 0;
    repaired_batches_ += repaired;
    if (repaired > 0) settings_.log(file.name + " was damaged, and has been repaired");
    if (!damage || std::ranges::count(archiver_.files(), file.name, &archiver::File::name) == 0) continue;
    settings_.log(*damage + "; a restore that needs it will take the other copy");
    archiver_.distrust(file);
    ++damaged;
  }
  damaged_files_ = damaged;
}

// ---- A cold start ----

void Caretaker::keep_watch() {
  std::optional<std::string> told;
  Duration quiet{};
  for (uint64_t lines = 0; rest(250ms);) {
    const uint64_t before = std::exchange(lines, archiver_.lines_drawn(cluster_id_));
    quiet = lines == before ? quiet + 250ms : 0ms;
    if (quiet < kQuietForLong) continue;
    quiet -= 750ms;
    std::optional<std::string> obstacle;
    try {
      Admin admin(latest_config());
      obstacle = start_cold(admin);
    } catch (const std::runtime_error& error) {
      obstacle = error.what();
    }
    if (obstacle && obstacle != told) settings_.log("it cannot load the cluster by itself: " + *obstacle);
    told = obstacle;
  }
}

// Every archiver must answer, so that all of them choose the same line, however often they start again. The
// one that gets to accept the loss loads the cluster.
std::optional<std::string> Caretaker::start_cold(Admin& admin) {
  const ClusterStatus status = admin.look();
  const uint64_t id = cluster_id_ = status.geometry.cluster_id;
  if (!has_lost_everything(status)) return std::nullopt;
  if (status.spec.archiving.archivers.empty()) {
    if (!read_line(disk_, id)) return std::nullopt;
    return "it has a copy, but etcd lists no archiver";
  }
  if (auto hope = find_hope(status)) return hope;
  const Archivers all(status.spec.archiving, admin.config().client.secret);
  std::vector<Line> lines;
  for (const archiver::NamedDisk& each : all.named) {
    try {
      lines.push_back(require_line(*each.disk, id));
    } catch (const archiver::Refusal& refusal) {
      return "archiver " + each.name + ": " + refusal.what();
    }
  }
  if (std::ranges::all_of(lines, [](const Line& line) { return line.shards.empty(); }))
    return "no archiver has a whole copy";

  const OwnLoss own(disk_, id);
  const Spec judged = admin.spec();
  // While a loss of its own is open, the archive stays as it was when it passed these checks.
  if (!own.is_open(judged)) {
    if (is_accepted(status, judged)) return kAcceptedByOthers;
    if (auto survivor = find_survivor(status, lines)) return survivor;
    if (!std::ranges::all_of(status.views, [&](const View& view) { return has_kept_up(view, lines); }))
      return "the archive had fallen behind";
  }
  uint64_t loss = judged.losses_accepted;
  if (std::ranges::any_of(status.shards, &ShardStatus::has_new_losses)) {
    settings_.log("every shard has lost its memory, and will be loaded from the archive");
    const Verdict verdict = admin.try_edit([&](Spec& spec) -> Failure {
      if (spec.losses_accepted != judged.losses_accepted && !own.is_open(spec)) return kAcceptedByOthers;
      loss = accept_listed_loss(status, {}, spec);
      own.note(spec);
      return {};
    });
    if (verdict.status != TESSERA_OK) return verdict.message;
  }
  load(admin, id, loss, all.named);
  return std::nullopt;
}

void Caretaker::load(Admin& admin, uint64_t cluster_id, uint64_t loss,
                     std::vector<archiver::NamedDisk> disks) {
  const unsigned threads = std::max(net::usable_cores() / 2, 1U);
  // It may be a spare, which the cluster has never listed.
  if (read_line(disk_, cluster_id) || has_drawn_lines(disk_, cluster_id))
    disks.insert(disks.begin(), {"this archiver", &disk_});
  const archiver::Wish wish{.dropped_at_ms = archiver_dropped_at(admin)};
  backup::SnapshotSource source(threads, [&](const archiver::ForEach& for_each) {
    return read_snapshot(disks, cluster_id, wish, for_each);
  });
  admin.until(
      [](const ClusterStatus& status) -> std::optional<std::string> {
        backup::check_interruption();
        const auto is_empty = [](const ShardStatus& shard) {
          return shard.awaits_restore && shard.serving && shard.loss_under_way == 0;
        };
        if (std::ranges::all_of(status.shards, is_empty)) return std::nullopt;
        return "the keepers are giving up what is lost";
      },
      {.limit = backup::kPatience});
  const OpenLoss open = await_open_loss(admin.config());
  const recovery::Situation situation = situation_of(open, &admin);
  if (open.number != loss || situation.stage != recovery::Stage::kAllLost)
    throw std::runtime_error("an operator has taken over");
  const recovery::Plan plan =
      plan_restore(situation,
                   {.archive = true,
                    .finish = settings_.no_backup,
                    .without_backup = settings_.no_backup,
                    .archive_is_own = true,
                    .others_are_absent = others_are_absent(admin.spec())},
                   {.archived = source.snapshot().whole_prefixes({situation.listed})});
  if (plan.verdict.status != TESSERA_OK) throw std::runtime_error(plan.verdict.message);
  backup::StepTaker taker(
      {.config = admin.config(),
       .threads = static_cast<unsigned>(std::min<uint64_t>(threads, 1 + (source.file_bytes() / (16 * kMiB)))),
       .archive = &source},
      open);
  taker.take(plan);
  const bool has_ended = plan.has(recovery::Step::Kind::kSettle);
  ++cold_starts_;
  settings_.log("loaded " + count_text(taker.tally().written, "key") + ", and the cluster serves again" +
                (has_ended ? "" : std::string(". ") + kOthersAwaitBackup));
}

}  // namespace tessera::cli
