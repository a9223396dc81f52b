// `tessera backup` and `tessera restore`.
#include <fmt/chrono.h>

#include <algorithm>
#include <thread>

#include "backup/continuous.h"
#include "backup/failure.h"
#include "backup/folder.h"
#include "backup/long_command.h"
#include "backup/restore.h"
#include "backup/save.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "command/duration.h"
#include "command/options.h"
#include "keeperd/commands.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;

// In a folder of backups, every restore leaves out the prefixes that this file lists.
constexpr const char* kErasedList = "erased.txt";

struct Flags {
  std::string path;
  unsigned threads = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 8U);
  bool overwrite = false;

  bool readable = false;
  bool continuous = false;
  std::string keep = "24h";
  // The alerts need it, so set it in production. It is off because its port asks for no login. See
  // journal/switches.md.
  std::string metrics;
  std::pair<uint32_t, uint32_t> part{1, 1};

  bool keep_existing = false;
  bool lost = false;
  bool check = false;
  bool list = false;
  std::string at;
  std::vector<std::string> keys;
  std::vector<std::string> prefixes;
  std::vector<std::string> erased_lists;
};

std::string speed(uint64_t bytes, Clock::time_point started) {
  const double megabytes = static_cast<double>(bytes) / 1e6;
  const double seconds = std::chrono::duration<double>(Clock::now() - started).count();
  return fmt::format("{:.1f} MB in {:.2f} s ({:.0f} MB/s)", megabytes, seconds, megabytes / seconds);
}

void warn_if_incomplete(const Point& point) {
  if (point.complete()) return;
  std::cerr << fmt::format("tessera: the backup lacks {} shards, and the latest values of {} more keys\n",
                           point.missing_shards, point.unreadable_keys);
}

void run_backup(const Flags& flags) {
  const ClientSettings settings = keeper::require_config().client;
  if (flags.continuous) {
    const int64_t keep_ms = cli::parse_duration(flags.keep).count();
    if (keep_ms < 1000) throw Failure(TESSERA_INVALID, "--keep takes a time of at least 1s");
    const auto [number, parts] = flags.part;
    if (number < 1 || number > parts)
      throw Failure(TESSERA_INVALID, "--part takes a number and a total, such as 2/3");
    return follow(settings, flags.path, {flags.threads, keep_ms, flags.metrics, {number - 1, parts}});
  }
  const Clock::time_point started = Clock::now();
  const Saved saved = save(settings, flags.path, {flags.threads, flags.overwrite, flags.readable});
  warn_if_incomplete(saved.point);
  (flags.path == "-" ? std::cerr : std::cout)
      << fmt::format("backed up {} keys to {}, as of {}: {}\n", saved.keys, flags.path,
                     time_text(saved.point.time_ms), speed(saved.bytes, started));
}

std::optional<int64_t> parse_time(const std::string& text) {
  if (text.empty()) return std::nullopt;
  std::tm fields{};
  const char* rest = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  const std::string_view tail = rest == nullptr ? "" : rest;
  const bool has_millis = tail.size() == 5 && tail[0] == '.' && tail.find_first_not_of("0123456789", 1) == 4;
  if (tail != "Z" && !(has_millis && tail[4] == 'Z'))
    throw Failure(TESSERA_INVALID, "--at takes a time in UTC, such as 2030-01-31T17:05:00Z");
  return (int64_t{::timegm(&fields)} * 1000) + (has_millis ? std::stoi(std::string(tail.substr(1, 3))) : 0);
}

Selection selection_of(const Flags& flags) {
  Selection selection{.keys = {flags.keys.begin(), flags.keys.end()}};
  for (const std::string& prefix : flags.prefixes) selection.prefixes.add(prefix);
  for (const std::string& list : flags.erased_lists) selection.erased.add_lines_of(list);
  if (const fs::path list = fs::path(flags.path) / kErasedList;
      fs::is_directory(flags.path) && fs::exists(list))
    selection.erased.add_lines_of(list);
  return selection;
}

void list_keys(Image& image, Selection selection) {
  selection.erased.add_members_from(image);
  for (Block block; std::cout && image.next(block); check_interruption()) {
    for (const Entry& entry : block.entries) {
      const Item& item = image.item_of(entry);
      if (item.state != State::kPresent || !selection.has(entry.key)) continue;
      std::cout << fmt::format("{}\t{}\t{}\n", printable(entry.key), item.value.size(),
                               item.expires_at_ms == 0 ? "never" : time_text(item.expires_at_ms));
    }
  }
}

void list_points(const Folder& folder) {
  const std::vector<int64_t> times = folder.point_times();
  for (size_t first = 0, last = 0; last < times.size(); first = ++last) {
    while (last + 1 < times.size() && times[last + 1] - times[last] <= kLongestGapMs) ++last;
    std::cout << fmt::format("{} restore points from {} to {}{}\n", last - first + 1, time_text(times[first]),
                             time_text(times[last]), last + 1 < times.size() ? ", and then a hole" : "");
  }
}

void print_losses(const LossReport& losses, const Point& point) {
  for (const std::string& key : losses.older_keys) std::cout << "older value: " << printable(key) << '\n';
  for (const auto& [shard, slot] : losses.unmatched_slots)
    std::cout << fmt::format("not in the backup: the key in slot {} of shard {}\n", slot, shard);
  for (const ShardId shard : losses.blind_shards)
    std::cout << fmt::format("not in the backup: writes to shard {} after {}\n", shard,
                             time_text(point.time_ms));
}

// From here on, a key that was lost and is not in the backup is absent.
void settle(uint64_t loss) {
  cli::Admin admin(keeper::require_config_with_etcd());
  admin.edit([&](Spec& spec) {
    spec.losses_settled = std::max(spec.losses_settled, loss);
    return tessera::Failure();
  });
  cli::Waiting().until(admin, [&](const ClusterStatus& status) -> std::optional<std::string> {
    check_interruption();
    if (std::ranges::min(status.shards, {}, &ShardStatus::losses_settled).losses_settled >= loss) return {};
    return "the keepers are clearing what is still lost";
  });
}

void run_restore(const Flags& flags) {
  const Clock::time_point started = Clock::now();
  RestoreOptions options{.threads = flags.threads, .selection = selection_of(flags)};
  const std::unique_ptr<Image> image = open_image(flags.path, parse_time(flags.at));
  const Point& point = image->point();
  warn_if_incomplete(point);
  if (flags.check || flags.list) image->verify(flags.threads);
  if (flags.list) return list_keys(*image, options.selection);
  if (flags.check) {
    if (fs::is_directory(flags.path)) list_points(Folder(flags.path));
    std::cout << fmt::format("{} is sound: {} keys, as of {}\n", flags.path, image->keys(),
                             time_text(point.time_ms));
    return;
  }

  if (flags.overwrite) options.mode = Mode::kOverwrite;
  if (flags.keep_existing) options.mode = Mode::kKeepExisting;
  if (flags.lost) options.mode = Mode::kOnlyLost;
  Tally tally;
  const LossReport losses = restore(keeper::require_config().client, *image, options, tally);
  const bool settles = losses.number != 0 && !options.selection.is_partial();
  if (settles) print_losses(losses, point);
  std::cout << fmt::format("restored {} keys as of {}, and skipped {} expired and {} existing: {}\n",
                           tally.written.load(), time_text(point.time_ms), tally.expired.load(),
                           tally.kept.load(), speed(image->bytes(), started));
  if (options.selection.is_partial() && tally.written + tally.kept == 0)
    throw Failure(TESSERA_ABSENT, "the backup has no such key");
  // Another backup may have what this one lacks.
  if (settles && !point.complete()) {
    throw Failure(TESSERA_CONFLICT,
                  "keys that this backup lacks still answer \"lost\". Restore another with --lost, or run "
                  "`tessera accept-loss --yes --no-backup`");
  }
  if (settles) settle(losses.number);
}

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& help,
                      const std::shared_ptr<Flags>& flags, void (*run)(const Flags&)) {
  CLI::App& command = *app.add_subcommand(name, help);
  cli::add_config_option(command);
  command.add_option("PATH", flags->path, "A file, the folder of a continuous backup, or - for a pipe")
      ->required();
  command.add_option("--threads", flags->threads, "Each has its own connections")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command.callback([flags, run] { run_command([&] { run(*flags); }); });
  return command;
}

void add_backup_command(CLI::App& app, const std::shared_ptr<Flags>& flags) {
  CLI::App& command = add_command(app, "backup", "Copy one instant of the cluster to a file, while it serves",
                                  flags, run_backup);
  CLI::Option* continuous = command.add_flag(
      "--continuous", flags->continuous, "Keep running, and add a restore point to a folder every second");
  command.add_flag("--overwrite", flags->overwrite, "Replace the file if it is an earlier backup")
      ->excludes(continuous);
  command.add_flag("--readable", flags->readable, "Leave out the keys that are lost, and do not fail")
      ->excludes(continuous);
  command.add_option("--keep", flags->keep, "How long to keep restore points, such as 30m or 7d")
      ->capture_default_str()
      ->needs(continuous);
  command.add_option("--part", flags->part, "Follow only this share of the shards, beside other processes")
      ->delimiter('/')
      ->type_name("N/TOTAL")
      ->needs(continuous);
  command.add_option("--metrics", flags->metrics, "Serve /metrics and /health here")
      ->type_name("HOST:PORT")
      ->needs(continuous);
}

void add_restore_command(CLI::App& app, const std::shared_ptr<Flags>& flags) {
  CLI::App& command =
      add_command(app, "restore", "Check a backup, then write its keys to the cluster", flags, run_restore);
  CLI::Option* overwrite =
      command.add_flag("--overwrite", flags->overwrite, "Replace keys that the cluster has");
  CLI::Option* keep =
      command.add_flag("--keep-existing", flags->keep_existing, "Leave keys that the cluster has")
          ->excludes(overwrite);
  command.add_flag("--lost", flags->lost, "Write only the keys that `accept-loss` gave up")
      ->excludes(overwrite, keep);
  command
      .add_option("--at", flags->at,
                  "Take the last restore point up to this time, such as 2030-01-31T17:05:00Z")
      ->type_name("TIME");
  const auto add_repeatable = [&](const char* name, std::vector<std::string>& values, const char* help) {
    return command.add_option(name, values, help)->allow_extra_args(false);
  };
  add_repeatable("--key", flags->keys, "Only this key. It may be repeated");
  add_repeatable("--prefix", flags->prefixes, "Only keys that start so. It may be repeated");
  add_repeatable("--erased", flags->erased_lists, "Leave out the prefixes and groups that this file lists")
      ->type_name("FILE");
  CLI::Option* check =
      command.add_flag("--check", flags->check, "Only check the backup. It needs no cluster");
  command
      .add_flag("--list", flags->list, "Only print each key, its size and its expiry. It needs no cluster")
      ->excludes(check);
}

}  // namespace
}  // namespace tessera::backup

void tessera::cli::add_backup_commands(CLI::App& app) {
  const auto flags = std::make_shared<backup::Flags>();
  backup::add_backup_command(app, flags);
  backup::add_restore_command(app, flags);
}
