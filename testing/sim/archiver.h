// The shipping archiver on a simulated machine, with a disk that loses what has not been synced.
#pragma once

#include "archive/archiver.h"
#include "archive/snapshot.h"
#include "sim/processes.h"

namespace tessera::sim {

class Disk final : public archiver::Disk {
 public:
  std::vector<std::string> list(const std::string& folder) override;
  bool read(const std::string& file, uint64_t offset, MutableBytes into) override;
  void write(const std::string& file, uint64_t offset, Bytes bytes) override;
  void truncate(const std::string& file, uint64_t size) override;
  void sync(const std::string& file) override;
  void remove(const std::string& file) override;
  uint64_t free_bytes() override { return capacity - std::min(capacity, used()); }

  // Each sector that has changed since its file's last sync is left old or new, and so is each file's size.
  void lose_power(Dice& dice);
  // As `cp` does, it leaves the files that the copy lacks.
  void overwrite_with(const Disk& copy);
  uint64_t used() const;
  void flip_a_bit(Dice& dice);
  // Wherever a file has those bytes.
  void flip_a_bit_of(Bytes bytes);

  // After so many more changes and syncs, every one fails. The first write to fail is applied in part.
  std::optional<uint32_t> fails_after;
  uint64_t capacity = INT64_MAX;
  bool is_silent = false;  // To a restore.

 private:
  struct File {
    std::string bytes;
    std::optional<std::string> synced;
    std::set<size_t> dirty;  // Sectors.
  };

  void spend();

  std::map<std::string, File> files_;
};

struct ArchivedKey {
  bool absent = false;
  std::string value;
  int64_t expires_at_ms = 0;
  size_t request_ids = 0;
};
using ArchivedKeys = std::map<std::string, ArchivedKey>;

void one_by_one(size_t count, const std::function<void(size_t)>& work);
// Only an accepted loss can take the anchor of an intent.
ArchivedKeys keys_of(const archiver::Snapshot& snapshot, uint64_t losses_accepted);
// It throws an archiver::Refusal if a restore would.
ArchivedKeys restore_from(std::vector<Disk> disks, const View& view, archiver::Wish wish = {});

class ArchiverProcess final : public Process {
 public:
  using Process::Process;

  // It falls silent, and its disk loses power too.
  void cut_power();
  // What a restore would find if the power failed now. It throws an archiver::Refusal if that is nothing.
  ArchivedKeys after_power_cut(const View& view, archiver::Wish wish = {});
  // The same, if the restore is also given the other's disk, which may be old or damaged. Only damage can
  // make it refuse, and then it goes by this disk alone.
  ArchivedKeys beside_a_bad_disk(ArchiverProcess& other, const View& view);

  Disk disk;
  uint64_t slack_bytes = 0;
  uint64_t retention_ms = 0;

 private:
  void build() override;
  void destroy() override;

  Disk old_disk_;
  std::optional<archiver::Archiver> archiver_;
  std::optional<Scope> sessions_;
};

}  // namespace tessera::sim
