// The secret is changed under load, by the steps of docs/security.md.
#include "faults/story.h"
#include "memd/running_server.h"
#include "net/service.h"

namespace tessera::faults {
namespace {

TEST(Secret, ChangesUnderLoadWithNoFailedRequest) {
  Story story;
  story.store_in_stripes();
  story.start_load();
  const std::string file = story.cluster.dir() / "secret";
  const std::string old = net::read_secret(file);
  const std::string next = "the second secret of this cluster";
  const json before = story.cluster.status();
  const std::string server = before["servers"][0]["address"];
  net::Loop loop;
  memserver::Caller leaver(loop, server, old);
  ASSERT_TRUE(leaver.ping());
  EXPECT_FALSE(memserver::Caller(loop, server, next).ping());

  const std::array steps{old + "\naccept " + next, next + "\r\naccept " + old + "\r\n"};
  for (const std::string& text : steps) {
    support::write_file(file, text);
    story.tessera({"check-secret"});
    for (const std::string& secret : {old, next}) EXPECT_TRUE(memserver::Caller(loop, server, secret).ping());
    EXPECT_TRUE(leaver.ping());
  }
  support::write_file(file, next);
  EXPECT_TRUE(support::eventually([&] { return !leaver.ping(); }));
  EXPECT_FALSE(memserver::Caller(loop, server, old).ping());
  story.work();

  // Keepers that never knew the old secret can read etcd, and fail a server over.
  story.testbed.wait_until_healed();
  for (const std::string& keeper : story.testbed.keepers()) story.cluster.restart(keeper);
  story.cluster.restart(story.testbed.roles().home);
  story.work();
  story.testbed.wait_until_healed();
  story.expect_promises_kept();
}

}  // namespace
}  // namespace tessera::faults
