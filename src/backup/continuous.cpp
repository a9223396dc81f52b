#include "backup/continuous.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <future>
#include <iostream>

#include "backup/crew.h"
#include "backup/folder.h"
#include "backup/recorder.h"
#include "backup/writer.h"
#include "metrics/endpoint.h"
#include "net/stop_signals.h"

namespace tessera::backup {
namespace {

constexpr Duration kBetweenPoints = 1s;
constexpr uint64_t kFileBytes = 256 * kMiB;
constexpr Duration kLongestFile = 10min;
// Records that are unreadable for longer than this stop no restore points. Those say what they lack.
constexpr Duration kPatienceWithLoss = 5s;

void log(const std::string& line) { std::cerr << "tessera backup: " + line + "\n"; }

// What the metrics endpoint reads, on its own threads.
struct Gauges {
  // When the last point that is on disk was taken, on this machine's steady clock. A stalled loop still ages.
  std::atomic<Clock::time_point> point_at = Clock::now();
  std::atomic<bool> has_point = false;
  std::atomic<uint64_t> points = 0;
  std::atomic<uint64_t> holes = 0;
  std::atomic<uint64_t> scans = 0;
  std::atomic<uint64_t> bytes = 0;
  std::atomic<uint64_t> unreadable_keys = 0;
  std::atomic<uint64_t> failed_merges = 0;

  double age_s() const { return std::chrono::duration<double>(Clock::now() - point_at.load()).count(); }
  bool behind() const { return age_s() * 1000 > kLongestGapMs; }

  void collect(metrics::Page& page) const {
    const auto count = [&](const char* name, const char* help, uint64_t value) {
      page.counter(std::string("tessera_backup_") + name + "_total", help, static_cast<double>(value));
    };
    page.gauge("tessera_backup_age_seconds",
               "Since the last restore point that is on disk, or since the start if there is none.", age_s());
    page.gauge("tessera_backup_unreadable_keys", "Keys whose latest values the backup could not read.",
               static_cast<double>(unreadable_keys));
    count("points", "Restore points made.", points);
    count("holes", "Times that the last restore point became more than 5 s old.", holes);
    count("scans", "Scans of a shard's index, after a start, a failover or falling behind.", scans);
    count("bytes", "Bytes of changes written.", bytes);
    count("failed_merges", "Times that old files could not be merged or removed.", failed_merges);
  }
};

class ContinuousBackup {
 public:
  ContinuousBackup(const ClientSettings& settings, const std::filesystem::path& path,
                   const FollowOptions& options)
      : options_(options), folder_(path), lock_(folder_.lock()), connection_(settings) {
    if (options.metrics_address.empty()) return;
    endpoint_.emplace(
        options.metrics_address, [this](metrics::Page& page) { gauges_.collect(page); },
        [this]() -> std::optional<std::string> {
          if (gauges_.has_point && !gauges_.behind()) return std::nullopt;
          return "there is no restore point from the last 5 s";
        });
    log("serving metrics on " + endpoint_->address());
  }

  void run() {
    std::vector<Holdings> saved = resume();
    begin_file();
    Recorder recorder(
        connection_, options_.threads, std::move(saved),
        [this](BlockBuilder& block) { file_->append(block); }, options_.part);
    for (bool last = false; !last;) {
      last = net::stop_requested();
      recorder.advance();
      file_->check();
      const Time now = connection_.loop.now();
      const std::optional<std::string> obstacle = find_obstacle(recorder);
      const bool leads = options_.part.index == 0;
      if (!obstacle && (last || now >= next_point_at_ || !leads)) {
        if (const std::optional<Point> point = leads ? recorder.cut() : recorder.join_cut())
          add_point(*point, now);
      }
      observe(recorder, obstacle);
    }
    file_->finish();
  }

 private:
  // Returns what the folder holds at its last point.
  std::vector<Holdings> resume() {
    folder_.remove_partial_files();
    number_ = folder_.last_number();
    if (number_ == 0) return {};
    try {
      const std::unique_ptr<Image> image = std::make_unique<Image>(folder_.chain(INT64_MAX, number_));
      // Its backups may be the only copy of that cluster's data, and would be removed as they aged.
      if (image->cluster_id() != connection_.cluster.geometry().cluster_id)
        throw Failure(TESSERA_CONFLICT, "the folder holds backups of another cluster. Choose a new one");
      note_durable(image->point());
      image->verify(options_.threads, true, connection_.cluster.geometry().hash_seed);
      last_point_ = image->point();
      log("continuing from the restore point of " + time_text(last_point_.time_ms));
      return std::move(*image).take_holdings();
    } catch (const Failure& failure) {
      if (failure.status() != TESSERA_INVALID) throw;
      log(std::string(failure.what()) + ", so the whole cluster is copied again");
      return {};
    }
  }

  void begin_file() {
    const FileHeader header{.kind = FileKind::kChanges,
                            .started_at_ms = connection_.time_ms(),
                            .cluster_id = connection_.cluster.geometry().cluster_id,
                            .follows = last_point_.id};
    file_ = std::make_unique<Writer>(folder_.path_of(++number_, FileKind::kChanges), header);
    file_ends_at_ = connection_.loop.now() + std::min<Duration>(kLongestFile, options_.keep_ms * 1ms / 4);
  }

  std::optional<std::string> find_obstacle(const Recorder& recorder) {
    if (std::optional<std::string> laggard = recorder.find_laggard()) return laggard;
    if (std::ranges::any_of(recorder.standings(), &Follower::Standing::losses_open))
      return "a loss was accepted, and awaits a restore";
    if (recorder.unreadable_keys() == 0) readable_at_ = connection_.loop.now();
    if (recorder.unreadable_keys() > 0 && connection_.loop.now() - readable_at_ < kPatienceWithLoss)
      return "some records are unreadable";
    return std::nullopt;
  }

  void add_point(const Point& point, Time begun) {
    file_->mark(point);
    last_point_ = point;
    next_point_at_ = begun + kBetweenPoints;
    ++gauges_.points;
    if (file_->bytes() < kFileBytes && begun < file_ends_at_) return;

    // The next file must not get its name before this point is on disk.
    file_->finish();
    note_durable(point);
    earlier_bytes_ += file_->bytes();
    if (!tidying_.valid() || tidying_.wait_for(0s) == std::future_status::ready)
      tidying_ = std::async(std::launch::async, &ContinuousBackup::tidy, this, number_, point.time_ms);
    begin_file();
  }

  // Runs on a thread of its own, and touches only files that are complete.
  void tidy(uint64_t number, int64_t now_ms) try {
    if (folder_.wants_merge(number, options_.keep_ms)) folder_.merge(number, 1);
    folder_.remove_files_before(now_ms - options_.keep_ms);
  } catch (const std::exception& problem) {
    if (net::stop_requested()) return;
    ++gauges_.failed_merges;
    log(std::string("cannot merge or remove old files: ") + problem.what());
  }

  void note_durable(const Point& point) {
    if (point.id == durable_point_.id) return;
    if (std::exchange(in_hole_, false) || durable_point_.id == 0) {
      log(durable_point_.id == 0 ? "has a restore point at " + time_text(point.time_ms)
                                 : fmt::format("caught up. There is no restore point between {} and {}",
                                               time_text(durable_point_.time_ms), time_text(point.time_ms)));
    }
    durable_point_ = point;
    gauges_.point_at = Clock::now() - ((connection_.time_ms() - point.time_ms) * 1ms);
    gauges_.has_point = true;
  }

  void observe(const Recorder& recorder, const std::optional<std::string>& obstacle) {
    if (const std::optional<Point> point = file_->durable_point()) note_durable(*point);
    gauges_.scans = recorder.total(&Follower::Standing::scans);
    gauges_.unreadable_keys = recorder.unreadable_keys();
    gauges_.bytes = earlier_bytes_ + file_->bytes();
    if (!gauges_.has_point || !gauges_.behind() || std::exchange(in_hole_, true)) return;
    ++gauges_.holes;
    log(fmt::format("the last restore point is from {}: {}", time_text(durable_point_.time_ms),
                    obstacle.value_or(options_.part.index == 0 ? "the servers or the disk are slow"
                                                               : "part 1 makes none")));
  }

  FollowOptions options_;
  Folder folder_;
  net::Descriptor lock_;
  Connection connection_;
  Gauges gauges_;
  std::optional<metrics::Endpoint> endpoint_;

  uint64_t number_ = 0;  // Of the file that is being written.
  std::unique_ptr<Writer> file_;
  Time file_ends_at_;
  uint64_t earlier_bytes_ = 0;
  Point last_point_;
  Point durable_point_;
  Time next_point_at_;
  Time readable_at_ = connection_.loop.now();
  bool in_hole_ = false;
  std::future<void> tidying_;
};

void make_folder(const std::filesystem::path& path) {
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST)
    throw Failure(TESSERA_INVALID,
                  "cannot make " + path.string() + ": " + std::generic_category().message(errno));
}

}  // namespace

void follow(const ClientSettings& settings, const std::filesystem::path& path, const FollowOptions& options) {
  make_folder(path);
  const size_t parts = Folder(path).last_number() > 0 ? 1 : Folder(path).part_count();
  if (parts != 0 && parts != options.part.count)
    throw Failure(TESSERA_CONFLICT,
                  fmt::format("{} holds a backup in {} parts. Choose a new folder", path.string(), parts));
  const std::filesystem::path own = Folder(path).part_path(options.part.index, options.part.count);
  make_folder(own);
  ContinuousBackup(settings, own, options).run();
}

}  // namespace tessera::backup
