// Backups and restores of collections that have pages.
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
  EXPECT_EQ(cluster.tessera({"backup", file, "--overwrite"}).code, 0);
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
  ASSERT_THAT(client.erase("deleted"), is_ok());
  EXPECT_TRUE(support::eventually([&] { return !has_page("deleted"); }))
      << "a restored page outlasts its head";
}

}  // namespace
}  // namespace tessera
