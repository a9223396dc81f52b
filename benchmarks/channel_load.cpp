// Publishes through some Redis ports and subscribes through others. It checks that each subscriber gets every
// message once and in its publisher's order, and times each from its sending to its arrival.
//
//   channel_load PUBLISH_PORTS SUBSCRIBE_PORTS PUBLISHERS PIPELINE CHANNELS SUBSCRIBERS BYTES RATE SECONDS
//
// The ports are lists with commas. Each subscriber has all channels. A RATE of 0 is as fast as it goes.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <deque>
#include <random>
#include <sstream>
#include <thread>

#include "base/bytes.h"
#include "base/check.h"
#include "net/descriptor.h"

namespace tessera {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

struct Stamp {
  Clock::time_point sent_at;
  uint32_t stream;  // One for each publisher and channel.
  uint32_t number;
};

std::string bulk(Bytes word) {
  return "$" + std::to_string(word.size()) + "\r\n" + std::string(word) + "\r\n";
}
std::string name_of(size_t channel) { return "channel:" + std::to_string(1'000'000 + channel); }

class Socket {
 public:
  explicit Socket(uint16_t port) : socket_(net::or_throw(::socket(AF_INET, SOCK_STREAM, 0), "socket")) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    net::or_throw(::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                  "connect");
    const int on = 1;
    ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  }

  void send(Bytes bytes) const {
    TESSERA_CHECK(::send(socket_.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes), "a send failed");
  }
  // It lasts until the next call.
  Bytes take(size_t count) {
    while (received_.size() - taken_ < count) receive();
    return Bytes(received_).substr(std::exchange(taken_, taken_ + count), count);
  }
  Bytes line() {
    while (received_.find('\n', taken_) == std::string::npos) receive();
    return take(received_.find('\n', taken_) + 1 - taken_);
  }

 private:
  void receive() {
    std::array<char, 64 * kKiB> chunk;
    const ssize_t count = ::recv(socket_.get(), chunk.data(), chunk.size(), 0);
    TESSERA_CHECK(count > 0, "the connection has ended");
    received_.erase(0, std::exchange(taken_, 0)).append(chunk.data(), count);
  }

  net::Descriptor socket_;
  std::string received_;
  size_t taken_ = 0;
};

struct Load {
  std::vector<uint16_t> publish_ports, subscribe_ports;
  size_t publishers, pipeline, channels, subscribers, bytes, rate, seconds;
};

size_t publish(const Load& load, size_t who, Clock::time_point end) {
  Socket socket(load.publish_ports[who % load.publish_ports.size()]);
  std::mt19937 dice(who);
  std::vector<uint32_t> numbers(load.channels);
  std::string message(load.bytes, '.');
  size_t sent = 0;
  for (Clock::time_point due = Clock::now(); Clock::now() < end; sent += load.pipeline) {
    if (load.rate != 0) {
      const double rate =
          static_cast<double>(load.rate) / static_cast<double>(load.publishers * load.pipeline);
      due += std::chrono::ceil<Clock::duration>(std::exponential_distribution(rate)(dice) * 1s);
      std::this_thread::sleep_until(due);
    }
    std::string commands;
    for (size_t i = 0; i < load.pipeline; ++i) {
      const size_t channel = dice() % load.channels;
      store(message.data(),
            Stamp{Clock::now(), static_cast<uint32_t>((who * load.channels) + channel), numbers[channel]++});
      commands.append("*3\r\n$7\r\nPUBLISH\r\n").append(bulk(name_of(channel))).append(bulk(message));
    }
    socket.send(commands);
    for (size_t i = 0; i < load.pipeline; ++i)
      TESSERA_CHECK(socket.line().starts_with(':'), "a publish failed");
  }
  return sent;
}

// It ends when each channel has had a message of zeros.
void receive(const Load& load, Socket& socket, std::vector<Clock::duration>& delays) {
  const size_t frame_bytes =
      ("*3\r\n" + bulk("message") + bulk(name_of(0)) + bulk(std::string(load.bytes, '.'))).size();
  std::vector<uint32_t> numbers(load.publishers * load.channels);
  for (size_t ended = 0; ended < load.channels;) {
    const auto stamp = tessera::load<Stamp>(&socket.take(frame_bytes)[frame_bytes - 2 - load.bytes]);
    if (stamp.sent_at == Clock::time_point()) {
      ++ended;
    } else {
      TESSERA_CHECK(numbers.at(stamp.stream)++ == stamp.number,
                    "a message was lost, doubled or out of order");
      delays.push_back(Clock::now() - stamp.sent_at);
    }
  }
}

void run(const Load& load) {
  std::deque<Socket> sockets;
  std::vector<std::vector<Clock::duration>> delays(load.subscribers);
  std::vector<std::jthread> subscribers;
  for (size_t who = 0; who < load.subscribers; ++who) {
    Socket& socket = sockets.emplace_back(load.subscribe_ports[who % load.subscribe_ports.size()]);
    for (size_t channel = 0; channel < load.channels; ++channel)
      socket.send("SUBSCRIBE " + name_of(channel) + "\r\n");
    for (size_t line = 0; line < 6 * load.channels; ++line) socket.line();
    subscribers.emplace_back(receive, std::cref(load), std::ref(socket), std::ref(delays[who]));
  }
  const Clock::time_point began = Clock::now();
  std::atomic<size_t> sent = 0;
  std::vector<std::jthread> publishers(load.publishers);
  for (size_t who = 0; who < load.publishers; ++who)
    publishers[who] = std::jthread([&, who] { sent += publish(load, who, began + (load.seconds * 1s)); });
  publishers.clear();
  const double seconds = std::chrono::duration<double>(Clock::now() - began).count();
  const Socket last(load.publish_ports[0]);
  for (size_t channel = 0; channel < load.channels; ++channel)
    last.send("*3\r\n$7\r\nPUBLISH\r\n" + bulk(name_of(channel)) + bulk(std::string(load.bytes, '\0')));
  subscribers.clear();

  std::vector<Clock::duration> all;
  for (const auto& each : delays) all.insert(all.end(), each.begin(), each.end());
  TESSERA_CHECK(!all.empty() && all.size() == sent * load.subscribers, "the last messages were lost");
  std::ranges::sort(all);
  const auto ms_at = [&](size_t permille) {
    return static_cast<double>(all[(all.size() - 1) * permille / 1000] / 1.0ms);
  };
  std::printf("%9.0f published/s %9.0f delivered/s   ms: p50 %.2f p99 %.2f max %.1f\n",
              static_cast<double>(sent) / seconds, static_cast<double>(all.size()) / seconds, ms_at(500),
              ms_at(990), ms_at(1000));
}

std::vector<uint16_t> ports_in(const std::string& list) {
  std::vector<uint16_t> ports;
  std::istringstream words(list);
  for (std::string word; std::getline(words, word, ',');) ports.push_back(std::stoi(word));
  return ports;
}

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) try {
  const auto number = [argv](int index) { return std::stoul(argv[index]); };
  if (argc != 10 || number(7) < sizeof(tessera::Stamp))
    throw std::invalid_argument("see channel_load.cpp for its arguments");
  tessera::run({tessera::ports_in(argv[1]), tessera::ports_in(argv[2]), number(3), number(4), number(5),
                number(6), number(7), number(8), number(9)});
} catch (const std::exception& problem) {
  std::fprintf(stderr, "%s\n", problem.what());
  return 1;
}
