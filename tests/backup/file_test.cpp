#include <gmock/gmock.h>

#include "backup/failure.h"
#include "backup/folder.h"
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
  const std::unique_ptr<Image> image = open_image(path);
  image->verify(1);
  for (Block block; image->next(block);) {
    for (const Entry& entry : block.entries) {
      const Item& item = image->item_of(entry);
      if (item.state == State::kPresent)
        contents[std::string(entry.key)] = {std::string(item.value), item.expires_at_ms};
    }
  }
  return contents;
}

Entry entry(uint32_t slot, uint64_t version, Bytes key, Bytes value, int64_t expires_at_ms = 0) {
  return {key, {.expires_at_ms = expires_at_ms, .value = value}, slot, version};
}

Entry deletion(uint32_t slot, uint64_t version) { return {{}, {.state = State::kEmpty}, slot, version}; }

// One block for each entry.
void append(Writer& writer, const std::vector<Entry>& entries, uint64_t generation = 0) {
  BlockBuilder block(ShardId{0}, generation);
  for (const Entry& each : entries) {
    block.add(each);
    writer.append(block);
  }
}

void finish(Writer& writer) {
  writer.mark({.id = 1});
  writer.finish();
}

class BackupFile : public testing::Test {
 protected:
  std::string write(const std::vector<Entry>& entries) const {
    Writer writer(path, {}, true);
    append(writer, entries);
    finish(writer);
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

TEST(BackupFormat, OpensTheSampleOfFormat2) {
  const Contents expected = {{"gold", {"50", 0}},
                             {"session", {"until 2200", 7'258'118'400'000}},
                             {"bag", {std::string("\5\0\0\0sword", 9), 0}}};
  EXPECT_EQ(read_all(TESSERA_FORMAT_2_SAMPLE), expected);
  const Reader file(TESSERA_FORMAT_2_SAMPLE);
  Block block;
  for (const Reader::Place& place : file.blocks()) {
    file.read(place, block);
    for (const Entry& each : block.entries) {
      EXPECT_EQ(each.item.type, each.key == "bag" ? TESSERA_SET : TESSERA_STRING);
      EXPECT_EQ(each.request_ids.size(), each.key == "gold" ? kIdBytes : 0);
    }
  }
}

TEST_F(BackupFile, HoldsNothingOrTheLargestEntry) {
  write({});
  EXPECT_TRUE(read_all(path).empty());
  const std::string key(TESSERA_MAX_KEY_BYTES, 'k');
  const std::string value(TESSERA_MAX_VALUE_BYTES, 'v');
  write({entry(0, 1, key, value, INT64_MAX)});
  EXPECT_TRUE(read_all(path) == Contents({{key, {value, INT64_MAX}}}));
}

TEST_F(BackupFile, AnyFlippedBitAnyCutAndAnyAdditionIsRefused) {
  const std::string sound = write({entry(0, 1, "a", "1", 5), entry(1, 1, "b", "22")});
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
  constexpr size_t kBlock = sizeof(BlockHeader) + 25;
  const std::string older = write({entry(0, 1, "a", "0"), entry(1, 1, "b", "0")});
  const std::string sound = write({entry(0, 1, "a", "1"), entry(1, 1, "b", "2")});
  for (const std::string& block :
       {older.substr(kFirst, kBlock), sound.substr(kFirst + kBlock, kBlock), std::string()}) {
    EXPECT_THROW(read(std::string(sound).replace(kFirst, kBlock, block)), Failure);
  }
}

TEST_F(BackupFile, AnEntryThatTheStoreWouldRefuseIsRefusedFirst) {
  const std::string large(TESSERA_MAX_VALUE_BYTES + 1, 'x');
  for (const Entry& bad :
       {entry(0, 1, Bytes(large).substr(0, 1025), "v"), entry(0, 1, "k", large), entry(0, 1, "k", "v", -1)}) {
    EXPECT_THROW(read(write({bad})), Failure);
  }
}

TEST_F(BackupFile, SaysWhyItCannotBeOpened) {
  std::string newer = write({});
  newer[offsetof(FileHeader, version)] = 3;
  EXPECT_THAT([&] { read(newer); }, ThrowsMessage<Failure>(HasSubstr("has format 3")));
  EXPECT_THAT([&] { read("some other file"); }, ThrowsMessage<Failure>(HasSubstr("not a Tessera backup")));
  EXPECT_THROW(read_all(dir.path()), Failure);
  EXPECT_THROW(read_all("/dev/null"), Failure);
}

TEST_F(BackupFile, IsPrivateAndAppearsOnlyWhenComplete) {
  const std::string earlier = write({entry(0, 1, "a", "1")});
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  {
    Writer abandoned(path, {}, true);
    append(abandoned, {entry(0, 1, "b", "2")});
  }
  EXPECT_EQ(support::read_file(path), earlier);
  EXPECT_EQ(std::distance(fs::directory_iterator(dir.path()), {}), 1);

  fs::create_symlink(path, dir.path() / "link");
  EXPECT_THROW(Writer(dir.path() / "link", {}), Failure);
  support::write_file(dir.path() / "secret", "not a backup");
  EXPECT_THROW(Writer(dir.path() / "secret", {}), Failure);
}

TEST_F(BackupFile, LeavesAFileThatAppearedWhileItWasWritten) {
  Writer first(path, {});
  const std::string other = write({entry(0, 1, "a", "1")});
  EXPECT_THROW(finish(first), Failure);
  EXPECT_EQ(support::read_file(path), other);

  Writer replacing(path, {}, true);
  support::write_file(path, "not a backup");
  EXPECT_THROW(finish(replacing), Failure);
  EXPECT_EQ(support::read_file(path), "not a backup");
}

TEST_F(BackupFile, OnlyTheNewestEntryOfEachSlotCounts) {
  write({entry(0, 1, "replaced", "old"), entry(1, 1, "deleted", "old"), entry(2, 1, "moved", "old"),
         entry(0, 2, "replaced", "new"), deletion(1, 2), deletion(2, 2), entry(3, 1, "moved", "new")});
  EXPECT_EQ(read_all(path), Contents({{"replaced", {"new", 0}}, {"moved", {"new", 0}}}));

  Writer writer(path, {}, true);
  append(writer, {entry(0, 9, "a", "old"), entry(1, 9, "b", "old")}, 1);
  append(writer, {entry(0, 1, "b", "new")}, 2);
  finish(writer);
  EXPECT_EQ(read_all(path), Contents({{"b", {"new", 0}}}));
}

TEST_F(BackupFile, MovesCarryEntriesOverSeveralResizes) {
  Writer writer(path, {}, true);
  const auto move = [&](uint64_t generation, const std::vector<Move>& moves) {
    BlockBuilder block = BlockBuilder::of(ShardId{0}, generation, moves);
    writer.append(block);
  };
  append(writer, {entry(0, 5, "stays", "old"), entry(0, 6, "stays", "new"), entry(1, 7, "left behind", "x")},
         1);
  append(writer, {entry(2, 8, "changes", "old"), entry(3, 9, "deleted", "x"), entry(4, 9, "left later", "x")},
         1);
  move(3, {{0, 1}, {2, 0}});
  move(3, {{3, 2}, {4, 9}});
  append(writer, {entry(0, 9, "changes", "new"), entry(3, 4, "joins", "x")}, 3);
  move(4, {{1, 3}, {0, 2}, {2, 1}, {3, 0}});
  append(writer, {deletion(1, 10)}, 4);
  finish(writer);
  EXPECT_EQ(read_all(path), (Contents{{"stays", {"new", 0}}, {"changes", {"new", 0}}, {"joins", {"x", 0}}}));
}

TEST_F(BackupFile, AnIntentCountsExactlyIfItsTransactionIsDecided) {
  const Word decided{1, 2};
  Entry anchor = entry(0, 1, "anchor", "paid");
  anchor.decisions = bytes_of(decided);
  Entry given = entry(1, 1, "given", "old");
  given.intent = {decided, {.value = "new"}};
  Entry taken = entry(2, 1, "taken", "old");
  taken.intent = {decided, {.state = State::kAbsent}};
  Entry undecided = entry(3, 1, "undecided", "old");
  undecided.intent = {{1, 3}, {.value = "new"}};
  write({given, taken, undecided, anchor});
  EXPECT_EQ(read_all(path),
            Contents({{"anchor", {"paid", 0}}, {"given", {"new", 0}}, {"undecided", {"old", 0}}}));
}

// Files 1 to 3 each have two points, at which the key's value is the point's time.
class BackupFolder : public testing::Test {
 protected:
  BackupFolder() {
    for (uint64_t number = 1; number <= 3; ++number) {
      Writer writer(path_of(number), {.kind = FileKind::kChanges, .follows = 2 * (number - 1)});
      for (const uint64_t time : {(2 * number) - 1, 2 * number}) {
        append(writer, {entry(0, time, "key", std::to_string(time))});
        writer.mark({time, static_cast<int64_t>(time)});
      }
      append(writer, {entry(0, 99, "key", "after the last point")});
      writer.finish();
    }
  }

  fs::path path_of(uint64_t number) const { return folder.path_of(number, FileKind::kChanges); }
  std::string value_at(int64_t time_ms) const {
    const std::unique_ptr<Image> image = open_image(dir.path(), time_ms);
    image->verify(1);
    std::string values;
    for (Block block; image->next(block);) {
      for (const Entry& each : block.entries) values += each.item.value;
    }
    return values;
  }

  support::TempDir dir;
  Folder folder{dir.path()};
};

TEST_F(BackupFolder, KeepsEveryPointThatIsWantedThroughMergesAndRemovals) {
  EXPECT_THROW(value_at(0), Failure);
  folder.merge(1, 1);
  folder.merge(2, 1);
  for (int64_t time = 1; time <= 6; ++time) EXPECT_EQ(value_at(time), std::to_string(time));
  folder.remove_files_before(3);
  EXPECT_THROW(value_at(1), Failure);
  for (int64_t time = 2; time <= 6; ++time) EXPECT_EQ(value_at(time), std::to_string(time));
  folder.remove_files_before(1000);
  EXPECT_EQ(folder.point_times(), (std::vector<int64_t>{4, 5, 6}));
  EXPECT_EQ(read_all(folder.path_of(2, FileKind::kWhole)), Contents({{"key", {"4", 0}}}));
}

TEST_F(BackupFolder, ALastFileThatStopsAnywhereRestoresToAPoint) {
  const std::string whole = support::read_file(path_of(3));
  const size_t first_point_end = Reader(path_of(3)).blocks()[1].offset;
  const size_t second_point_end = Reader(path_of(3)).blocks()[2].offset;
  for (size_t size = first_point_end; size < whole.size(); ++size) {
    support::write_file(path_of(3), whole.substr(0, size));
    EXPECT_EQ(value_at(1000), size < second_point_end ? "5" : "6");
  }
}

TEST_F(BackupFolder, AnEarlierFileThatIsShortOrMissingIsRefused) {
  fs::resize_file(path_of(2), Reader(path_of(2)).blocks()[1].offset);
  EXPECT_THROW(value_at(1000), Failure);
  EXPECT_EQ(value_at(3), "3");
  fs::remove(path_of(2));
  EXPECT_THROW(value_at(1000), Failure);
  EXPECT_THROW(read_all(path_of(1)), Failure);
}

}  // namespace
}  // namespace tessera::backup
