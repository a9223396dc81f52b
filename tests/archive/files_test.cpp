// An archiver's files on a real disk.
#include <gmock/gmock.h>

#include "archive/copies.h"
#include "archive/horizon.h"
#include "archive/scrub.h"
#include "archive/shard_files.h"
#include "backup/folder_disk.h"
#include "format/guard.h"
#include "support/process.h"

namespace tessera::archiver {
namespace {

using backup::FolderDisk;
using testing::HasSubstr, testing::ThrowsMessage;
using Keys = std::map<std::string, std::string>;

std::filesystem::path marked(const std::filesystem::path& folder) {
  backup::mark_for_archiver(folder);
  return folder;
}

// It keeps what a power cut would leave of each file.
class WatchedDisk final : public Disk {
 public:
  explicit WatchedDisk(FolderDisk& real) : real_(real) {}

  std::vector<std::string> list(const std::string& folder) override { return real_.list(folder); }
  bool read(const std::string& file, uint64_t offset, MutableBytes into) override {
    before_read();
    return real_.read(file, offset, into);
  }
  void write(const std::string& file, uint64_t offset, Bytes bytes) override {
    before_write();
    real_.write(file, offset, bytes);
    medium.try_emplace(file);
    unsynced_[file].emplace_back(offset, bytes);
  }
  void truncate(const std::string& file, uint64_t size) override { real_.truncate(file, size); }
  void sync(const std::string& file) override {
    std::string& kept = medium[file];
    for (const auto& [offset, bytes] : std::exchange(unsynced_[file], {})) {
      kept.resize(std::max(kept.size(), offset + bytes.size()));
      bytes.copy(kept.data() + offset, bytes.size());
    }
    kept.resize(file_size(real_.root() / file));
  }
  // As Linux does, it goes on showing what was written, and never tries it again.
  void fail_a_sync() { unsynced_.clear(); }
  void remove(const std::string& file) override {
    real_.remove(file);
    medium.erase(file);
  }
  void uncache(const std::string& file) override {
    support::write_file(real_.root() / file, medium.at(file));
  }
  void cut_power() {
    for (const auto& [file, bytes] : medium) uncache(file);
  }

  std::map<std::string, std::string> medium;
  std::function<void()> before_read = [] {};
  std::function<void()> before_write = [] {};

 private:
  FolderDisk& real_;
  std::map<std::string, std::vector<std::pair<uint64_t, std::string>>> unsynced_;
};

class ArchiveFiles : public testing::Test {
 public:
  std::string next_batch(const std::vector<Entry>& entries, uint32_t mark = BatchHeader::kNone) {
    std::string payload;
    for (const Entry& entry : entries) encode_entry(entry, payload);
    BatchHeader header{.previous = previous,
                       .stream = stream,
                       .author = {term, 1'800'000'000'000},
                       .number = ++number,
                       .payload_checksum = checksum(payload),
                       .payload_bytes = static_cast<uint32_t>(payload.size()),
                       .mark = mark};
    previous = header.checksum = checksum_of(header);
    return std::string(bytes_of(header)) + payload;
  }
  void add(const std::vector<Entry>& entries, uint32_t mark = BatchHeader::kNone) {
    ShardFiles(disk, source, 0).append(source, next_batch(entries, mark));
  }
  void add_base(const std::vector<Entry>& entries) {
    add({}, BatchHeader::kBeginsBase);
    add(entries, BatchHeader::kEndsBase);
    draw_line();
  }
  void draw_line(uint64_t retention_ms = 0) {
    const Line line{++lines, {{source.slice, 0, 3, stream, number, number, number, number, number}}};
    line_files.write(line);
    ShardFiles(disk, source, 0).remove_superseded(line.shards[0], retention_ms);
  }
  void begin_stream() {
    previous = 0;
    ++stream;
  }
  Keys keys(const Wish& wish = {}) {
    const Snapshot snapshot = read_snapshot(std::array{NamedDisk{"it", &disk}}, source.cluster_id, wish,
                                            [](size_t, const auto& work) { work(0); });
    const Contents& contents = snapshot.shards.at(0).value();
    Keys found;
    for (const Entry& entry : snapshot.cut.entries) found.emplace(entry.key, entry.value);
    std::vector<char> buffer;
    std::vector<Entry> entries;
    for (size_t batch = 0; batch < contents.batches(); ++batch) {
      contents.read(batch, buffer, entries);
      for (const Entry& entry : entries) EXPECT_TRUE(found.emplace(entry.key, entry.value).second);
    }
    return found;
  }
  std::filesystem::path path(uint64_t serial = 1) const {
    return folder.path() / new_file(source, serial).name;
  }
  size_t count_files() { return find_files(disk, source.cluster_id, {}).size(); }

  support::TempDir folder;
  FolderDisk disk{marked(folder.path()), FolderDisk::Access::kWrite};
  Source source{.cluster_id = 0xabc};
  LineFiles line_files{disk, source.cluster_id};
  uint64_t lines = 0;
  uint64_t number = 1'800'000'000'010;
  uint64_t term = 3;
  uint64_t stream = 1;
  uint64_t previous = 0;
};

TEST_F(ArchiveFiles, AnEarlierKeepersPassesDoNotHideThatACopyIsBehind) {
  add_base({});
  const Line::Shard line{
      .slice = source.slice, .term = term, .stream = stream, .top = number + 100, .last_batch = number};
  ++term;
  add({}, BatchHeader::kEndsPass);
  const Holding older(disk, source.cluster_id, line, UINT64_MAX);
  add({}, BatchHeader::kEndsPass);
  const Holding newer(disk, source.cluster_id, line, UINT64_MAX);
  EXPECT_TRUE(older.is_behind(newer));
  EXPECT_FALSE(newer.is_behind(older));
}

TEST_F(ArchiveFiles, OfWhichOneIsCutJustAheadOfAWriteConfirmNothingUntilANewStream) {
  add_base({});
  const uint64_t old_size = file_size(path());
  add({{.key = "order", .value = "paid"}});
  WatchedDisk watched(disk);
  ShardFiles files(watched, source, 0);
  watched.before_write = [&, calls = 0]() mutable {
    if (++calls == 1) resize_file(path(), old_size);
  };
  for (int batch = 0; batch < 2; ++batch) {
    files.append(source, next_batch({{.key = "later", .value = "paid"}}));
    EXPECT_EQ(files.receipt().last.stream, 0U);
    EXPECT_EQ(files.base_number(), 0U);
  }
  begin_stream();
  files.append(source, next_batch({}, BatchHeader::kBeginsBase));
  files.append(source, next_batch({{.key = "order", .value = "paid"}}, BatchHeader::kEndsBase));
  EXPECT_EQ(files.receipt().has_base, 1);
  draw_line();
  EXPECT_EQ(keys(), (Keys{{"order", "paid"}}));
}

TEST(Horizon, GivesNoPassTheTermOfALaterKeeper) {
  Horizon horizon;
  Time now;
  const auto note = [&](uint64_t term, uint64_t batch, uint64_t pass) {
    now += 1s;
    Progress progress;
    progress.pass = pass;
    progress.began = now;
    horizon.note({}, {.stream = 1, .author = {term, 1}, .number = batch}, 1, progress, now + 1ms);
  };
  for (const uint64_t pass : {101, 102, 103}) note(3, 10, pass);
  ASSERT_TRUE(Horizon(horizon).find_line());
  note(4, 11, 0);
  EXPECT_FALSE(horizon.find_line());
  for (const uint64_t pass : {12, 13, 14}) note(4, 11, pass);
  EXPECT_EQ(horizon.find_line().value_or(Line()).time(), 14);
}

TEST_F(ArchiveFiles, ConfirmNoEarlierBatchOnceACopyIsInTheirPlace) {
  add_base({});
  ShardFiles files(disk, source, 0);
  files.append(source, "");
  const std::filesystem::path cluster = folder.path() / folder_of(source.cluster_id);
  std::filesystem::rename(cluster, folder.path() / "former");
  std::filesystem::copy(folder.path() / "former", cluster);
  EXPECT_THAT([&] { files.append(source, ""); }, ThrowsMessage<Refusal>(HasSubstr("replaced")));
}

TEST_F(ArchiveFiles, DoNotStandForThoseOfAnArchiverWhoseFolderIsEmpty) {
  add_base({});
  const support::TempDir mount_point;
  FolderDisk other(marked(mount_point.path()), FolderDisk::Access::kWrite);
  const auto read = [&](const Wish& wish) {
    read_snapshot(std::array{NamedDisk{"one", &disk}, NamedDisk{"other", &other}}, source.cluster_id, wish,
                  [](size_t, const auto& work) { work(0); });
  };
  const Wish both{.listed = {"one", "other"}};
  EXPECT_THAT([&] { read(both); }, ThrowsMessage<Refusal>(HasSubstr("not mounted")));
  EXPECT_NO_THROW(read({.allows_older = true}));
  // This one is new, and is getting its first base.
  begin_stream();
  ShardFiles(other, source, 0).append(source, next_batch({}, BatchHeader::kBeginsBase));
  EXPECT_NO_THROW(read(both));
}

TEST_F(ArchiveFiles, MatchTheSampleOfFormat3) {
  const Buffer guard = Guard{.fenced = true}.encode();
  add_base({{"plain", "value"},
            {"guarded", "value", 1'900'000'000'000, false, "0123456789abcdef", guard.bytes(), 7, 5, {1, 2}}});
  add({{.key = "plain", .absent = true}, {.key = "plain", .value = "never published", .overtaken = true}},
      BatchHeader::kEndsPass);
  EXPECT_EQ(keys(), (Keys{{"guarded", "value"}}));
  for (const std::string& name : disk.list(folder_of(source.cluster_id))) {
    EXPECT_TRUE(support::read_file(folder.path() / name) ==
                support::read_file(std::filesystem::path(TESSERA_FORMAT_3_SAMPLE) / name))
        << name;
  }
}

TEST_F(ArchiveFiles, GiveNoDecisionOfAFrameWhoseNumberWasUsedAgain) {
  const TransactionId id{{1, TransactionId::kMark}};
  const Buffer intent =
      Guard{.intent = Intent{.id = id, .changes = true, .anchor = "anchor", .next = {true, 0, "new"}}}
          .encode();
  const Buffer decision = Guard{.decisions = {{id}}}.encode();
  add_base({{.key = "other", .value = "old", .extensions = intent.bytes(), .version = 9}});
  add({{.key = "anchor", .value = "new", .extensions = decision.bytes(), .version = 5, .overtaken = true},
       {.key = "anchor", .value = "old", .version = 5, .epoch = 1}},
      BatchHeader::kEntangled);
  EXPECT_EQ(keys({.latest = true}), (Keys{{"anchor", "old"}, {"other", "old"}}));
}

TEST_F(ArchiveFiles, WithNoWholeCutAreRefusedByTheirKeys) {
  const TransactionId id{{1, TransactionId::kMark}};
  const Buffer intent =
      Guard{.intent = Intent{.id = id, .changes = true, .anchor = "anchor", .next = {true, 0, "new"}}}
          .encode();
  std::string changed;
  for (const Bytes key : {"other", "not archived"}) append_key(changed, key);
  const Buffer decision = Guard{.decisions = {{id, 0, changed}}}.encode();
  add_base({{.key = "other", .value = "old", .extensions = intent.bytes(), .version = 9},
            {.key = "anchor", .value = "old", .version = 4}});
  const uint64_t start = number;
  add({{.key = "other", .value = "new", .version = 10, .replaced = 9, .kept_version = id.word}},
      BatchHeader::kEntangled);
  add({{.key = "anchor", .value = "new", .extensions = decision.bytes(), .version = 5, .replaced = 4}},
      BatchHeader::kEntangled);
  line_files.write({++lines, {{source.slice, 1, 3, stream, start, start + 1, number, number, number}}});
  EXPECT_THAT([&] { keys(); }, ThrowsMessage<Refusal>(HasSubstr(R"("anchor", "other")")));
  EXPECT_EQ(keys({.allows_torn = true}), (Keys{{"anchor", "old"}, {"other", "new"}}));
}

TEST_F(ArchiveFiles, GiveThePastWithinTheRetention) {
  std::vector<uint64_t> times;
  for (const char* value : {"0", "1", "2", "3"}) {
    number += 3'600'000;
    add({}, BatchHeader::kBeginsBase);
    add({{"key", "of the base"}}, BatchHeader::kEndsBase);
    draw_line(5'000'000);
    add({{"key", value}}, BatchHeader::kEndsPass);
    times.push_back(number);
  }
  EXPECT_THAT([&] { keys({times[0]}); }, ThrowsMessage<Refusal>(HasSubstr("from that time")));
  EXPECT_THAT([&] { keys({times[0] - 10}); }, ThrowsMessage<Refusal>(HasSubstr("as old")));
  EXPECT_EQ(keys({times[1] - 1}), (Keys{{"key", "of the base"}}));
  for (const int hour : {1, 2, 3})
    EXPECT_EQ(keys({times[hour] + 1000}), (Keys{{"key", std::to_string(hour)}}));
}

TEST_F(ArchiveFiles, DoNotPassForATimeInAnOutage) {
  add_base({{"key", "old"}});
  const uint64_t time = number + 60'000;
  number += 120'000;
  begin_stream();
  add({}, BatchHeader::kBeginsBase);
  add({{"key", "new"}}, BatchHeader::kEndsBase);
  draw_line(5'000'000);
  EXPECT_THAT([&] { keys({time}); }, ThrowsMessage<Refusal>(HasSubstr("60 s older")));
  EXPECT_EQ(keys({.until_ms = time, .allows_older = true}), (Keys{{"key", "old"}}));
}

TEST_F(ArchiveFiles, DoNotPassForTheTimeOfTheFirstPassAfterAnOutage) {
  add_base({});
  add({{.key = "key", .value = "old", .version = 1}}, BatchHeader::kEntangled);
  const uint64_t before = std::exchange(number, number + 60'000);
  add({{.key = "key", .value = "new", .version = 2, .replaced = 1}}, BatchHeader::kEntangled);
  line_files.write({++lines, {{source.slice, 1, 3, stream, before, before, before, number, number}}});
  EXPECT_THAT([&] { keys({number}); }, ThrowsMessage<Refusal>(HasSubstr("60 s older")));
}

TEST_F(ArchiveFiles, ThatAreDamagedGiveWayToNoMuchOlderCopy) {
  add_base({{"key", "old"}});
  const support::TempDir elsewhere;
  std::filesystem::copy(folder.path(), elsewhere.path(), std::filesystem::copy_options::recursive);
  FolderDisk other(elsewhere.path(), FolderDisk::Access::kRead);
  number += 60'000;
  add({{"key", "new"}});
  draw_line();
  disk.write(new_file(source, 1).name, find_files(disk, source.cluster_id, {}).at(0).head.synced_bytes - 1,
             "!");
  const auto read = [&](const Wish& wish) {
    return read_snapshot(std::array{NamedDisk{"it", &disk}, NamedDisk{"other", &other}}, source.cluster_id,
                         wish, [](size_t, const auto& work) { work(0); });
  };
  EXPECT_THAT([&] { read({}); }, ThrowsMessage<Refusal>(HasSubstr("60 s older")));
  EXPECT_THAT(read({.allows_older = true}).warnings, testing::Contains(HasSubstr("60 s older")));
}

TEST_F(ArchiveFiles, AreRepairedFromAnotherCopy) {
  add_base({{"key", "old"}});
  add({{"key", "new"}});
  const support::TempDir elsewhere;
  std::filesystem::copy(folder.path(), elsewhere.path(), std::filesystem::copy_options::recursive);
  FolderDisk other(elsewhere.path(), FolderDisk::Access::kRead);
  const File file = find_files(disk, source.cluster_id, {}).at(0);
  disk.write(file.name, file.head.synced_bytes - 1, "!");
  EXPECT_THAT(scrub_file(disk, file, {}, [](uint64_t) {}).damage, testing::Optional(HasSubstr("shard-0.1")));
  const Scrubbed scrubbed =
      scrub_file(disk, file, std::array{NamedDisk{"it", &disk}, NamedDisk{"other", &other}}, [](uint64_t) {});
  EXPECT_EQ(scrubbed.repaired_batches, 1);
  EXPECT_EQ(scrubbed.damage, std::nullopt);
  EXPECT_EQ(keys(), (Keys{{"key", "new"}}));
}

TEST_F(ArchiveFiles, ThatWereRemovedFailTheirScrub) {
  add_base({{"key", "value"}});
  const File file = find_files(disk, source.cluster_id, {}).at(0);
  std::filesystem::remove(path());
  EXPECT_THAT(scrub_file(disk, file, {}, [](uint64_t) {}).damage, testing::Optional(HasSubstr("removed")));
}

TEST_F(ArchiveFiles, AreScrubbedAsTheMediumHasThem) {
  WatchedDisk watched(disk);
  ShardFiles files(watched, source, 0);
  files.append(source, next_batch({{"key", "value"}}, BatchHeader::kBeginsBase));
  const File file = files.all().back();
  watched.medium.at(file.name).back() ^= 1;
  EXPECT_THAT(scrub_file(watched, file, {}, [](uint64_t) {}).damage,
              testing::Optional(HasSubstr("shard-0.1")));
}

TEST_F(ArchiveFiles, ThatAreSupersededDuringTheirRepairStayRemoved) {
  add_base({{"key", "value"}});
  const support::TempDir elsewhere;
  std::filesystem::copy(folder.path(), elsewhere.path(), std::filesystem::copy_options::recursive);
  FolderDisk copy(elsewhere.path(), FolderDisk::Access::kRead);
  const File file = find_files(disk, source.cluster_id, {}).at(0);
  disk.write(file.name, file.head.synced_bytes - 1, "!");
  WatchedDisk other(copy);
  other.before_read = [&] { disk.remove(file.name); };
  scrub_file(disk, file, std::array{NamedDisk{"other", &other}}, [](uint64_t) {});
  EXPECT_EQ(count_files(), 0);
}

TEST_F(ArchiveFiles, TellAConfirmedBatchThatIsDamagedFromATornOne) {
  add_base({{"key", "old"}});
  WatchedDisk watched(disk);
  ShardFiles(watched, source, 0).append(source, next_batch({{"key", "synced"}}));
  watched.medium.at(new_file(source, 1).name).back() ^= 1;
  watched.cut_power();
  EXPECT_THAT([&] { keys(); }, ThrowsMessage<Refusal>(HasSubstr("shard-0.1 is damaged")));
}

TEST_F(ArchiveFiles, KeepTheLinesOfThePastThroughAPowerCutAndBehindADamagedOne) {
  WatchedDisk watched(disk);
  LineFiles drawn(watched, source.cluster_id);
  const std::string past = folder_of(source.cluster_id) + "/past." + std::to_string(number);
  for (; lines < 8; number += 1000)
    drawn.write({++lines, {{source.slice, 1, 3, stream, number, number, number, number, number}}});
  const auto serial_before_the_last_two = [&] {
    watched.cut_power();
    return read_line(disk, source.cluster_id, number - 3000).value_or(Line()).serial;
  };
  ASSERT_EQ(serial_before_the_last_two(), 6);
  std::string& bytes = watched.medium.at(past);
  for (size_t at = 0; at < bytes.size() / 4; ++at) {
    bytes[at] ^= 2;
    ASSERT_EQ(serial_before_the_last_two(), 6) << "byte " << at;
    bytes[at] ^= 2;
  }
}

TEST_F(ArchiveFiles, DropABatchThatAFailedSaveLeftBeforeTheNextBase) {
  add_base({{"key", "synced"}});
  ShardFiles files(disk, source, 0);
  const uint64_t last_saved = previous;
  disk.write(new_file(source, 1).name, file_size(path()), next_batch({{"key", "left behind"}}));
  previous = last_saved;
  files.append(source, next_batch({}, BatchHeader::kBeginsBase));
  EXPECT_EQ(keys(), (Keys{{"key", "synced"}}));
}

TEST_F(ArchiveFiles, KeepABatchThatARestartConfirmsAfterItsSyncHasFailed) {
  WatchedDisk watched(disk);
  ShardFiles(watched, source, 0).append(source, next_batch({}, BatchHeader::kBeginsBase));
  ShardFiles(watched, source, 0).append(source, next_batch({{"key", "old"}}, BatchHeader::kEndsBase));
  draw_line();
  watched.write(new_file(source, 1).name, file_size(path()), next_batch({{"key", "confirmed"}}));
  watched.fail_a_sync();
  EXPECT_EQ(ShardFiles(watched, source, 0).receipt().last.number, number);
  watched.cut_power();
  EXPECT_EQ(keys(), (Keys{{"key", "confirmed"}}));
}

TEST_F(ArchiveFiles, ThatEndBeforeWhatLostBlocksHeldAreRefused) {
  add_base({{"key", "old"}});
  Wish wish{.latest = true, .views = {View{}}};
  wish.views[0].spec.geometry.shards = source.slice.roots;
  wish.views[0].losses_accepted = 1;
  const auto fold_up_to = [&](uint64_t batch) {
    wish.passes[ShardId{}].saved = std::bit_cast<PassWord>(PassWord{.last_batch = batch}.word());
  };
  fold_up_to(number);
  EXPECT_EQ(keys(wish), (Keys{{"key", "old"}}));
  fold_up_to(number + 1);
  EXPECT_THAT([&] { keys(wish); }, ThrowsMessage<Refusal>(HasSubstr("--allow-older")));
  wish.listed = {"it"};  // The archiver itself answers.
  EXPECT_EQ(keys(wish), (Keys{{"key", "old"}}));
  wish.listed.clear();
  wish.allows_older = true;
  EXPECT_EQ(keys(wish), (Keys{{"key", "old"}}));
}

TEST_F(ArchiveFiles, GoOnFromATailThatIsTornAnywhere) {
  add_base({{"key", "synced"}});
  const std::string synced = support::read_file(path());
  const uint64_t last = previous;
  add({{"key", "torn"}, {"other", "torn"}});
  const std::string tail = support::read_file(path()).substr(synced.size());
  for (size_t left = 0; left < tail.size(); left += 7) {
    support::write_file(path(), synced + tail.substr(0, left));
    ASSERT_EQ(keys(), (Keys{{"key", "synced"}}));
    previous = last;
    add({{"key", "next"}});
    ASSERT_EQ(keys(), (Keys{{"key", "next"}}));
  }
}

TEST_F(ArchiveFiles, AreNamedIfAnySyncedByteIsDamagedOrMissing) {
  add_base({{"key", "old"}});
  add({{"key", "new"}});
  const std::string sound = support::read_file(path());
  for (size_t at = 0; at < sound.size(); at = at + 1 == sizeof(FileHead) ? kFirstBatchAt : at + 1) {
    std::string flipped = sound;
    flipped[at] ^= 4;
    for (const std::string& bytes : {flipped, sound.substr(0, std::max(at, kFirstBatchAt))}) {
      support::write_file(path(), bytes);
      ASSERT_THAT([&] { keys(); }, ThrowsMessage<Refusal>(HasSubstr("shard-0.1"))) << "byte " << at;
    }
  }
}

TEST_F(ArchiveFiles, AreRemovedOnlyOnceANewerBaseIsWhole) {
  add_base({{"a", "1"}, {"b", "1"}});
  add({{"a", "2"}}, BatchHeader::kBeginsBase);
  EXPECT_EQ(keys(), (Keys{{"a", "2"}, {"b", "1"}}));
  for (int tries = 0; tries < 3; ++tries) {
    begin_stream();
    add({{"a", "3"}}, BatchHeader::kBeginsBase);
  }
  EXPECT_EQ(keys(), (Keys{{"a", "2"}, {"b", "1"}}));
  EXPECT_EQ(count_files(), 3);
  add({}, BatchHeader::kEndsBase);
  EXPECT_EQ(keys(), (Keys{{"a", "2"}, {"b", "1"}}));
  draw_line();
  EXPECT_EQ(keys(), (Keys{{"a", "3"}}));
  EXPECT_EQ(count_files(), 1);
}

TEST_F(ArchiveFiles, FromBeforeAnAcceptedLossStay) {
  add_base({{"lost", "value"}});
  begin_stream();
  ++source.losses;
  add_base({});
  EXPECT_EQ(keys(), Keys{});
  EXPECT_TRUE(exists(path(1)));
}

TEST_F(ArchiveFiles, TakeNoBatchOutOfOrder) {
  add_base({{"key", "first"}});
  ++previous;
  EXPECT_THROW(add({{"key", "third"}}), Refusal);
  EXPECT_THROW(add({{"key", "third"}}, BatchHeader::kBeginsBase), Refusal);
  EXPECT_EQ(keys(), (Keys{{"key", "first"}}));
}

}  // namespace
}  // namespace tessera::archiver
