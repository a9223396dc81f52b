// Backups and restores of collections that have pages.
#include "backup/reader.h"
#include "backup/writer.h"
#include "collection/head.h"
#include "format/own_request.h"
#include "format/page_key.h"
#include "library/fixture.h"

namespace tessera {
namespace {

using testing::HasSubstr;

class Pages : public ApiTest {
 protected:
  // Returns the level that the collection has come to have.
  collection::Level fill(const std::string& key) {
    EXPECT_THAT(client.command("rpush", key, random_bytes(30'000, 1), random_bytes(30'000, 2)), is_ok());
    std::optional<collection::Level> level;
    EXPECT_TRUE(support::eventually([&] {
      // Any write takes up a merge that has failed.
      EXPECT_THAT(client.command("rpush", key, "more"), is_ok());
      const std::string head = client.get(key).value;
      const auto paged = collection::PagedHead::in(head);
      if (paged && !paged->levels.empty()) level = paged->levels.back();
      return level.has_value();
    }));
    return level.value_or(collection::Level{});
  }

  // Writes a backup with those entries of the cluster's, as `keeps` has changed them.
  std::string back_up_edited(const std::function<bool(backup::Entry&)>& keeps) const {
    const std::string whole = cluster.dir() / "whole";
    std::string file = cluster.dir() / "backup";
    EXPECT_EQ(cluster.tessera({"backup", whole, "--scan"}).code, 0);
    backup::Reader reader(whole);
    backup::Writer writer(file, 1, false);
    for (backup::Block block; reader.next(block);) {
      backup::BlockBuilder builder;
      for (backup::Entry& entry : block.entries) {
        if (keeps(entry)) builder.add(entry);
      }
      if (builder.entries() > 0) writer.append(builder);
    }
    writer.commit();
    return file;
  }
};

TEST_F(Pages, ThatAreLostFailEitherBackupWhichNamesTheirCollections) {
  fill("sound");
  const collection::Level level = fill("broken");
  const std::string page = key_of_page("broken", level.id, 0);
  ASSERT_THAT(client.call(allow_hidden(Request::erase(page))), is_ok());
  const std::string file = cluster.dir() / "backup";
  for (const support::Arguments& words : {support::Arguments{"backup", file}, {"backup", file, "--scan"}}) {
    const support::Ran refused = cluster.tessera(words);
    EXPECT_NE(refused.code, 0);
    EXPECT_THAT(refused.err, HasSubstr("cannot read [\"broken\"]"));
    EXPECT_FALSE(std::filesystem::exists(file));
  }
  ASSERT_THAT(client.erase("broken"), is_ok());
  EXPECT_THAT(cluster.tessera({"backup", file, "--scan"}).out, HasSubstr("backed up 1 keys"));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr(": 1 keys"));
  EXPECT_EQ(cluster.tessera({"backup", file, "--overwrite"}).code, 0);
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr(": 1 keys"));
}

TEST_F(Pages, ComeBackOnlyForAHeadThatNeedsThem) {
  std::map<std::string, std::string> pages;
  for (const char* key : {"replaced", "damaged", "deleted"}) pages[key] = key_of_page(key, fill(key).id, 0);
  const std::string file = cluster.dir() / "backup";
  ASSERT_EQ(cluster.tessera({"backup", file}).code, 0);
  const auto has_page = [&](const char* key) {
    return !client.call(allow_hidden(Request::get(pages[key]))).absent();
  };
  ASSERT_THAT(client.put("replaced", "text"), is_ok());
  ASSERT_THAT(client.erase("deleted"), is_ok());
  ASSERT_THAT(client.call(allow_hidden(Request::erase(pages["damaged"]))), is_ok());
  ASSERT_TRUE(support::eventually([&] { return !has_page("replaced") && !has_page("deleted"); }));

  EXPECT_THAT(cluster.tessera({"restore", file, "--keep-existing"}).out,
              HasSubstr("restored 1 keys, skipped 0 expired and 2 existing"));
  EXPECT_FALSE(has_page("replaced"));
  for (const char* key : {"damaged", "deleted"})
    EXPECT_EQ(open().command("lindex", key, 0).reply.bytes, random_bytes(30'000, 1)) << key;
  const std::string head = client.get("deleted").value;
  pages["deleted"] = key_of_page("deleted", collection::PagedHead(head).levels.back().id, 0);
  ASSERT_TRUE(has_page("deleted"));
  ASSERT_THAT(client.erase("deleted"), is_ok());
  EXPECT_TRUE(support::eventually([&] { return !has_page("deleted"); }))
      << "a restored page outlasts its head";
}

TEST_F(Pages, ThatAFileLacksAreNamedAndReplaceNothing) {
  for (const char* key : {"broken", "sound"}) fill(key);
  const std::string file = back_up_edited([](const backup::Entry& entry) {
    return name_in(entry.key) != "broken" || !is_page(entry.key) || tail_of(entry.key).number != 0;
  });
  for (const char* key : {"broken", "sound"}) ASSERT_THAT(client.put(key, "text"), is_ok());
  for (const char* flag : {"--check", "--overwrite"}) {
    const support::Ran ran = cluster.tessera({"restore", file, flag});
    EXPECT_NE(ran.code, 0);
    EXPECT_THAT(ran.err, HasSubstr("except for [\"broken\"]"));
  }
  EXPECT_EQ(client.get("broken").value, "text");
  EXPECT_EQ(open().command("lindex", "sound", 0).reply.bytes, random_bytes(30'000, 1));
}

TEST_F(Pages, OfAnExpiredHeadAreGoneAfterARestore) {
  fill("list");
  std::vector<std::string> pages;
  const std::string file = back_up_edited([&](backup::Entry& entry) {
    if (is_page(entry.key)) return true;
    entry.expires_at_ms = 1;
    const collection::PagedHead head(entry.value);
    for (const collection::Level& level : head.levels) pages.push_back(key_of_page("list", level.id, 0));
    return true;
  });
  ASSERT_FALSE(pages.empty());
  on_each_server(&support::LocalCluster::kill);
  on_each_server(&support::LocalCluster::start);
  ASSERT_EQ(cluster.tessera({"accept-loss", "--yes"}).code, 0);
  for (const char* flag : {"--without-archive", "--overwrite"}) {
    EXPECT_THAT(cluster.tessera({"restore", file, flag}).out, HasSubstr("1 expired"));
    for (const std::string& page : pages)
      EXPECT_TRUE(open().call(allow_hidden(Request::get(page))).absent()) << flag;
  }
}

// Each head has pages in both shards.
class PagesInParts : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* key : kKeys) {
      for (int i = 0; i < kLength; ++i)
        ASSERT_THAT(client.command("rpush", key, random_bytes(9000, i)), is_ok());
      ASSERT_TRUE(support::eventually([&] {
        EXPECT_THAT(client.command("lset", key, 0, "first"), is_ok());
        client.flush();
        const std::string stored = client.get(key).value;
        return oldest_level(key).pages > 20 && collection::PagedHead(stored).claims.empty();
      }));
    }
  }

  collection::Level oldest_level(const char* key) {
    const std::string stored = client.get(key).value;
    const auto head = collection::PagedHead::in(stored);
    return head && !head->levels.empty() ? head->levels.back() : collection::Level{};
  }

  support::Ran back_up() {
    // A dead node keeps its port reserved.
    cluster.start("archiver-0");
    cluster.kill("archiver-0");
    const std::string address = cluster.address("archiver-0");
    support::Process second(cluster.command({"backup", folder, "--part", "2/2", "--join", address}));
    const support::Ran first = cluster.tessera({"backup", folder, "--part", "1/2", "--listen", address});
    EXPECT_EQ(second.wait().code, 0);
    return first;
  }

  static constexpr std::array kKeys{"a{@0}", "b{@1}"};
  static constexpr int kLength = 60;
  const support::LocalCluster cluster{{"--memory", "256MiB", "--shards", "2"}};
  Client client{{cluster.config()}};
  const std::string folder = cluster.dir() / "backup/";
};

TEST_F(PagesInParts, ComeBackWithThePartThatHasTheirHead) {
  ASSERT_THAT(back_up().out, HasSubstr(" 1 keys"));
  for (const int part : {0, 1}) {
    for (const char* key : kKeys) std::ignore = client.erase(key);
    ASSERT_EQ(cluster
                  .tessera({"restore", folder, part == 0 ? "--keep-existing" : "--overwrite", "--part",
                            part == 0 ? "1/2" : "2/2"})
                  .code,
              0);
    EXPECT_EQ(Client({cluster.config()}).command("lrange", kKeys[part], 0, -1).reply.items.size(), kLength);
    EXPECT_TRUE(client.get(kKeys[1 - part]).absent());
  }
}

TEST_F(PagesInParts, ThatAreLostFailTheBackup) {
  for (const char* key : kKeys) {
    ASSERT_THAT(client.call(allow_hidden(Request::erase(key_of_page(key, oldest_level(key).id, 0)))),
                is_ok());
  }
  EXPECT_THAT(back_up().err, HasSubstr("cannot read [\"a{@0}\", \"b{@1}\"]"));
  EXPECT_THAT(cluster.tessera({"restore", "--check", folder}).err, HasSubstr("lacks a shard"));
}

// Pages lie in blocks, and their heads in the log, whose servers survive.
class LostPages : public testing::Test {
 protected:
  void run(const support::Arguments& words) const {
    const support::Ran ran = cluster.tessera(words);
    EXPECT_EQ(ran.code, 0) << words.front() << ": " << ran.err;
  }

  void grow(const std::string& key) {
    for (uint32_t i = 0; i < kLength; ++i)
      ASSERT_THAT(client.command("rpush", key, random_bytes(30'000, i)), is_ok());
    client.flush();
  }

  void lose_blocks() const {
    // They are held, so that they rebuild nothing between the deaths.
    for (const char* node : {"keeper-0", "keeper-1"}) cluster.stop(node);
    int killed = 0;
    for (const nlohmann::json status = cluster.status();
         const nlohmann::json& server : status.at("servers")) {
      if (server.at("homes") == 0 && server.at("standbys") == 0 && ++killed <= 3)
        cluster.restart(cluster.node_at(server.at("address")));
    }
    for (const char* node : {"keeper-0", "keeper-1"}) cluster.cont(node);
  }

  int64_t length_of(const char* key) const {
    const auto all = Client({cluster.config()}).command("lrange", key, 0, -1);
    EXPECT_THAT(all, is_ok()) << key;
    return std::ssize(all.reply.items);
  }

  static constexpr int kLength = 100;
  const support::LocalCluster cluster{{"--servers", "7", "--memory", "256MiB"}};
  Client client{{cluster.config()}};
};

TEST_F(LostPages, StopPushesAndTakeTheirCollectionBackToTheBackup) {
  const std::array keys{"mended", "paged", "small", "new", "put"};
  for (const char* key : {"mended", "paged"}) grow(key);
  for (const char* key : {"small", "put"}) ASSERT_THAT(client.command("rpush", key, "first"), is_ok());
  const std::string file = cluster.dir() / "backup";
  run({"backup", file});
  for (const char* key : std::span(keys).subspan(1)) grow(key);
  cluster.wait_for([](const nlohmann::json& status) { return status.at("log_bytes") == 0; });
  run({"tune", "--fold-age-ms", "3600000", "--open-chunk-ms", "60000"});
  for (const char* key : keys) ASSERT_THAT(client.command("rpush", key, "last"), is_ok());

  lose_blocks();
  run({"accept-loss", "--yes"});
  for (const char* key : keys) EXPECT_THAT(client.command("rpush", key, "late"), ended(TESSERA_LOST)) << key;
  ASSERT_THAT(client.put("put", "text"), is_ok());
  run({"restore", file, "--keep-existing", "--without-archive"});
  EXPECT_EQ(length_of("mended"), kLength + 1);
  EXPECT_EQ(length_of("paged"), kLength);
  EXPECT_EQ(length_of("small"), 1);
  EXPECT_EQ(length_of("new"), 0);
  EXPECT_EQ(client.get("put").value, "text");
  for (const char* key : {"mended", "paged"}) EXPECT_THAT(client.command("rpush", key, "next"), is_ok());
  run({"backup", file, "--overwrite"});
}

}  // namespace
}  // namespace tessera
