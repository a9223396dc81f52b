// The library inside a game server: what it takes from its host, and how long it holds the host up.
#include <elf.h>
#include <link.h>

#include <csignal>
#include <fstream>
#include <latch>
#include <ranges>
#include <thread>

#include "library/fixture.h"

namespace tessera {
namespace {

using Guest = ApiTest;

TEST_F(Guest, AProgramOfVersion01StillRuns) {
  EXPECT_EQ(std::system((std::string(VERSION_0_1_PROGRAM " ") + cluster.config()).c_str()), 0);
}

TEST_F(Guest, TheIoThreadTakesNoSignal) {
  Client threaded = open({.io_thread = true});
  sigset_t blocked;
  const auto read_mask = [&](Item& /*item*/) {
    pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
    return TESSERA_WRITE;
  };
  ASSERT_THAT(threaded.update("k", read_mask), is_ok());
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGCHLD})
    EXPECT_EQ(sigismember(&blocked, signal), 1);
}

TEST_F(Guest, ARuntimeThatStartsAfterTheClientCanStopTheThreadThatRunsItsFunction) {
  static std::atomic<int> stops;
  Client threaded = open({.io_thread = true});
  const std::array signals = {SIGPWR, SIGXCPU, SIGRTMIN + 2};
  for (const int signal : signals) std::signal(signal, [](int) { ++stops; });
  const auto collect = [&](Item& /*item*/) {
    stops = 0;
    for (const int signal : signals) std::raise(signal);
    return TESSERA_WRITE;
  };
  EXPECT_THAT(threaded.update("k", collect), is_ok());
  EXPECT_EQ(stops, signals.size());
  for (const int signal : signals) std::signal(signal, SIG_DFL);
}

TEST_F(Guest, ACancellationWaitsForAnUpdateAndAClose) {
  const tessera_update_fn write = [](void* /*context*/, tessera_item* /*item*/) { return TESSERA_WRITE; };
  for (const bool io_thread : {false, true}) {
    tessera_status updated = TESSERA_INVALID;
    int state = PTHREAD_CANCEL_DISABLE;
    std::thread([&] {
      {
        Client mine = open({.io_thread = io_thread});
        ASSERT_EQ(mine.submit(Request::update("k", write, nullptr)), TESSERA_OK);
        pthread_cancel(pthread_self());
        updated = drain(mine).at(0).status;
      }
      pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
    }).join();
    EXPECT_EQ(updated, TESSERA_OK);
    EXPECT_EQ(state, PTHREAD_CANCEL_ENABLE);
  }
}

// A large batch makes a submit read a file of /proc, which is a point of cancellation.
TEST_F(Guest, ACancellationActsInNoCallWhileAnUpdateIsInFlight) {
  constexpr size_t kGets = 300;
  const tessera_update_fn write = [](void* /*context*/, tessera_item* /*item*/) { return TESSERA_WRITE; };
  size_t accepted = 0;
  std::thread([&] {
    accepted += client.submit(Request::update("k", write, nullptr)) == TESSERA_OK;
    pthread_cancel(pthread_self());
    for (size_t i = 0; i < kGets; ++i)
      accepted += client.submit(Request::get("other").tag(i + 1)) == TESSERA_OK;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  }).join();
  EXPECT_EQ(accepted, kGets + 1);
  EXPECT_EQ(drain(client).size(), kGets + 1);
}

TEST_F(Guest, ACancelledPollLosesNoResult) {
  ASSERT_EQ(client.submit(Request::increment("sold").tag(7)), TESSERA_OK);
  ASSERT_THAT(client.increment("sold"), is_ok());
  std::thread([&] {
    pthread_cancel(pthread_self());
    client.poll();
    ADD_FAILURE() << "the cancellation did not act";
  }).join();
  const Results results = client.poll(Client::kWhileInFlight);
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results.begin()->tag, 7);
}

TEST_F(Guest, APollReturnsNoAnswerOfACancelledCall) {
  // The call's first request is accepted, and its function asks for the cancellation.
  const tessera_update_fn cancel = [](void* /*context*/, tessera_item* /*item*/) {
    pthread_cancel(pthread_self());
    return TESSERA_KEEP;
  };
  std::vector<Request> requests(2000, Request::increment("k"));
  requests.front() = Request::update("k", cancel, nullptr);
  std::thread([&] {
    (void)client.call_all(requests);
    ADD_FAILURE() << "the cancellation did not act";
  }).join();
  ASSERT_GT(client.stats().in_flight, 0);
  EXPECT_TRUE(client.poll(Client::kWhileInFlight).empty());
  EXPECT_EQ(client.stats().in_flight, 0);
}

TEST_F(Guest, ClosingCallsNoUpdateFunction) {
  int calls = 0;
  const tessera_update_fn count = [](void* context, tessera_item* /*item*/) {
    ++*static_cast<int*>(context);
    return TESSERA_WRITE;
  };
  {
    Client closing = open();
    ASSERT_THAT(closing.put("match", "new"), is_ok());
    on_each_server(&support::LocalCluster::stop);
    ASSERT_EQ(closing.submit(Request::update("match", count, &calls)), TESSERA_OK);
    closing.poll();
    on_each_server(&support::LocalCluster::cont);
    calls = 0;
    std::this_thread::sleep_for(1200ms);  // Until the timer that looks for the answer is overdue.
  }
  EXPECT_EQ(calls, 0);
}

TEST_F(Guest, NoCallWaitsForAnUpdateFunctionOnTheIoThread) {
  struct Gate {
    std::latch entered{1};
    std::latch released{1};
    bool passed = false;
  } gate;
  const tessera_update_fn wait_at_gate = [](void* context, tessera_item* /*item*/) {
    auto& mine = *static_cast<Gate*>(context);
    if (!std::exchange(mine.passed, true)) mine.entered.count_down();
    mine.released.wait();
    return TESSERA_WRITE;
  };
  Client threaded = open({.io_thread = true});
  ASSERT_EQ(threaded.submit(Request::update("k", wait_at_gate, &gate).tag(1)), TESSERA_OK);
  gate.entered.wait();
  EXPECT_EQ(threaded.submit(Request::put("other", "v").tag(2)), TESSERA_OK);
  EXPECT_TRUE(threaded.poll().empty());
  EXPECT_EQ(threaded.stats().in_flight, 2);
  EXPECT_TRUE(threaded.poll(1ms).empty());
  gate.released.count_down();
  EXPECT_EQ(drain(threaded).size(), 2);
}

TEST(GuestLibrary, TakesLittleStaticThreadStorage) {
  size_t bytes = SIZE_MAX;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* found) {
        for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (header.p_type == PT_TLS &&
              std::string_view(object->dlpi_name).find("libtessera") != std::string::npos)
            *static_cast<size_t*>(found) = header.p_memsz;
        }
        return 0;
      },
      &bytes);
  EXPECT_LE(bytes, 64);
}

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)  // They hold on to freed memory.
TEST_F(Guest, AClientInThreadStorageGivesItsMemoryBack) {
  const auto resident_mib = [] {
    int64_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages >> pages;
    return pages / 256;
  };
  int64_t before = 0;
  for (int thread = -20; thread < 200; ++thread) {
    if (thread == 0) before = resident_mib();
    std::thread([&] {
      thread_local std::unique_ptr<Client> mine;
      mine = std::make_unique<Client>(open());
      EXPECT_THAT(mine->put("k", "v"), is_ok());
    }).join();
  }
  EXPECT_LT(resident_mib() - before, 20);
}
#endif

TEST_F(Guest, TheIoThreadCopiesNoMoreAnswersThanItsLimitHolds) {
  const std::string value = random_bytes(1 << 20, 1);
  ASSERT_THAT(client.put("k", value), is_ok());
  Client threaded = open({.io_thread = true, .max_in_flight_mib = 8});
  for (int i = 0; i < 100; ++i) ASSERT_EQ(threaded.submit(Request::get("k")), TESSERA_OK);
  for (size_t answered = 0; answered < 100;) {
    std::this_thread::sleep_for(20ms);  // Time to copy too much.
    const auto results = threaded.poll(Client::kWhileInFlight);
    ASSERT_FALSE(results.empty());
    ASSERT_LE(results.size(), 8);
    for (const tessera_result& result : results) EXPECT_EQ(result.value.size, value.size());
    answered += results.size();
  }
}

TEST_F(Guest, MultiGetTakesKeysThatAreMadeOneAtATime) {
  const auto keys =
      std::views::iota(0, 50) | std::views::transform([](int id) { return "player:" + std::to_string(id); });
  for (const std::string& key : keys) ASSERT_THAT(client.put(key, key), is_ok());
  const std::vector<Answer> answers = client.multi_get(keys);
  for (int id = 0; id < 50; ++id) EXPECT_EQ(answers[id].value, keys[id]);
}

TEST(Updater, OnlyTheLastRunMayThrow) {
  auto buy = [](Item& item) {
    if (item.value == "10") throw std::runtime_error("too little gold");
    return TESSERA_WRITE;
  };
  internal::Updater<decltype(buy)> updater{buy, {}, {}};
  const auto run_on = [&](std::string_view gold) {
    tessera_item item{.present = 1, .value = c_bytes(gold)};
    return updater.call(&updater, &item);
  };
  const auto conclude = [&](tessera_status status) {
    return updater.last_run.conclude(Answer({.status = status, .message = ""})).status;
  };
  EXPECT_EQ(run_on("10"), TESSERA_KEEP);
  EXPECT_THROW(conclude(TESSERA_CONFLICT), std::runtime_error);
  EXPECT_EQ(conclude(TESSERA_UNKNOWN), TESSERA_UNKNOWN);
  EXPECT_EQ(run_on("100"), TESSERA_WRITE);
  EXPECT_EQ(conclude(TESSERA_OK), TESSERA_OK);
  EXPECT_EQ(conclude(TESSERA_CONFLICT), TESSERA_CONFLICT);
}

}  // namespace
}  // namespace tessera
