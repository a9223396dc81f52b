// What a restore and an archiver refuse.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include "archive/pipe.h"
#include "net/loop.h"
#include "support/local_cluster.h"

namespace tessera::archiver {
namespace {

using testing::HasSubstr;

TEST(ARestore, TakesNoKeyBackForAnEmptyPrefix) {
  const support::LocalCluster cluster({"--memory", "256MiB", "--shards", "1"});
  const std::string backup = cluster.dir() / "backup";
  ASSERT_EQ(cluster.tessera({"backup", backup}).code, 0);
  ASSERT_EQ(cluster.tessera({"put", "inventory:bo", "sword"}).code, 0);
  EXPECT_EQ(cluster.tessera({"restore", backup, "--overwrite", "--prefix", ""}).code, 2);
  EXPECT_EQ(cluster.tessera({"get", "inventory:bo"}).out, "sword");
  EXPECT_EQ(cluster.tessera({"restore", backup, "--overwrite", "--all"}).code, 0);
  EXPECT_EQ(cluster.tessera({"get", "inventory:bo"}).code, 1);
}

TEST(ARestore, KeepsLittleOfAnEndlessInputThatIsNoBackup) {
  const support::Ran ran =
      support::run({"/bin/sh", "-c", R"(ulimit -f 8192; exec "$0" restore --check - < /dev/zero)",
                    support::program("tessera")});
  EXPECT_THAT(ran.err, HasSubstr("is not a Tessera backup"));
}

TEST(APipe, DropsAPeerThatTricklesItsProof) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const net::Descriptor peer(ends[0]);
  net::Loop loop;
  const Secret secret;
  Pipe pipe(loop, secret, Side::kCallee,
            [&](StreamEvents& events) { return loop.adopt(net::Descriptor(ends[1]), events); });
  Timer drip(loop, [&] {
    ::send(peer.get(), "x", 1, MSG_NOSIGNAL);
    drip.after(20ms);
  });
  drip.soon();
  EXPECT_FALSE(loop.run(pipe.receive(300ms)));
  EXPECT_EQ(pipe.fault(), LinkFault::kSilent);
}

}  // namespace
}  // namespace tessera::archiver
