// Names, against a name service that the test controls. It stands in for getaddrinfo, for names under
// ".test".
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <sys/socket.h>

#include <condition_variable>
#include <map>
#include <set>
#include <thread>

#include "net/loop.h"

namespace tessera::net {
namespace {

// It is never destroyed, because a look-up may outlast the test.
struct NameService {
  static NameService& instance() {
    static auto* service = new NameService;
    return *service;
  }

  // With no addresses the name is unknown, and with no list at all the service is silent about it.
  void set(const std::string& name, std::optional<std::vector<std::string>> addresses) {
    const std::scoped_lock lock(mutex);
    names[name] = std::move(addresses);
    changed.notify_all();
  }

  std::vector<std::string> look_up(const std::string& name) {
    std::unique_lock lock(mutex);
    const int socket = ::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    const std::unique_ptr<const int, void (*)(const int*)> owner(&socket,
                                                                 [](const int* fd) { ::close(*fd); });
    asked.insert(name);
    changed.notify_all();
    changed.wait(lock, [&] { return names[name].has_value(); });
    return names[name].value_or(std::vector<std::string>());
  }

  void await_question(const std::string& name) {
    std::unique_lock lock(mutex);
    changed.wait(lock, [&] { return asked.contains(name); });
  }

  std::mutex mutex;
  std::set<std::string> asked;
  std::condition_variable changed;
  std::map<std::string, std::optional<std::vector<std::string>>> names;
};

// A listener that greets each caller with one byte, and a way to dial it.
class Names : public testing::Test, StreamEvents {
 protected:
  std::string address(const std::string& host) const {
    return host + ":" + std::to_string(listener_->port());
  }

  StreamError dial(const std::string& host) {
    struct Caller final : StreamEvents {
      void on_writable() override {}
      void on_readable() override {
        std::array<char, 1> byte{};
        outcome = stream->receive(byte).error;
      }
      std::unique_ptr<Stream> stream;
      std::optional<StreamError> outcome;
    };
    Loop own;
    Caller caller;
    caller.stream = own.connect(address(host), caller);
    while (!caller.outcome) {
      loop_.turn(0ns);
      own.turn(1ms);
    }
    return caller.outcome.value_or(StreamError::kBroken);
  }

  std::unique_ptr<Stream> start_dialling(Loop& loop, const std::string& host) {
    return loop.connect(address(host), *this);
  }

  NameService& service = NameService::instance();

 private:
  void on_readable() override {}
  void on_writable() override {}

  Loop loop_;
  std::unique_ptr<Listener> listener_ = loop_.listen("127.0.0.1:0", [this](const OpenStream& open) {
    const Bytes greeting = "!";
    open(*this)->send({&greeting, 1});
  });
};

TEST_F(Names, ALoopEndsWithoutWaitingForASilentService) {
  {
    Loop loop;
    const auto stream = start_dialling(loop, "silent.test");
    loop.turn(1ms);
  }
  service.set("silent.test", {{"127.0.0.1"}});
  EXPECT_EQ(dial("silent.test"), StreamError::kNone);
}

TEST_F(Names, EveryLoopOfAProcessKeepsTheLastAnswerThroughAnOutage) {
  service.set("kept.test", {{"127.0.0.1"}});
  ASSERT_EQ(dial("kept.test"), StreamError::kNone);
  for (const auto& outage :
       {std::optional(std::vector<std::string>()), std::optional<std::vector<std::string>>()}) {
    service.set("kept.test", outage);
    for (int i = 0; i < 15; ++i) {
      EXPECT_EQ(dial("kept.test"), StreamError::kNone);
      std::this_thread::sleep_for(100ms);
    }
  }
}

TEST_F(Names, ANameThatMovesIsFollowed) {
  service.set("moved.test", std::vector<std::string>());
  EXPECT_EQ(dial("moved.test"), StreamError::kUnknownName);
  for (const auto& [host, outcome] :
       {std::pair{"127.0.0.2", StreamError::kRefused}, std::pair{"127.0.0.1", StreamError::kNone}}) {
    service.set("moved.test", {{host}});
    for (int tries = 0; dial("moved.test") != outcome; ++tries) {
      ASSERT_LT(tries, 600);
      std::this_thread::sleep_for(50ms);
    }
  }
}

TEST_F(Names, AFollowedNameIsLookedUpAlthoughNobodyDialsIt) {
  service.set("followed.test", {{"127.0.0.1"}});
  ASSERT_EQ(dial("followed.test"), StreamError::kNone);
  const auto was_asked = [&] {
    const std::scoped_lock lock(service.mutex);
    return service.asked.erase("followed.test") == 1;
  };
  ASSERT_TRUE(was_asked());
  Loop loop;
  loop.follow_names();
  for (const Time end = loop.now() + 60s; !was_asked(); loop.turn(10ms)) ASSERT_LT(loop.now(), end);
}

TEST_F(Names, ALookUpTakesNoStandardDescriptorThatIsClosed) {
  Loop loop;
  const Descriptor saved(::dup(STDIN_FILENO));
  ::close(STDIN_FILENO);
  const auto stream = start_dialling(loop, "guest.test");
  service.await_question("guest.test");
  EXPECT_LT(::fcntl(STDIN_FILENO, F_GETFD), 0);
  // The look-up has descriptor 0 of a table of its own, which the thread sanitizer takes for this thread's.
  // So this thread opens nothing at 0 until the look-up has ended.
  ::dup2(saved.get(), STDIN_FILENO);
  service.set("guest.test", {{"127.0.0.1"}});
  EXPECT_EQ(dial("guest.test"), StreamError::kNone);
  ::close(STDIN_FILENO);
  EXPECT_EQ(dial("127.0.0.1"), StreamError::kNone);
  ::dup2(saved.get(), STDIN_FILENO);
}

TEST_F(Names, EachAddressIsTriedInTurn) {
  service.set("many.test", {{"127.0.0.2", "127.0.0.3", "127.0.0.1", "127.0.0.4"}});
  EXPECT_EQ(dial("many.test"), StreamError::kNone);
}

}  // namespace
}  // namespace tessera::net

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* port, const addrinfo* hints, addrinfo** found) {
  static const auto kReal = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (!std::string_view(name).ends_with(".test") || (hints->ai_flags & AI_NUMERICHOST) != 0)
    return kReal(name, port, hints, found);
  const std::vector<std::string> addresses = tessera::net::NameService::instance().look_up(name);
  for (const std::string& address : addresses) {
    kReal(address.c_str(), port, hints, found);
    found = &(*found)->ai_next;
  }
  return addresses.empty() ? EAI_AGAIN : 0;
}
