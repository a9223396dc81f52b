#include <gmock/gmock.h>

#include "backup/failure.h"
#include "backup/origin.h"
#include "backup/writer.h"
#include "support/process.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

using Contents = std::map<std::string, std::pair<std::string, int64_t>>;

Contents read_all(const fs::path& path) {
  Contents contents;
  Reader reader(path);
  for (Block block; reader.next(block);) {
    for (const Entry& entry : block.entries)
      contents[std::string(entry.key)] = {std::string(entry.value), entry.expires_at_ms};
  }
  return contents;
}

class BackupFile : public testing::Test {
 protected:
  // One block for each entry.
  std::string write(const std::vector<Entry>& entries) const {
    Writer writer(path, 1, true);
    BlockBuilder block;
    for (const Entry& entry : entries) {
      block.add(entry);
      writer.append(block);
    }
    writer.commit();
    return support::read_file(path);
  }

  void read(const std::string& bytes) const {
    support::write_file(path, bytes);
    read_all(path);
  }

  support::TempDir dir;
  fs::path path = dir.path() / "backup";
};

// Every later release must pass this, with the sample as it is.
TEST(BackupFormat, OpensTheSampleOfFormat1) {
  const Contents expected = {{"player:1", {"sword", 0}},
                             {"empty", {"", 0}},
                             {std::string("\0\xff\r\n", 4), {std::string("\0\1\2", 3), 0}},
                             {"session", {"until 2200", 7'258'118'400'000}}};
  EXPECT_EQ(read_all(TESSERA_FORMAT_1_SAMPLE), expected);
}

std::map<std::string, std::string> describe_instant(const fs::path& path) {
  Origin origin({path}, {});
  origin.verify({}, {}, 1);
  std::map<std::string, std::string> found;
  for (Block block; origin.source().next(block);) {
    for (const Entry& entry : block.entries) {
      found[std::string(entry.key)] = std::string(entry.absent ? "absent" : entry.value) + " " +
                                      std::to_string(entry.expires_at_ms) + " " +
                                      std::to_string(entry.request_ids.size());
    }
  }
  return found;
}

// And this.
TEST(BackupFormat, OpensTheSampleOfFormat2) {
  const std::map<std::string, std::string> expected{
      {"player:1", "sword 0 16"}, {"refunded", "absent 0 16"}, {"session", "until 2200 7258118400000 0"}};
  EXPECT_EQ(describe_instant(TESSERA_FORMAT_2_SAMPLE), expected);
}

TEST_F(BackupFile, OfFormat2IsRefusedAfterAnyDamage) {
  const std::string sound = support::read_file(TESSERA_FORMAT_2_SAMPLE);
  for (size_t at = 0; at < sound.size(); ++at) {
    std::string flipped = sound;
    flipped[at] ^= 4;
    for (const std::string& bytes : {flipped, at == 0 ? sound + '\0' : sound.substr(0, at)}) {
      support::write_file(path, bytes);
      ASSERT_THROW(describe_instant(path), Failure) << "byte " << at;
    }
  }
}

TEST_F(BackupFile, HoldsNothingOrTheLargestEntry) {
  write({});
  EXPECT_TRUE(read_all(path).empty());
  const std::string key(TESSERA_MAX_KEY_BYTES, 'k');
  const std::string value(TESSERA_MAX_VALUE_BYTES, 'v');
  write({{key, value, INT64_MAX}});
  EXPECT_TRUE(read_all(path) == Contents({{key, {value, INT64_MAX}}}));
}

TEST_F(BackupFile, MixedOrderHasEachEntryOnceAndKeepsNeighboursApart) {
  int count = 0;
  Writer writer(path, 1);
  for (const int entries : {1000, 1, 127, 128, 1003}) {
    BlockBuilder block;
    for (int i = 0; i < entries; ++i) block.add({std::to_string(count++), "v"});
    writer.append(block);
  }
  writer.commit();

  Reader reader(path);
  reader.rewind(Reader::Order::kMixed);
  std::map<int, int> places;
  int place = 0;
  for (Block block; reader.next(block);) {
    EXPECT_FALSE(block.entries.empty());
    for (const Entry& entry : block.entries) places[std::stoi(std::string(entry.key))] = place++;
  }
  EXPECT_EQ(place, count);
  ASSERT_EQ(places.size(), count);
  for (int key = 1; key < 1000; ++key) ASSERT_GT(std::abs(places[key] - places[key - 1]), count / 5) << key;
}

TEST_F(BackupFile, AnyFlippedBitAnyCutAndAnyAdditionIsRefused) {
  const std::string sound = write({{"a", "1", 5}, {"b", "22", 0}});
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_THROW(read(damaged), Failure) << "bit " << bit;
  }
  for (size_t size = 0; size < sound.size(); ++size)
    EXPECT_THROW(read(sound.substr(0, size)), Failure) << size;
  EXPECT_THROW(read(sound + '\0'), Failure);
  EXPECT_NO_THROW(read(sound));
}

TEST_F(BackupFile, ASoundBlockInTheWrongPlaceIsRefused) {
  constexpr size_t kFirst = sizeof(FileHeader);
  constexpr size_t kBlock = sizeof(BlockHeader) + 18;
  const std::string older = write({{"a", "0"}, {"b", "0"}});
  const std::string sound = write({{"a", "1"}, {"b", "2"}});
  for (const std::string& block :
       {older.substr(kFirst, kBlock), sound.substr(kFirst + kBlock, kBlock), std::string()}) {
    EXPECT_THROW(read(std::string(sound).replace(kFirst, kBlock, block)), Failure);
  }
}

TEST_F(BackupFile, AnEntryThatTheStoreWouldRefuseIsRefusedFirst) {
  const std::string large(TESSERA_MAX_VALUE_BYTES + 1, 'x');
  for (const Entry& entry :
       {Entry{Bytes(large).substr(0, 1025), "v"}, Entry{"k", large}, Entry{"k", "v", -1}}) {
    EXPECT_THROW(read(write({entry})), Failure);
  }
}

TEST_F(BackupFile, SaysWhyItCannotBeOpened) {
  std::string newer = write({});
  newer[offsetof(FileHeader, version)] = 3;
  EXPECT_THAT([&] { read(newer); }, ThrowsMessage<Failure>(HasSubstr("has format 3")));
  EXPECT_THAT([&] { read("some other file"); }, ThrowsMessage<Failure>(HasSubstr("not a Tessera backup")));
  EXPECT_THAT([&] { read_all(dir.path()); }, ThrowsMessage<Failure>(HasSubstr("not a regular file")));
}

TEST_F(BackupFile, IsPrivateAndAppearsOnlyWhenComplete) {
  const std::string earlier = write({{"a", "1"}});
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  {
    Writer abandoned(path, 2, true);
    BlockBuilder block;
    block.add({"b", "2"});
    abandoned.append(block);
  }
  EXPECT_EQ(support::read_file(path), earlier);
  EXPECT_EQ(std::distance(fs::directory_iterator(dir.path()), {}), 1);

  fs::create_symlink(path, dir.path() / "link");
  EXPECT_THROW(Writer(dir.path() / "link", 3), Failure);
  support::write_file(dir.path() / "secret", "not a backup");
  EXPECT_THROW(Writer(dir.path() / "secret", 3), Failure);
}

TEST_F(BackupFile, LeavesAFileThatAppearedWhileItWasWritten) {
  Writer first(path, 1);
  const std::string other = write({{"a", "1"}});
  EXPECT_THROW(first.commit(), Failure);
  EXPECT_EQ(support::read_file(path), other);

  Writer replacing(path, 2, true);
  support::write_file(path, "not a backup");
  EXPECT_THROW(replacing.commit(), Failure);
  EXPECT_EQ(support::read_file(path), "not a backup");
}

TEST(FileFailure, AFailingDiskIsNotBadInput) {
  for (const auto [error, status] :
       {std::pair{EIO, TESSERA_UNAVAILABLE}, {ENOSPC, TESSERA_UNAVAILABLE}, {ENOENT, TESSERA_INVALID}}) {
    errno = error;
    EXPECT_EQ(file_failure("cannot read").status(), status) << error;
  }
}

}  // namespace
}  // namespace tessera::backup
