// Puts bare loads on one memory server, and times a keeper's probe and a small READ beside each.
//
//   server_load ADDRESS SECRET_FILE plain|encrypted storm CONNECTIONS    all connect at once, are cut, and
//   again server_load ADDRESS SECRET_FILE plain|encrypted ticks THREADS        32 connections each, of 200
//   READs a message server_load ADDRESS SECRET_FILE plain|encrypted bulk THREADS         one connection each,
//   of READs of 4 MiB
//
// It only reads, so the server may be in use. It needs 64 MiB.
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <deque>
#include <thread>

#include "base/random.h"
#include "net/loop.h"
#include "net/service.h"
#include "verbs/link.h"

namespace tessera {
namespace {

constexpr Duration kRunTime = 3s;

struct Target {
  std::string address;
  Secret secret;
};

// Links of one thread.
struct Dialler {
  explicit Dialler(const Target& to) : target(to), sender(loop, to.secret, 30s) {}
  Link& dial() { return links.emplace_back(sender, target.address, 0); }

  const Target& target;
  net::Loop loop;
  SendScheduler sender;
  std::deque<Link> links;
};

Task<bool> read_at_random(Link& link, Random& random, int count, MutableBytes into) {
  Round round;
  for (int i = 0; i < count; ++i) round.read(link, RegionOffset{8 * random.below(7 * kMiB)}, into);
  if (!co_await round) throw std::runtime_error(describe(link.fault()));
  co_return true;
}

wire::Load load_of(const Target& target) {
  Dialler own(target);
  Random random(0);
  own.loop.run(read_at_random(own.dial(), random, 1, {}));
  return own.links.back().welcome().load;
}

// Sends one READ each millisecond until it is told to stop, and prints how long they took.
void time_reads(const Target& target, const char* name, size_t bytes, const std::stop_token& stop) {
  Dialler own(target);
  Link& link = own.dial();
  Random random(0);
  std::string into(bytes, 0);
  std::vector<int64_t> micros;
  while (!stop.stop_requested()) {
    const Time start = own.loop.now();
    own.loop.run(read_at_random(link, random, 1, into));
    micros.push_back((own.loop.now() - start) / 1us);
    std::this_thread::sleep_for(1ms);
  }
  std::ranges::sort(micros);
  std::printf(" %s p50 %ld, p99 %ld us;", name, micros[micros.size() / 2], micros[micros.size() * 99 / 100]);
}

Task<bool> ping_all(std::deque<Link>& links) {
  Round round;
  for (Link& link : links) round.ping(link);
  co_return co_await round;
}

Task<bool> cut_all(Link& keeper, const std::deque<Link>& links) {
  Round round;
  for (const Link& link : links) round.cut(keeper, link.welcome().connection);
  co_return co_await round;
}

// Eight threads stand in for the clients' machines.
void storm(const Target& target, int connections) {
  constexpr int kThreads = 8;
  for (int wave = 0; wave < 3; ++wave) {
    std::deque<Dialler> diallers;
    const auto start = std::chrono::steady_clock::now();
    {
      std::array<std::jthread, kThreads> threads;
      for (std::jthread& thread : threads) {
        thread = std::jthread([&own = diallers.emplace_back(target), connections] {
          for (int i = 0; i < connections / kThreads; ++i) own.dial();
          if (!own.loop.run(ping_all(own.links))) throw std::runtime_error("a connection failed");
        });
      }
    }
    const auto connected = std::chrono::steady_clock::now();
    Dialler keeper(target);
    for (const Dialler& each : diallers) keeper.loop.run(cut_all(keeper.dial(), each.links));
    std::printf(" connected in %ld ms and cut in %ld;", (connected - start) / 1ms,
                (std::chrono::steady_clock::now() - connected) / 1ms);
  }
}

Task<> keep_reading(Dialler& own, int count, size_t bytes, Time end) {
  Link& link = own.dial();
  Random random(own.loop.random());
  std::string into(bytes, 0);
  while (own.loop.now() < end) co_await read_at_random(link, random, count, into);
}

void stream(const Target& target, int threads, int connections, int count, size_t bytes) {
  std::deque<std::jthread> running;
  for (int i = 0; i < threads; ++i) {
    running.emplace_back([&] {
      Dialler own(target);
      Scope readers;
      for (int n = 0; n < connections; ++n)
        readers.spawn(keep_reading(own, count, bytes, own.loop.now() + kRunTime));
      while (!readers.empty()) own.loop.turn();
    });
  }
}

void run(const Target& target, const std::string& kind, int count) {
  std::jthread probe([&](const std::stop_token& stop) { time_reads(target, "probe", 0, stop); });
  std::jthread small([&](const std::stop_token& stop) { time_reads(target, "small READ", 64, stop); });
  std::this_thread::sleep_for(20ms);
  const wire::Load before = load_of(target);
  if (kind == "storm") storm(target, count);
  if (kind == "ticks") stream(target, count, 32, 200, 1256);
  if (kind == "bulk") stream(target, count, 1, 1, 4 * kMiB);
  const wire::Load after = load_of(target);
  probe = {};
  small = {};
  const auto elapsed = static_cast<double>(after.uptime_ns - before.uptime_ns);
  const auto busy = static_cast<double>(after.busy_ns - before.busy_ns);
  std::printf(" %.1f Gbit/s, %.1f cores, %.0f ms of CPU\n",
              8 * static_cast<double>(after.bytes_sent - before.bytes_sent) / elapsed, busy / elapsed,
              busy / 1e6);
}

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) try {
  using tessera::Bytes, tessera::Encryption, tessera::Target;
  namespace net = tessera::net;
  if (argc != 6)
    throw std::runtime_error("usage: ADDRESS SECRET_FILE plain|encrypted storm|ticks|bulk COUNT");
  net::allow_many_connections();
  Target target{argv[1], net::read_secret(argv[2])};
  target.secret.encryption = Bytes(argv[3]) == "plain" ? Encryption::kTrustedNetwork : Encryption::kAlways;
  tessera::run(target, argv[4], std::stoi(argv[5]));
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "server_load: %s\n", error.what());
  return 2;
}
