// What an archiver does beside storing batches: it scrubs its files, and loads a cluster that has lost its
// memory.
#pragma once

#include <thread>

#include "archive/archiver.h"
#include "archive/snapshot.h"
#include "backup/network_disk.h"
#include "cli/admin.h"
#include "metrics/page.h"

namespace tessera::cli {

// Its threads end once a signal has asked the program to stop.
class Caretaker {
 public:
  struct Settings {
    std::optional<Config> config;  // Without one it knows no other archiver, and loads nothing.
    std::string config_file;
    bool cold_start = true;
    bool no_backup = false;  // A cold start gives up the keys that are not archived.
    Duration between_scrubs;
    std::function<void(const std::string&)> log;
  };

  Caretaker(archiver::Archiver& archiver, archiver::Disk& disk, Settings settings)
      : archiver_(archiver), disk_(disk), settings_(std::move(settings)) {}

  void start();
  void describe(metrics::Page& page) const;

 private:
  struct Archivers {
    Archivers(const Archiving& archiving, const Secret& secret);

    std::deque<backup::NetworkDisk> disks;
    std::vector<archiver::NamedDisk> named;
  };

  Config latest_config() const;
  void keep_scrubbing();
  void scrub();
  void keep_watch();
  // Returns why the operator must decide, if so.
  std::optional<std::string> start_cold(Admin& admin);
  void load(Admin& admin, uint64_t cluster_id, uint64_t loss, std::vector<archiver::NamedDisk> disks);

  archiver::Archiver& archiver_;
  archiver::Disk& disk_;
  const Settings settings_;
  uint64_t cluster_id_ = 0;  // As the watcher last saw it.
  std::atomic<uint64_t> damaged_files_ = 0;
  std::atomic<uint64_t> repaired_batches_ = 0;
  std::atomic<uint64_t> cold_starts_ = 0;
  std::jthread scrubber_;
  std::jthread watcher_;
};

}  // namespace tessera::cli
