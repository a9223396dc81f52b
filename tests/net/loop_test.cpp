#include "net/loop.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <list>
#include <set>
#include <thread>

#include "net/descriptor.h"

namespace tessera::net {
namespace {

// One end of a connection, which sends what it is given and keeps what it gets.
struct End final : StreamEvents {
  std::unique_ptr<Stream> stream;
  std::string unsent;
  std::string received;
  std::string buffer = std::string(64 * kKiB, 0);
  StreamError error = StreamError::kNone;
  std::function<void()> after_reading = [] {};

  void send(Bytes bytes) {
    unsent += bytes;
    on_writable();
  }

  void on_writable() override {
    const std::array pieces{Bytes(unsent).substr(0, 1),
                            Bytes(unsent).substr(std::min<size_t>(1, unsent.size()))};
    unsent.erase(0, stream->send(pieces).bytes);
  }

  void on_readable() override {
    const Transfer got = stream->receive(buffer);
    received.append(buffer.data(), got.bytes);
    error = got.error;
    if (error != StreamError::kNone) stream.reset();
    after_reading();
  }
};

class EventLoop : public testing::Test {
 protected:
  std::string address(const std::string& host = "127.0.0.1") { return host + ":" + std::to_string(port); }

  End& dial(const std::string& to) {
    End& end = clients.emplace_back();
    end.stream = loop.connect(to, end);
    return end;
  }

  std::pair<End&, End&> connected_pair(const std::string& host = "127.0.0.1") {
    End& client = dial(address(host));
    turn_until([&] { return servers.size() == clients.size(); });
    return {client, servers.back()};
  }

  void turn_until(const std::function<bool()>& condition) {
    const Time deadline = loop.now() + 30s;
    while (!condition()) {
      if (loop.now() > deadline) throw std::runtime_error("it did not happen");
      loop.turn(10ms);
    }
  }

  StreamError failure_of(End& end) {
    turn_until([&] { return end.error != StreamError::kNone; });
    return end.error;
  }

  // A loop that spins makes thousands.
  int turns_in(Duration time) {
    int turns = 0;
    for (const Time end = loop.now() + time; loop.now() < end; ++turns) loop.turn(end - loop.now());
    return turns;
  }

  Loop loop;
  std::list<End> clients;
  std::list<End> servers;
  std::unique_ptr<Listener> listener = loop.listen("127.0.0.1:0", [this](const OpenStream& open) {
    End& end = servers.emplace_back();
    end.stream = open(end);
  });
  uint16_t port = listener->port();
};

TEST_F(EventLoop, CarriesMoreThanTheSocketBuffersHold) {
  std::string data;
  for (int i = 0; data.size() < 16 * kMiB; ++i) data += std::to_string(i);
  dial(address()).send(data);
  turn_until([&] { return !servers.empty() && servers.back().received.size() == data.size(); });
  EXPECT_TRUE(servers.back().received == data);
  EXPECT_LT(turns_in(50ms), 10);
}

TEST_F(EventLoop, CarriesEncryptedBytesToAReaderWithASmallBuffer) {
  const auto [client, server] = connected_pair();
  EXPECT_TRUE(client.stream->path(Side::kCaller).loopback);
  EXPECT_EQ(client.stream->path(Side::kCaller).name, server.stream->path(Side::kCallee).name);
  EXPECT_NE(client.stream->path(Side::kCaller).name,
            connected_pair().second.stream->path(Side::kCallee).name);
  const std::string key(32, 'k');
  client.stream->encrypt(Side::kCaller, key);
  server.stream->encrypt(Side::kCallee, key);
  std::string data;
  for (int i = 0; data.size() < 16 * kMiB; ++i) data += std::to_string(i);
  server.buffer.resize(1000);
  client.send(data);
  turn_until([&] { return server.received.size() == data.size(); });
  EXPECT_TRUE(server.received == data);
  EXPECT_LT(turns_in(50ms), 10);
}

TEST_F(EventLoop, BlamesItselfWhenItHasNoDescriptorToDialWith) {
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{.rlim_cur = 0, .rlim_max = usual.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  End& end = dial(address());
  ::setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(failure_of(end), StreamError::kNoDescriptors);
}

// An offset that varied with the instant of its reading would let the cluster's time step back, and a key's
// time to live exceed the life that it was given.
TEST_F(EventLoop, KnowsTheWallClockMoreFinelyThanAMillisecond) {
  std::set<Duration> offsets;
  const Time end = loop.now() + 5ms;
  while (loop.now() < end || offsets.empty()) offsets.insert(loop.wall_offset());
  EXPECT_LT(*offsets.rbegin() - *offsets.begin(), 500us);
}

TEST_F(EventLoop, LeavesClosedStandardDescriptorsAlone) {
  const Descriptor saved(::dup(STDIN_FILENO));
  ::close(STDIN_FILENO);
  const Loop another;
  connected_pair();
  EXPECT_EQ(::fcntl(STDIN_FILENO, F_GETFD), -1);
  ::dup2(saved.get(), STDIN_FILENO);
}

TEST_F(EventLoop, ConnectsByNameAndSendsWhatWaited) {
  for (const char* word : {"looked up", "remembered"}) {
    dial(address("localhost")).send(word);
    turn_until([&] { return servers.size() == clients.size() && servers.back().received == word; });
  }
}

TEST_F(EventLoop, AStreamMayGoWhileItsNameIsLookedUp) {
  dial(address("localhost"));
  clients.clear();
  connected_pair("localhost");
  turns_in(20ms);
  EXPECT_EQ(servers.size(), 1);
}

TEST_F(EventLoop, TellsARefusalEvenIfASendMetItFirst) {
  listener.reset();
  End& quiet = dial(address());
  End& eager = dial(address());
  eager.send("hello");
  EXPECT_EQ(failure_of(quiet), StreamError::kRefused);
  EXPECT_EQ(failure_of(eager), StreamError::kRefused);
}

TEST_F(EventLoop, ABadAddressFailsInALaterTurn) {
  for (const char* bad : {"", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:-1", ":0"}) {
    End& end = dial(bad);
    EXPECT_EQ(end.error, StreamError::kNone);
    EXPECT_EQ(failure_of(end), StreamError::kBroken) << bad;
    EXPECT_THROW(loop.listen(bad, {}), std::system_error) << bad;
  }
}

TEST_F(EventLoop, SendingToAClosedPeerIsAnErrorAndNoSignal) {
  const auto pair = connected_pair();
  pair.second.stream.reset();
  pair.first.stream->set_reading(false);
  const Bytes byte = "x";
  turn_until([&] { return pair.first.stream->send({&byte, 1}).error == StreamError::kBroken; });
  EXPECT_EQ(pair.first.stream->send({&byte, 1}).error, StreamError::kBroken);
  EXPECT_LT(turns_in(50ms), 10);
}

TEST_F(EventLoop, HoldsBytesBackWhileReadingIsOff) {
  const auto pair = connected_pair();
  pair.second.stream->set_reading(false);
  pair.first.send("wait");
  EXPECT_LT(turns_in(50ms), 10);
  EXPECT_EQ(pair.second.received, "");
  pair.second.stream->set_reading(true);
  turn_until([&] { return pair.second.received == "wait"; });
}

TEST_F(EventLoop, AnEventMayDestroyOtherStreamsOfItsBatch) {
  for (int i = 0; i < 8; ++i) connected_pair();
  int delivered = 0;
  for (End& server : servers) {
    server.after_reading = [&] {
      ++delivered;
      for (End& any : servers) any.stream.reset();
    };
  }
  for (End& client : clients) client.send("x");
  for (End& client : clients) failure_of(client);
  EXPECT_EQ(delivered, 1);
}

TEST_F(EventLoop, AnAcceptMayRefuseAndDestroyItsListener) {
  listener = loop.listen("127.0.0.1:0", [this](const OpenStream& /*open*/) { listener.reset(); });
  port = listener->port();
  EXPECT_EQ(failure_of(dial(address())), StreamError::kBroken);
  EXPECT_EQ(listener, nullptr);
}

TEST_F(EventLoop, AConnectionThatWaitedAtAPassedListenerGetsItsOptions) {
  Descriptor listening(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const Descriptor client(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in bound{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const name = reinterpret_cast<sockaddr*>(&bound);
  socklen_t length = sizeof bound;
  ASSERT_EQ(::bind(listening.get(), name, length), 0);
  ASSERT_EQ(::listen(listening.get(), 1), 0);
  ASSERT_EQ(::getsockname(listening.get(), name, &length), 0);
  ASSERT_EQ(::connect(client.get(), name, length), 0);

  Descriptor accepted;
  listener = loop.listen_for_sockets(
      "127.0.0.1:" + std::to_string(ntohs(bound.sin_port)),
      [&](Descriptor socket) { accepted = std::move(socket); }, std::move(listening));
  while (!accepted.is_open()) loop.turn();
  for (const auto& [level, option] :
       {std::pair<int, int>{IPPROTO_TCP, TCP_NODELAY}, {SOL_SOCKET, SO_KEEPALIVE}}) {
    int value = 0;
    length = sizeof value;
    ::getsockopt(accepted.get(), level, option, &value, &length);
    EXPECT_EQ(value, 1) << option;
  }
}

TEST_F(EventLoop, BothEndsSendAtOnceKeepAliveAndCloseOnExec) {
  connected_pair();
  int sockets = 0;
  for (int fd = loop.fd(); fd < loop.fd() + 16; ++fd) {
    int value = 0;
    socklen_t size = sizeof value;
    if (::getsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &value, &size) < 0) continue;
    ++sockets;
    EXPECT_EQ(value, 1);
    ::getsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &value, &size);
    EXPECT_EQ(value, 1);
    ::getsockopt(fd, IPPROTO_TCP, TCP_KEEPIDLE, &value, &size);
    EXPECT_LE(value, 60);
    EXPECT_EQ(::fcntl(fd, F_GETFD), FD_CLOEXEC);
  }
  EXPECT_EQ(sockets, 3);
}

TEST_F(EventLoop, WaitsOutAShortageOfDescriptors) {
  dial(address());
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{.rlim_cur = 0, .rlim_max = usual.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  const int turns = turns_in(100ms);
  const size_t accepted = servers.size();
  ::setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(accepted, 0);
  EXPECT_LT(turns, 20);
  turn_until([&] { return servers.size() == 1; });
}

TEST_F(EventLoop, SleepsUntilATimerIsDue) {
  std::vector<int> order;
  Timer late(loop, [&] { order.push_back(2); });
  Timer early(loop, [&] { order.push_back(1); });
  const Time start = loop.now();
  late.at(start + 600us);
  early.at(start + 300us);
  int turns = 0;
  for (; order.size() < 2; ++turns) loop.turn();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
  EXPECT_GE(loop.now() - start, 600us);
  EXPECT_LT(turns, 5);
}

TEST_F(EventLoop, RunsWhatOtherThreadsPost) {
  int count = 0;
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int i = 0; i < 10'000; ++i) loop.post([&] { ++count; });
    });
  }
  while (count < 40'000) loop.turn();
  EXPECT_LT(turns_in(20ms), 10);
}

TEST_F(EventLoop, WatchesADescriptorAndShowsItOnItsOwn) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Descriptor out(ends[0]);
  const Descriptor in(ends[1]);
  int calls = 0;
  auto watch = loop.watch(out.get(), [&] { ++calls; });
  pollfd own{.fd = loop.fd(), .events = POLLIN};
  EXPECT_EQ(::poll(&own, 1, 0), 0);
  ASSERT_EQ(::write(in.get(), "x", 1), 1);
  EXPECT_EQ(::poll(&own, 1, 0), 1);
  loop.turn();
  loop.turn();
  watch.reset();
  loop.turn(0ns);
  EXPECT_EQ(calls, 2);
}

TEST_F(EventLoop, RandomNumbersDifferInAClone) {
  loop.random();
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Descriptor out(ends[0]);
  const Descriptor in(ends[1]);
  const pid_t child = ::fork();
  const uint64_t next = loop.random();
  if (child == 0) ::_exit(::write(in.get(), &next, sizeof next) < 0 ? 1 : 0);
  uint64_t clones = next;
  ASSERT_EQ(::read(out.get(), &clones, sizeof clones), sizeof clones);
  ::waitpid(child, nullptr, 0);
  EXPECT_NE(clones, next);
}

TEST_F(EventLoop, RandomNumbersDoNotRepeat) {
  std::set<uint64_t> seen;
  for (int i = 0; i < 1000; ++i) seen.insert(loop.random());
  EXPECT_EQ(seen.size(), 1000);
}

}  // namespace
}  // namespace tessera::net
