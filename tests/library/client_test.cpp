// Opening a client, and the ways to drive one.
#include <poll.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <numeric>
#include <set>
#include <thread>

#include "library/fixture.h"

namespace tessera {
namespace {

using Clients = ApiTest;
using testing::HasSubstr;

TEST(Opening, AFailureIsTheAnswerToEveryCall) {
  const support::TempDir dir;
  Client client({.config_path = dir.path() / "none.toml"});
  EXPECT_EQ(client.open_status(), TESSERA_INVALID);
  EXPECT_THAT(client.last_error(), HasSubstr("none.toml"));
  EXPECT_THAT(client.put("k", "v").message, HasSubstr("none.toml"));
  EXPECT_EQ(client.submit(Request::get("k")), TESSERA_INVALID);
  EXPECT_TRUE(client.poll(Client::kWhileInFlight).empty());
}

TEST_F(Clients, OpeningNamesAWrongSecretAndADeadCluster) {
  // The cluster's own secret file must stay as it is, because its servers follow it.
  const support::TempDir dir;
  std::filesystem::copy(cluster.config(), dir.path());
  support::write_file(dir.path() / "secret", std::string(64, 'x'));
  const Client denied({.config_path = dir.path() / "cluster.toml"});
  EXPECT_EQ(denied.open_status(), TESSERA_DENIED);
  EXPECT_THAT(denied.last_error(), HasSubstr("secret"));
  on_each_server(&support::LocalCluster::kill);
  EXPECT_EQ(open().open_status(), TESSERA_UNAVAILABLE);
}

// A process with that many descriptors to spare has enough for some of what a client needs, and not for all.
TEST_F(Clients, OpeningBlamesNoServerForAShortageOfDescriptors) {
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  int failures = 0;
  for (int spare = 0; spare < 8; ++spare) {
    const rlimit few{.rlim_cur = static_cast<rlim_t>(net::Descriptor(::dup(STDERR_FILENO)).get() + spare),
                     .rlim_max = usual.rlim_max};
    ::setrlimit(RLIMIT_NOFILE, &few);
    const Client starved = open();
    ::setrlimit(RLIMIT_NOFILE, &usual);
    if (starved.is_open()) continue;
    ++failures;
    EXPECT_THAT(starved.last_error(),
                testing::AnyOf(HasSubstr("descriptors"), HasSubstr(std::strerror(EMFILE))));
  }
  EXPECT_GE(failures, 3);
}

TEST_F(Clients, ARequestBlamesNoServerForAShortageOfDescriptors) {
  ASSERT_THAT(client.put("k", "v"), is_ok());
  on_each_server(&support::LocalCluster::stop);
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{.rlim_cur = 0, .rlim_max = usual.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  // The client gives up its silent connections, and then cannot open new ones.
  const Answer get = client.call(Request::get("k").timeout(3s));
  const Answer put = client.call(Request::put("k", "w").timeout(300ms));
  ::setrlimit(RLIMIT_NOFILE, &usual);
  on_each_server(&support::LocalCluster::cont);
  EXPECT_THAT(get.message, HasSubstr("descriptors"));
  EXPECT_THAT(put.message, HasSubstr("descriptors"));
  EXPECT_EQ(client.get("k").value, "v");
}

// Each test runs with and without the I/O thread.
class Driving : public ApiTest, public testing::WithParamInterface<bool> {
 protected:
  Driving() { client = open({.io_thread = GetParam()}); }
};
INSTANTIATE_TEST_SUITE_P(IoThread, Driving, testing::Bool());

TEST_P(Driving, WritesToOneKeyKeepTheirOrderAndSubmitCopies) {
  for (int i = 0; i < 1000; ++i) {
    ASSERT_EQ(client.submit(Request::put("last", std::to_string(i)).tag(i)), TESSERA_OK);
    ASSERT_EQ(client.submit(Request::increment("count").tag(1000 + i)), TESSERA_OK);
  }
  auto answers = drain(client);
  ASSERT_EQ(answers.size(), 2000);
  for (int i = 0; i < 1000; ++i) {
    EXPECT_THAT(answers[i], is_ok());
    EXPECT_EQ(answers[1000 + i].counter, i + 1);
  }
  EXPECT_EQ(client.get("last").value, "999");

  const tessera_stats stats = client.stats();
  EXPECT_EQ(stats.writes, 2000);
  EXPECT_EQ(stats.reads, 1);
  EXPECT_EQ(stats.failed + stats.unknown, 0);
  EXPECT_EQ(std::reduce(std::begin(stats.write_latency), std::end(stats.write_latency)), 2000);
}

TEST_P(Driving, BlockingCallsKeepTheResultsOfSubmittedRequests) {
  const std::array<std::string, 2> values{"x", random_bytes(5000, 1)};
  ASSERT_THAT(client.put("k0", values[0]), is_ok());
  ASSERT_THAT(client.put("k1", values[1]), is_ok());
  for (uint64_t tag = 0; tag < 600; ++tag) {
    ASSERT_EQ(client.submit(Request::get("k" + std::to_string(tag % 2)).tag(tag)), TESSERA_OK);
  }
  ASSERT_EQ(client.submit(Request::increment("k0").tag(600)), TESSERA_OK);
  ASSERT_EQ(client.submit(Request::scan("k").with_values().count(UINT32_MAX).tag(601)), TESSERA_OK);
  for (int i = 1; i <= 50; ++i) ASSERT_EQ(client.increment("n").counter, i);
  EXPECT_EQ(client.stats().in_flight, 602);
  EXPECT_EQ(client.poll_due(), 0us);

  Client moved = std::move(client);
  auto answers = drain(moved);
  ASSERT_EQ(answers.size(), 602);
  for (uint64_t tag = 0; tag < 600; ++tag) EXPECT_TRUE(answers[tag].value == values[tag % 2]);
  EXPECT_THAT(answers[600].message, HasSubstr("integer"));
  EXPECT_THAT(answers[601], is_ok());
}

TEST_P(Driving, BlockingCallsLeaveTheLastPollsResultsAsTheyWere) {
  constexpr int kKeys = 100;
  const auto value_of = [](uint64_t key) { return random_bytes(60'000, key); };
  for (int key = 0; key < kKeys; ++key) ASSERT_THAT(client.put(std::to_string(key), value_of(key)), is_ok());
  for (int key = 0; key < kKeys; ++key)
    ASSERT_EQ(client.submit(Request::get(std::to_string(key)).tag(key)), TESSERA_OK);
  std::set<uint64_t> seen;
  while (client.stats().in_flight > 0) {
    for (const tessera_result& result : client.poll(Client::kWhileInFlight)) {
      const uint64_t key = result.tag;
      const Request copy = Request::put("copy", view_of(result.value));
      // More than the client takes at once, so that the call polls before it has submitted them all.
      for (const Answer& answer : client.call_all(std::vector(key % 20 == 0 ? 100 : 1, copy)))
        ASSERT_THAT(answer, is_ok());
      ASSERT_TRUE(client.get("copy").value == value_of(key)) << key;
      ASSERT_TRUE(result.tag == key && view_of(result.value) == value_of(key)) << key;
      seen.insert(key);
    }
  }
  EXPECT_EQ(seen.size(), kKeys);
}

TEST_P(Driving, ABlockingCallThatIsHeldBackEndsByItsOwnTimeout) {
  client = open({.timeout = 1h, .max_in_flight = 8, .io_thread = GetParam()});
  on_each_server(&support::LocalCluster::stop);
  while (client.submit(Request::put("early", "v")) == TESSERA_OK) continue;
  EXPECT_THAT(client.call(Request::put("late", "v").timeout(50ms)), ended(TESSERA_UNAVAILABLE));
  on_each_server(&support::LocalCluster::cont);
  EXPECT_TRUE(client.get("late").absent());
}

TEST_P(Driving, AnOpenInTheBackgroundHoldsRequestsUntilTheServersAnswer) {
  on_each_server(&support::LocalCluster::stop);
  client = open({.timeout = 60s, .io_thread = GetParam(), .open_in_background = true});
  ASSERT_TRUE(client.is_open());
  EXPECT_NE(client.open_status(), TESSERA_OK);
  for (uint64_t tag = 1; tag <= 3; ++tag)
    ASSERT_EQ(client.submit(Request::increment("n").tag(tag)), TESSERA_OK);
  EXPECT_THAT(client.call(Request::put("late", "v").timeout(20ms)), ended(TESSERA_UNAVAILABLE));
  EXPECT_EQ(client.flush(10ms), 3);

  on_each_server(&support::LocalCluster::cont);
  for (int64_t answered = 0; answered < 3; std::this_thread::sleep_for(50ms)) {
    for (const tessera_result& result : client.poll()) {
      EXPECT_EQ(result.counter, result.tag) << result.message;
      ++answered;
    }
  }
  EXPECT_EQ(client.open_status(), TESSERA_OK);
  EXPECT_THAT(client.get("late"), ended(TESSERA_ABSENT));
}

TEST_P(Driving, AnOpenInTheBackgroundNamesAWrongSecret) {
  const support::TempDir dir;
  std::filesystem::copy(cluster.config(), dir.path());
  support::write_file(dir.path() / "secret", std::string(64, 'x'));
  Client denied(
      {.config_path = dir.path() / "cluster.toml", .io_thread = GetParam(), .open_in_background = true});
  EXPECT_THAT(denied.get("k"), ended(TESSERA_DENIED));
  EXPECT_EQ(denied.open_status(), TESSERA_DENIED);
  EXPECT_THAT(denied.last_error(), HasSubstr("secret"));
}

TEST_P(Driving, AFlushEndsEveryRequestAndKeepsAllResults) {
  ASSERT_THAT(client.put("k", "lent"), is_ok());
  ASSERT_EQ(client.submit(Request::get("k")), TESSERA_OK);
  const Results lent = client.poll(Client::kWhileInFlight);
  for (uint64_t tag = 0; tag < 200; ++tag)
    ASSERT_EQ(client.submit(Request::increment(std::to_string(tag % 50)).tag(tag)), TESSERA_OK);
  EXPECT_EQ(client.flush(), 0);
  EXPECT_EQ(view_of(lent[0].value), "lent");
  Client other = open();
  for (int key = 0; key < 50; ++key) EXPECT_EQ(other.get(std::to_string(key)).value, "4");
  EXPECT_EQ(client.poll().size(), 200);
  EXPECT_EQ(client.flush(), 0);
}

TEST_P(Driving, ACallersEventLoopIsWokenWhenItShouldBe) {
  for (int i = 0; i < 100; ++i) {
    if (i == 50) cluster.kill("memd-0");
    ASSERT_EQ(client.submit(Request::increment("n").request_id(std::to_string(i))), TESSERA_OK);
    Results results = client.poll();
    while (results.empty()) {
      const std::optional<std::chrono::microseconds> due = client.poll_due();
      pollfd readable{.fd = client.fd(), .events = POLLIN};
      const int ready = ::poll(&readable, 1, due ? static_cast<int>(*due / 1ms) + 1 : 30'000);
      ASSERT_TRUE(ready == 1 || due) << "never woken";
      results = client.poll();
    }
    EXPECT_THAT(Answer(results[0]), is_ok());
  }
  EXPECT_EQ(client.get("n").value, "100");
}

TEST_P(Driving, RequestsToFrozenServersEndAtTheirDeadlineWithATrueOutcome) {
  ASSERT_THAT(client.put("k", "old"), is_ok());
  on_each_server(&support::LocalCluster::stop);
  ASSERT_EQ(client.submit(Request::put("k", "new").timeout(300ms).tag(1)), TESSERA_OK);
  EXPECT_TRUE(client.poll().empty());
  EXPECT_THAT(client.call(Request::get("other").timeout(100ms)), ended(TESSERA_UNAVAILABLE));
  const Answer put = drain(client)[1];
  EXPECT_THAT(put.status, testing::AnyOf(TESSERA_UNAVAILABLE, TESSERA_UNKNOWN));
  on_each_server(&support::LocalCluster::cont);
  const std::string value = client.get("k").value;
  EXPECT_TRUE(value == "old" || (value == "new" && put.outcome() == Outcome::kUnknown)) << value;
}

TEST_P(Driving, ClosingInMidWriteLeavesWholeValuesAndFreeKeys) {
  const std::string value = random_bytes(100'000, 1);
  for (int polls = 0; polls < 20; ++polls) {
    Client brief = open({.io_thread = GetParam()});
    ASSERT_EQ(brief.submit(Request::put(std::to_string(polls), value)), TESSERA_OK);
    for (int i = 0; i < polls; ++i) brief.poll(20us);
  }
  for (int polls = 0; polls < 20; ++polls) {
    const Answer got = client.get(std::to_string(polls));
    EXPECT_TRUE(got.absent() || got.value == value);
    EXPECT_THAT(client.put(std::to_string(polls), "mine"), is_ok());
  }
}

TEST_F(Clients, TheIoThreadFinishesAWriteThatNobodyPolls) {
  Client threaded = open({.io_thread = true});
  ASSERT_EQ(threaded.submit(Request::put("k", "v")), TESSERA_OK);
  threaded.poll();
  EXPECT_TRUE(support::eventually([&] { return client.get("k").value == "v"; }));
}

TEST_F(Clients, ALongReplyArrivesWholeOverManyPollsThatDoNotWait) {
  const std::string value = random_bytes(4 << 20, 1);
  ASSERT_THAT(client.put("k", value), is_ok());
  Client hurried = open();
  ASSERT_EQ(hurried.submit(Request::get("k")), TESSERA_OK);
  std::optional<Answer> answer;
  ASSERT_TRUE(support::eventually([&] {
    for (const tessera_result& result : hurried.poll()) answer.emplace(result);
    return answer.has_value();
  }));
  EXPECT_TRUE(answer.value_or(Answer{}).value == value);
}

TEST_F(Clients, ABatchSharesMessages) {
  std::vector<std::string> keys(1000);
  for (size_t i = 0; i < keys.size(); ++i) {
    keys[i] = std::to_string(i);
    ASSERT_THAT(client.put(keys[i], keys[i]), is_ok());
  }
  Client reader = open({.spin = true});
  const std::vector<Answer> answers = reader.multi_get(keys);
  for (size_t i = 0; i < keys.size(); ++i) EXPECT_EQ(answers[i].value, keys[i]);
  EXPECT_LT(reader.stats().messages, 200);
}

TEST_F(Clients, AnUpdateFunctionMayUseAnotherClient) {
  Client other = open();
  const std::string price = random_bytes(20'000, 1);
  ASSERT_THAT(other.put("price", price), is_ok());
  constexpr uint64_t kKeys = 50;
  for (uint64_t key = 0; key < kKeys; ++key) ASSERT_THAT(client.put(std::to_string(key), "old"), is_ok());

  const tessera_update_fn look_up_price = [](void* context, tessera_item* item) {
    const bool found = static_cast<Client*>(context)->get("price").found();
    item->value = c_bytes(found ? "new" : "no price");
    return TESSERA_WRITE;
  };
  // Together, so that each function runs while the replies for the others are still being read.
  for (uint64_t key = 0; key < kKeys; ++key)
    ASSERT_EQ(client.submit(Request::update(std::to_string(key), look_up_price, &other).tag(key)),
              TESSERA_OK);
  const uint64_t conflicts = client.stats().write_conflicts;
  for (const auto& [key, answer] : drain(client)) EXPECT_THAT(answer, is_ok());
  EXPECT_EQ(client.stats().write_conflicts, conflicts);
  for (uint64_t key = 0; key < kKeys; ++key) EXPECT_EQ(other.get(std::to_string(key)).value, "new");
}

TEST_F(Clients, ATimeoutRunsFromItsOwnSubmit) {
  Client hasty = open({.timeout = 1500ms});
  ASSERT_EQ(hasty.submit(Request::get("early").tag(1)), TESSERA_OK);
  std::this_thread::sleep_for(1600ms);
  ASSERT_EQ(hasty.submit(Request::put("late", "v").tag(2)), TESSERA_OK);
  EXPECT_THAT(drain(hasty).at(2), is_ok());
}

TEST_P(Driving, AForkedChildIsRefusedAndLeavesItsParentsConnectionsAlone) {
  ASSERT_THAT(client.put("k", "parent"), is_ok());
  const pid_t child = fork();
  if (child == 0) {
    alarm(20);
    const bool refused = client.put("k", "child").status == TESSERA_INVALID;
    {
      const Client closed = std::move(client);
    }
    _exit(refused ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(client.get("k").value, "parent");
  EXPECT_THAT(client.put("k", "again"), is_ok());
}

TEST_F(Clients, TheValueCacheNeverHidesAnotherClientsWrite) {
  Client cached = open({.value_cache_bytes = 1 << 20});
  Client uncached = open({.value_cache_bytes = -1});
  for (int i = 0; i < 200; ++i) {
    const std::string value = random_bytes(1200, i);
    ASSERT_THAT(client.put("k", value), is_ok());
    for (int again = 0; again < 3; ++again) {
      ASSERT_TRUE(cached.get("k").value == value);
      ASSERT_TRUE(uncached.get("k").value == value);
    }
  }
  ASSERT_THAT(client.erase("k"), is_ok());
  EXPECT_TRUE(cached.get("k").absent());
  EXPECT_GT(cached.stats().cache_hits, 0);
  EXPECT_EQ(uncached.stats().cache_hits, 0);
}

TEST_F(Clients, TakeTheShorterOptionsOfAnOlderHeader) {
  const std::string path = cluster.config();
  for (const uint32_t size : {39, 40}) {
    const tessera_options options{.size = size, .config_path = path.c_str()};
    // On the heap, where the sanitizer sees a read past their end.
    const std::vector<char> old(reinterpret_cast<const char*>(&options),
                                reinterpret_cast<const char*>(&options) + size);
    tessera_client* opened = nullptr;
    EXPECT_EQ(tessera_open(reinterpret_cast<const tessera_options*>(old.data()), &opened, nullptr, 0),
              size == 40 ? TESSERA_OK : TESSERA_INVALID);
    tessera_close(opened);
  }
}

}  // namespace
}  // namespace tessera
