// A restore of a large collection is stopped before one of its writes, and meets other work there.
#include <thread>

#include "backup/failure.h"
#include "backup/origin.h"
#include "backup/restore.h"
#include "collection/head.h"
#include "config/config.h"
#include "format/page_key.h"
#include "library/fixture.h"

namespace tessera::backup {
namespace {

using testing::HasSubstr;

// A restore reads each page and each head again just before it writes that. Only the first time counts.
class Watched final : public Source {
 public:
  Watched(Source& all, std::function<void(uint64_t write)> before) : all_(all), before_(std::move(before)) {}

  uint64_t file_bytes() const override { return all_.file_bytes(); }
  Source* pages_of_all_parts() override { return nullptr; }
  bool next(Block& block) override {
    if (!all_.next(block)) return false;
    block.reread = [this, number = blocks_++, reread = block.reread](uint64_t offset, MutableBytes into) {
      if (read_.emplace(number, offset).second) before_(read_.size() - 1);
      reread(offset, into);
    };
    return true;
  }

 private:
  Source& all_;
  std::function<void(uint64_t)> before_;
  uint64_t blocks_ = 0;
  std::set<std::pair<uint64_t, uint64_t>> read_;
};

class Copies : public ApiTest {
 protected:
  static constexpr int kLength = 160;

  // It finds the number of the last write, which is that of the head.
  void SetUp() override {
    push(client, kLength);
    ASSERT_TRUE(support::eventually([&] {
      EXPECT_THAT(client.command("lset", "list", 0, random_bytes(4000, 0)), is_ok());
      client.flush();
      const std::string stored = client.get("list").value;
      const auto head = collection::PagedHead::in(stored);
      return head && head->claims.empty() && count_pages(levels()) > 70;
    }));
    ASSERT_EQ(cluster.tessera({"backup", file, "--scan"}).code, 0);
    restore_to(cluster, [&](uint64_t write) { last_write = write; });
    ASSERT_GT(last_write, 70);
  }

  static void push(Client& to, int count) {
    for (int i = 0; i < count; ++i) ASSERT_THAT(to.command("rpush", "list", random_bytes(4000, i)), is_ok());
    to.flush();
  }

  std::vector<collection::Level> levels() {
    const std::string stored = client.get("list").value;
    const auto head = collection::PagedHead::in(stored).value_or(collection::PagedHead());
    return {head.levels.begin(), head.levels.end()};
  }

  static uint64_t count_pages(const std::vector<collection::Level>& levels) {
    uint64_t pages = 0;
    for (const collection::Level& level : levels) pages += level.pages;
    return pages;
  }

  static ClientSettings settings_of(const support::LocalCluster& target) {
    std::string error;
    return load_config(target.config(), error).value_or(Config()).client;
  }

  void restore_to(const support::LocalCluster& target, const std::function<void(uint64_t)>& before) const {
    Origin origin({file}, [] { return Secret(); });
    origin.verify({}, {}, 1);
    Watched source(origin.source(), before);
    Restored tally;
    restore(settings_of(target), source, 1, true, false, tally);
  }

  static void expect_whole(const support::LocalCluster& target) {
    const auto all = Client({target.config()}).command("lrange", "list", 0, -1);
    ASSERT_THAT(all, is_ok());
    ASSERT_EQ(all.reply.items.size(), kLength);
    for (int i = 0; i < kLength; ++i) ASSERT_TRUE(all.reply.items[i].bytes == random_bytes(4000, i)) << i;
  }

  // The first page, one that comes when others have been written, the last, and the head.
  void at_each_stage(const std::function<void()>& act) {
    for (const uint64_t stop : {uint64_t{0}, uint64_t{68}, last_write - 1, last_write}) {
      SCOPED_TRACE(stop);
      restore_to(cluster, [&](uint64_t write) {
        if (write == stop) act();
      });
      expect_whole(cluster);
    }
  }

  const std::string file = cluster.dir() / "backup";
  uint64_t last_write = 0;
};

TEST_F(Copies, ThatStopLeaveTheKeyAsItWasAndCanBeRepeated) {
  for (uint64_t stop = 0; stop <= last_write; ++stop) {
    SCOPED_TRACE(stop);
    ASSERT_THAT(client.put("list", "text"), is_ok());
    const auto fail = [&](uint64_t write) {
      if (write == stop) throw Failure(TESSERA_UNAVAILABLE, "interrupted");
    };
    EXPECT_THROW(restore_to(cluster, fail), Failure);
    EXPECT_EQ(client.get("list").value, "text");
    restore_to(cluster, [](uint64_t) {});
    expect_whole(cluster);
  }
}

TEST_F(Copies, OutlastADeleteAndItsSweep) {
  at_each_stage([&] {
    const std::string page = key_of_page("list", levels().back().id, 0);
    ASSERT_THAT(client.erase("list"), is_ok());
    EXPECT_TRUE(support::eventually([&] { return client.call(allow_hidden(Request::get(page))).absent(); }));
  });
}

TEST_F(Copies, OutlastMerges) {
  at_each_stage([&] { push(client, 2 * kLength); });
}

TEST_F(Copies, OutlastARepeatThatOvertakesThem) {
  at_each_stage([&] { restore_to(cluster, [](uint64_t) {}); });
}

TEST_F(Copies, AreWholeOrAbsentInABackup) {
  const std::string second = cluster.dir() / "second";
  for (const uint64_t stop : {uint64_t{68}, last_write}) {
    ASSERT_THAT(client.erase("list"), is_ok());
    restore_to(cluster, [&](uint64_t write) {
      if (write != stop) return;
      EXPECT_EQ(cluster.tessera({"backup", second, "--overwrite"}).code, 0);
      EXPECT_THAT(cluster.tessera({"restore", "--check", second}).out, HasSubstr(": 0 keys"));
    });
  }
}

TEST_F(Copies, TakeNewIdsAndFreeTheFormerPages) {
  const std::vector<collection::Level> former = levels();
  restore_to(cluster, [](uint64_t) {});
  for (const collection::Level& level : former) {
    EXPECT_EQ(std::ranges::count(levels(), level.id, &collection::Level::id), 0);
    EXPECT_TRUE(client.call(allow_hidden(Request::get(key_of_page("list", level.id, 0)))).absent());
  }
}

TEST_F(Copies, AreMendedByTheirOriginal) {
  ASSERT_THAT(client.call(allow_hidden(Request::erase(key_of_page("list", levels().back().id, 0)))), is_ok());
  EXPECT_THAT(cluster.tessera({"restore", file, "--keep-existing"}).out, HasSubstr("1 existing"));
  expect_whole(cluster);
}

TEST_F(Copies, ReachTheArchiveBeforeTheirHead) {
  const support::LocalCluster archived({"--memory", "256MiB", "--archive"});
  std::atomic<bool> is_paused = false;
  std::jthread waker;
  restore_to(archived, [&](uint64_t write) {
    EXPECT_FALSE(write == last_write && is_paused);
    if (write + 1 != last_write) return;
    is_paused = true;
    archived.stop("archiver-0");
    waker = std::jthread([&] {
      std::this_thread::sleep_for(500ms);
      is_paused = false;
      archived.cont("archiver-0");
    });
  });
  expect_whole(archived);
}

}  // namespace
}  // namespace tessera::backup
