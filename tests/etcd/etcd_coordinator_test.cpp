// The Coordinator's contract, against real etcd processes.
#include "etcd/etcd_coordinator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include <csignal>

#include "etcd/fixture.h"
#include "metrics/endpoint.h"
#include "support/process.h"

namespace tessera::keeper {
namespace {

using support::eventually;
using ::testing::HasSubstr;

Task<> commit_and_forget(Coordinator& coordinator, std::string key) {
  std::ignore = co_await coordinator.commit(key, "v", "");
  ADD_FAILURE() << "a destroyed task was resumed";
}

TEST_F(Etcd, CommitsOnlyOverTheExpectedValueAndKeepsBytes) {
  start(1);
  std::string bytes;
  for (int byte = 0; byte < 256; ++byte) bytes += static_cast<char>(byte);
  ASSERT_TRUE(loop.run(etcd->commit("view/1/", bytes, "")));
  EXPECT_FALSE(loop.run(etcd->commit("view/1/", "late", "")));
  EXPECT_THAT(etcd->last_error(), HasSubstr("has changed"));
  EXPECT_FALSE(loop.run(etcd->commit("view/2/", "absent", bytes)));
  EXPECT_FALSE(loop.run(etcd->commit("view/1/", "other", bytes.substr(1))));
  ASSERT_TRUE(loop.run(etcd->commit("view/10/", "", "")));

  ASSERT_EQ(list("view/1/").size(), 1);
  EXPECT_EQ(list("view/1/")[0].value, bytes);
  ASSERT_TRUE(loop.run(etcd->commit("view/1/", "next", bytes)));
  const auto all = list("view/");
  ASSERT_EQ(all.size(), 2);
  EXPECT_EQ(all[0].value, "next");
  EXPECT_EQ(all[1].key, "view/10/");

  config.etcd_prefix = "other/";
  EXPECT_TRUE(loop.run(EtcdCoordinator(loop, config).list("")).value().empty());
}

TEST_F(Etcd, CompactsItsHistoryAndKeepsTheLatestValues) {
  start(1);
  ASSERT_TRUE(loop.run(etcd->transact({.puts = {{"k/old", "a"}}})));
  ASSERT_TRUE(loop.run(etcd->transact({.puts = {{"k/new", "b"}}})));
  const int64_t revision = list("k/new").at(0).revision;
  EXPECT_TRUE(loop.run(etcd->compact(revision)));
  EXPECT_FALSE(loop.run(etcd->compact(revision - 1)));
  EXPECT_THAT(etcd->last_error(), HasSubstr("compacted"));
  EXPECT_EQ(list("k/").size(), 2);
}

TEST_F(Etcd, LeavesTheHistoryOfASharedEtcdAlone) {
  start(1);
  for (const char* prefix : {"a/", "tessera", "tessera0", "z/"}) {
    config.etcd_prefix = prefix;
    EtcdCoordinator neighbour(loop, config);
    ASSERT_TRUE(loop.run(neighbour.transact({.puts = {{"", "a"}}})));
    ASSERT_TRUE(loop.run(etcd->transact({.puts = {{"k", "b"}}})));
    const int64_t revision = list("k").at(0).revision;
    EXPECT_FALSE(loop.run(etcd->compact(revision))) << prefix;
    ASSERT_TRUE(loop.run(neighbour.transact({.erases = {""}})));
    // etcd refuses to compact at one revision twice.
    EXPECT_TRUE(loop.run(etcd->compact(revision))) << prefix << ": " << etcd->last_error();
  }
}

TEST_F(Etcd, MakesAllOfATransactionsChangesOrNone) {
  start(1);
  ASSERT_TRUE(loop.run(etcd->transact({.puts = {{"k/1", "a"}, {"k/10", "b"}, {"k/2", "c"}}})));
  Coordinator::Transaction change{.expects = {{"k/1", "a"}, {"k/3", ""}, {"k/2", "stale"}},
                                  .puts = {{"k/2", "d"}, {"k/3", "e"}},
                                  .erases = {"k/1", "k/absent"}};
  const auto contents = [&] {
    std::string text;
    for (const auto& entry : list("k/")) text += entry.key + "=" + entry.value + " ";
    return text;
  };
  EXPECT_FALSE(loop.run(etcd->transact(change)));
  EXPECT_EQ(contents(), "k/1=a k/10=b k/2=c ");
  change.expects.back().value = "c";
  EXPECT_TRUE(loop.run(etcd->transact(change)));
  EXPECT_EQ(contents(), "k/10=b k/2=d k/3=e ");
}

// The simulator's etcd checks the same limits.
TEST_F(Etcd, RefusesMoreThan128ChangesAndTwoOfOneKey) {
  start(1);
  Coordinator::Transaction large;
  for (int key = 0; key < 128; ++key) {
    large.expects.push_back({"absent" + std::to_string(key), ""});
    large.puts.push_back({std::to_string(key), "v"});
  }
  EXPECT_TRUE(loop.run(etcd->transact(large)));
  large.erases.emplace_back("one more");
  EXPECT_FALSE(loop.run(etcd->transact(large)));
  EXPECT_THAT(etcd->last_error(), HasSubstr("too many operations"));
  EXPECT_FALSE(loop.run(etcd->transact({.puts = {{"k", "v"}}, .erases = {"k"}})));
  EXPECT_THAT(etcd->last_error(), HasSubstr("duplicate key"));
}

TEST_F(Etcd, AnnouncesWithoutWritingAgainAndAfterALapse) {
  start(1);
  ASSERT_TRUE(loop.run(etcd->announce("k/a", "1", 60s)));
  const int64_t revision = list("k/").at(0).revision;
  ASSERT_TRUE(loop.run(etcd->announce("k/a", "1", 60s)));
  EXPECT_EQ(list("k/").at(0).revision, revision);
  ASSERT_TRUE(loop.run(etcd->announce("k/a", "2", 60s)));
  EXPECT_EQ(list("k/").at(0).value, "2");
  ASSERT_TRUE(loop.run(etcd->withdraw()));
  EXPECT_TRUE(list("k/").empty());

  ASSERT_TRUE(loop.run(etcd->announce("k/a", "2", 1500ms)));
  ASSERT_TRUE(eventually([&] { return list("k/").empty(); }));
  ASSERT_TRUE(loop.run(etcd->announce("k/a", "2", 60s)));
  EXPECT_EQ(list("k/").at(0).value, "2");
}

TEST_F(Etcd, AnnouncesAgainWhenItsKeyWasChangedUnderALiveLease) {
  start(1);
  ASSERT_TRUE(loop.run(etcd->announce("k/a", "new", 60s)));
  ASSERT_TRUE(loop.run(etcd->transact({.puts = {{"k/a", "stale"}}})));
  ASSERT_EQ(list("k/").at(0).value, "stale");
  ASSERT_TRUE(loop.run(etcd->announce("k/a", "new", 60s)));
  EXPECT_EQ(list("k/").at(0).value, "new");
}

TEST_F(Etcd, GivesUpOnAFrozenEtcdAndDropsAbandonedCalls) {
  start(1);
  members[0].signal(SIGSTOP);
  // A stop takes effect a moment after the signal.
  ASSERT_TRUE(eventually([&] { return !loop.run(etcd->list("")); }));
  EXPECT_THAT(etcd->last_error(), HasSubstr("etcd"));
  {
    Scope scope;
    scope.spawn(commit_and_forget(*etcd, "sent"));
  }
  members[0].signal(SIGCONT);
  ASSERT_TRUE(eventually([&] { return loop.run(etcd->list("")).has_value(); }));
}

TEST_F(Etcd, MovesOnFromAFrozenOrDeadMemberAndFailsWithoutAQuorum) {
  start(3);
  ASSERT_TRUE(loop.run(etcd->commit("k", "v", "")));
  for (support::Process& member : members) {
    member.signal(SIGSTOP);
    for (int call = 0; call < 3; ++call) {
      ASSERT_TRUE(eventually([&] { return loop.run(etcd->announce("a", std::to_string(call), 60s)); }));
    }
    member.signal(SIGCONT);
  }
  members[0].signal(SIGKILL);
  members[0].wait();
  ASSERT_TRUE(eventually([&] { return loop.run(etcd->list("k")).has_value(); }));
  members[1].signal(SIGKILL);
  members[1].wait();
  EXPECT_FALSE(loop.run(etcd->list("k")));
}

TEST_F(Etcd, NoCallFailsWhileAFollowerOrTheLeaderIsFrozen) {
  start(3);
  std::string last;
  for (support::Process& member : members) {
    member.signal(SIGSTOP);
    // An election may refuse calls for a moment.
    ASSERT_TRUE(eventually([&] { return loop.run(etcd->transact({.puts = {{"other", "v"}}})); }));
    for (int call = 0; call < 10; ++call) {
      ASSERT_TRUE(loop.run(etcd->commit("k", last + "x", last))) << etcd->last_error();
      last += "x";
    }
    member.signal(SIGCONT);
  }
}

TEST_F(Etcd, ACommitThatIsSentTwiceSucceeds) {
  start(1);
  ASSERT_TRUE(loop.run(etcd->commit("k", "v", "")));
  EXPECT_TRUE(loop.run(etcd->commit("k", "v", "")));
  EXPECT_EQ(list("k").at(0).revision, 2);
}

TEST_F(Etcd, ATrialCommitChangesNothingAndFailsOnceEtcdIsFull) {
  launch(1, {"--quota-backend-bytes=4000000"});
  connect();
  ASSERT_TRUE(loop.run(etcd->could_commit()));
  ASSERT_TRUE(loop.run(etcd->commit("k", "v", "")));
  EXPECT_EQ(list("").at(0).revision, 2);
  ASSERT_TRUE(
      eventually([&] { return !loop.run(etcd->transact({.puts = {{"k", std::string(500'000, 'v')}}})); }));
  EXPECT_TRUE(eventually([&] { return !loop.run(etcd->could_commit()); }));
  EXPECT_TRUE(loop.run(etcd->list("k")));
}

TEST_F(Etcd, TellsHowFullItsHistoryHasMadeIt) {
  start(1);
  const auto used_bytes = [&] { return loop.run(etcd->usage()).value().used_bytes; };
  EXPECT_EQ(loop.run(etcd->usage()).value().quota_bytes, 2 * kGiB);
  for (int i = 0; i < 5; ++i)
    ASSERT_TRUE(loop.run(etcd->transact({.puts = {{"k", std::string(500'000, 'v')}}})));
  EXPECT_TRUE(eventually([&] { return used_bytes() > 2'500'000; }));
}

TEST_F(Etcd, OnlyARecordOfProgressThatAnotherSecretHasSealedIsReplaced) {
  start(1);
  const std::string record = std::string(kProgressPrefix) + "counts";
  Config former = config;
  former.client.secret = std::string("another secret");
  ASSERT_TRUE(loop.run(EtcdCoordinator(loop, former).transact({.puts = {{record, "a"}, {"view/0/", "a"}}})));
  EXPECT_FALSE(loop.run(etcd->commit("view/0/", "b", "")));
  EXPECT_TRUE(loop.run(etcd->commit(record, "b", "")));
  EXPECT_FALSE(loop.run(etcd->commit(record, "c", "")));
  EXPECT_EQ(list(kProgressPrefix).at(0).value, "b");
}

TEST_F(Etcd, RefusesAddressesOfSeparateEtcds) {
  start(1);
  const std::string first = config.etcd.front();
  config.etcd.clear();
  start(1);
  config.etcd.push_back(first);
  etcd.emplace(loop, config);
  EXPECT_FALSE(loop.run(etcd->commit("k", "v", "")));
  for (const std::string& address : std::vector(config.etcd)) {
    config.etcd = {address};
    EXPECT_TRUE(loop.run(EtcdCoordinator(loop, config).list("")).value().empty());
  }
}

TEST_F(Etcd, SaysWhyAnEndpointIsOfNoUse) {
  const metrics::Endpoint not_etcd("127.0.0.1:0", [](metrics::Page&) {}, [] { return std::nullopt; });
  config.etcd = {ports.pick(), not_etcd.address()};
  etcd.emplace(loop, config);
  EXPECT_FALSE(loop.run(etcd->list("")));
  EXPECT_THAT(etcd->last_error(), HasSubstr(config.etcd[0] + ": cannot connect"));
  EXPECT_THAT(etcd->last_error(), HasSubstr(config.etcd[1] + ": the answer (HTTP 405) is not etcd's"));
}

// Gives fixed replies, in forms that the installed etcd does not.
class ScriptedEtcd : public Etcd {
 protected:
  ~ScriptedEtcd() override {
    etcd.reset();
    server.stop();
  }

  void reply(const std::string& path, int status, const std::string& body) {
    server.Post(path, [=](const httplib::Request&, httplib::Response& response) {
      response.status = status;
      response.set_content(body, "application/json");
    });
  }

  void serve() {
    reply("/v3/kv/range", 200, R"({"header":{}})");
    config.etcd = {"127.0.0.1:" + std::to_string(server.bind_to_any_port("127.0.0.1"))};
    thread = std::jthread([this] { server.listen_after_bind(); });
    ASSERT_TRUE(eventually([&] { return server.is_running(); }));
    etcd.emplace(loop, config);
  }

  httplib::Server server;
  std::jthread thread;
};

TEST_F(ScriptedEtcd, QuotesErrorsInTheFormOfVersion36) {
  reply("/v3/kv/txn", 429, R"({"code":8, "message":"etcdserver: mvcc: database space exceeded"})");
  reply("/v3/lease/grant", 200, R"({"header":{}, "ID":"7", "TTL":"2"})");
  reply("/v3/kv/put", 404, R"({"code":5, "message":"etcdserver: requested lease not found"})");
  serve();
  EXPECT_FALSE(loop.run(etcd->commit("k", "v", "")));
  EXPECT_THAT(etcd->last_error(), HasSubstr("database space exceeded"));
  EXPECT_FALSE(loop.run(etcd->announce("k", "v", 2s)));
  EXPECT_THAT(etcd->last_error(), HasSubstr("lease not found"));
}

TEST_F(ScriptedEtcd, TakesARenewalWhoseStreamThenEndsWithAnError) {
  reply("/v3/lease/grant", 200, R"({"header":{}, "ID":"7", "TTL":"2"})");
  reply("/v3/kv/put", 200, R"({"header":{}})");
  reply("/v3/lease/keepalive", 200,
        R"({"result":{"header":{}, "ID":"7", "TTL":"2"}})"
        "\n"
        R"({"error":{"code":1, "message":"context canceled"}})");
  serve();
  ASSERT_TRUE(loop.run(etcd->announce("k", "v", 2s)));
  EXPECT_TRUE(loop.run(etcd->announce("k", "v", 2s))) << etcd->last_error();
}

}  // namespace
}  // namespace tessera::keeper
