#include "sim/archiver.h"

#include "archive/snapshot.h"
#include "format/id_list.h"

namespace tessera::sim {
namespace {

constexpr size_t kSectorBytes = 512;

}  // namespace

void Disk::spend() {
  if (fails_after == 0) throw archiver::Refusal("the disk has failed");
  if (fails_after) --*fails_after;
}

std::vector<std::string> Disk::list(const std::string& folder) {
  if (is_silent) throw archiver::Refusal("it does not answer");
  std::vector<std::string> names;
  for (const auto& [name, file] : files_) {
    if (name.starts_with(folder + "/")) names.push_back(name);
  }
  return names;
}

bool Disk::read(const std::string& file, uint64_t offset, MutableBytes into) {
  const std::string& bytes = files_.at(file).bytes;
  return offset + into.size() <= bytes.size() && bytes.copy(into.data(), into.size(), offset) == into.size();
}

void Disk::write(const std::string& file, uint64_t offset, Bytes bytes) {
  if (fails_after == 0) bytes = bytes.substr(0, bytes.size() / 2 / kSectorBytes * kSectorBytes);
  File& changed = files_[file];
  if (const uint64_t end = offset + bytes.size();
      end > changed.bytes.size() && used() + end - changed.bytes.size() > capacity)
    throw archiver::DiskFull("the disk is full");
  changed.bytes.resize(std::max<size_t>(changed.bytes.size(), offset + bytes.size()));
  changed.bytes.replace(offset, bytes.size(), bytes);
  for (size_t sector = offset / kSectorBytes; sector * kSectorBytes < offset + bytes.size(); ++sector)
    changed.dirty.insert(sector);
  spend();
}

void Disk::truncate(const std::string& file, uint64_t size) {
  spend();
  files_.at(file).bytes.resize(size);
}

void Disk::sync(const std::string& file) {
  spend();
  File& changed = files_.at(file);
  changed.synced = changed.bytes;
  changed.dirty.clear();
}

void Disk::remove(const std::string& file) {
  spend();
  files_.erase(file);
}

void Disk::overwrite_with(const Disk& copy) {
  for (const auto& [name, file] : copy.files_) files_[name] = file;
}

void Disk::lose_power(Dice& dice) {
  fails_after.reset();
  std::erase_if(files_, [&](const auto& file) { return !file.second.synced && dice.one_in(2); });
  for (auto& [name, file] : files_) {
    std::string left = file.synced.value_or("");
    if (dice.one_in(2)) left.resize(file.bytes.size());
    for (const size_t sector : file.dirty) {
      const size_t at = sector * kSectorBytes;
      if (at < std::min(left.size(), file.bytes.size()) && !dice.one_in(3))
        file.bytes.copy(&left[at], std::min(kSectorBytes, left.size() - at), at);
    }
    file = {left, left};
  }
}

uint64_t Disk::used() const {
  uint64_t bytes = 0;
  for (const auto& [name, file] : files_) bytes += file.bytes.size();
  return bytes;
}

void Disk::flip_a_bit(Dice& dice) {
  if (files_.empty()) return;
  if (std::string& bytes = dice.among(files_).second.bytes; !bytes.empty()) dice.among(bytes) ^= 1;
}

void Disk::flip_a_bit_of(Bytes bytes) {
  for (auto& [name, file] : files_) {
    for (size_t at = file.bytes.find(bytes); at != Bytes::npos; at = file.bytes.find(bytes, at))
      file.bytes[at] ^= 1;
  }
}

void ArchiverProcess::build() {
  const auto log = [this](const std::string& line) {
    machine.world.trace(Detail::kEvents, "{}: {}", machine.name, line);
  };
  archiver_.emplace(
      disk,
      archiver::Settings{
          .secret = kSecret, .slack_bytes = slack_bytes, .retention_ms = retention_ms, .log = log},
      thread().random());
  sessions_.emplace();
  machine.network.listen(thread(), [this](const Network::OpenStream& open) {
    sessions_->spawn(archiver_->serve(thread(), open));
  });
}

void ArchiverProcess::destroy() {
  machine.network.stop_listening(machine);
  sessions_.reset();
  archiver_.reset();
}

void ArchiverProcess::cut_power() {
  lose_power();
  disk.lose_power(machine.world.dice);
}

void one_by_one(size_t count, const std::function<void(size_t)>& work) {
  for (size_t i = 0; i < count; ++i) work(i);
}

ArchivedKeys keys_of(const archiver::Snapshot& snapshot, uint64_t losses_accepted) {
  if (!snapshot.cut.is_whole) throw Violation("broken promise: no cut keeps the floor", Harm::kBrokenRule);
  if (losses_accepted == 0 && !snapshot.cut.torn.empty())
    throw Violation("broken promise: an intent's fate is lost", Harm::kBrokenRule);
  ArchivedKeys keys;
  const auto add = [&](std::span<const archiver::Entry> entries) {
    for (const archiver::Entry& entry : entries) {
      const ArchivedKey state{entry.absent, std::string(entry.value), entry.expires_at_ms,
                              entry.request_ids.size() / sizeof(RequestId) / kEntriesOfAnId};
      if (!keys.emplace(entry.key, state).second)
        throw Violation("broken promise: a key would be restored twice", Harm::kBrokenRule);
    }
  };
  add(snapshot.cut.entries);
  std::vector<char> buffer;
  std::vector<archiver::Entry> entries;
  for (const auto& shard : snapshot.shards) {
    for (size_t batch = 0; batch < shard->batches(); ++batch) {
      shard->read(batch, buffer, entries);
      add(entries);
    }
  }
  return keys;
}

ArchivedKeys restore_from(std::vector<Disk> disks, const View& view, archiver::Wish wish) {
  wish.allows_torn = true;  // So that it is a violation, and not a refusal.
  std::vector<archiver::NamedDisk> named;
  named.reserve(disks.size());
  for (Disk& disk : disks) named.push_back({"disk " + std::to_string(named.size()), &disk});
  return keys_of(read_snapshot(named, view.geometry().cluster_id, wish, one_by_one),
                 view.spec.losses_accepted);
}

ArchivedKeys ArchiverProcess::after_power_cut(const View& view, archiver::Wish wish) {
  std::vector<Disk> left(1, disk);
  left.front().lose_power(machine.world.dice);
  return restore_from(std::move(left), view, std::move(wish));
}

ArchivedKeys ArchiverProcess::beside_a_bad_disk(ArchiverProcess& other, const View& view) {
  Dice& dice = machine.world.dice;
  std::vector<Disk> left{disk, dice.one_in(2) ? other.disk : other.old_disk_};
  if (dice.one_in(3)) other.old_disk_ = other.disk;
  for (Disk& each : left) each.lose_power(dice);
  const bool is_damaged = dice.one_in(3);
  if (is_damaged) left.back().flip_a_bit(dice);
  if (dice.one_in(2)) std::swap(left.front(), left.back());
  // An operator must say that a restore can do without one that has no batch.
  std::erase_if(left,
                [&](Disk& each) { return !archiver::has_shard_files(each, view.geometry().cluster_id); });
  try {
    return restore_from(std::move(left), view);
  } catch (const archiver::Refusal&) {
    if (!is_damaged) throw;
    return after_power_cut(view);
  }
}

}  // namespace tessera::sim
