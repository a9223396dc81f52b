// Times transactions on the cluster of $TESSERA_CONFIG, which should be otherwise idle. It checks every
// answer. `transaction_speed cost` compares a trade with two conditional puts, and `transaction_speed hot`
// has quick, slow and frozen clients compete for two keys.
#include <tessera/tessera.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <ctime>
#include <deque>
#include <filesystem>
#include <fstream>
#include <span>
#include <thread>
#include <vector>

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using std::chrono::steady_clock;

void require(bool holds, const char* what) {
  if (holds) return;
  std::fflush(stdout);
  std::fprintf(stderr, "wrong: %s\n", what);
  std::quick_exit(1);
}

double microseconds_since(steady_clock::time_point start) { return (steady_clock::now() - start) / 1.0us; }

double median(std::vector<double> numbers) {
  std::ranges::sort(numbers);
  return numbers[numbers.size() / 2];
}

tessera_request request(tessera_op op, std::string_view key, std::string_view value = {}) {
  return {.size = sizeof(tessera_request),
          .op = op,
          .key = {key.data(), key.size()},
          .value = {value.data(), value.size()}};
}

tessera_request transaction(std::span<const tessera_request> steps) {
  return {.size = sizeof(tessera_request),
          .op = TESSERA_TRANSACTION,
          .steps = steps.data(),
          .step_count = steps.size()};
}

class Client {
 public:
  Client() {
    const tessera_options options{.size = sizeof options};
    std::array<char, 512> error{};
    require(tessera_open(&options, &client_, error.data(), error.size()) == TESSERA_OK, error.data());
  }
  Client(const Client&) = delete;
  ~Client() { tessera_close(client_); }

  void submit(const tessera_request& one) {
    require(tessera_submit(client_, &one) == TESSERA_OK, "a submit");
  }
  bool poll(int64_t wait_us, tessera_result& result) {
    if (tessera_poll(client_, &result, 1, wait_us) == 0) return false;
    require(result.status == TESSERA_OK, result.message);
    return true;
  }
  // Only the results' numbers may be used.
  std::vector<tessera_result> call_all(std::vector<tessera_request> requests) {
    for (uint64_t tag = 0; tessera_request & each : requests) {
      each.tag = tag++;
      submit(each);
    }
    std::vector<tessera_result> results(requests.size());
    for (size_t ended = 0; ended < results.size();)
      ended += tessera_poll(client_, &results[ended], results.size() - ended, -1);
    require(std::ranges::count(results, TESSERA_OK, &tessera_result::status) == std::ssize(results),
            "a batch");
    std::ranges::sort(results, {}, &tessera_result::tag);
    return results;
  }
  // Gives it time to finish its intents.
  void idle(int64_t wait_us) {
    tessera_result none;
    poll(wait_us, none);
  }

 private:
  tessera_client* client_ = nullptr;
};

// Of the servers and keepers, if `tessera up` started them.
double cluster_cpu_us() {
  const char* config = std::getenv("TESSERA_CONFIG");
  const fs::path pids = fs::path(config != nullptr ? config : "").parent_path() / "pids";
  double total = 0;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(pids, absent)) {
    pid_t pid = 0;
    clockid_t clock = 0;
    timespec time{};
    if (std::ifstream(file) >> pid && clock_getcpuclockid(pid, &clock) == 0 &&
        clock_gettime(clock, &time) == 0)
      total += (static_cast<double>(time.tv_sec) * 1e6) + (static_cast<double>(time.tv_nsec) / 1e3);
  }
  return total;
}

double client_cpu_us() { return 1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Writes pairs of keys that it has just read, as two conditional puts or as one transaction. Two clients take
// turns, so that neither has the shortcuts of a key's last writer.
class Pairs {
 public:
  enum class Kind : uint8_t { kOnlyReads, kPuts, kTrades };
  struct Cpu {
    double client_us = 0;
    double cluster_us = 0;
  };

  explicit Pairs(size_t value_bytes) : value_(value_bytes, 'v') {
    for (size_t batch = 0; batch < 80; ++batch) {
      std::vector<tessera_request> puts;
      puts.reserve(kBatchKeys);
      while (puts.size() < kBatchKeys)
        puts.push_back(
            request(TESSERA_PUT, keys_.emplace_back("speed:" + std::to_string(keys_.size())), value_));
      clients_[1].call_all(puts);
    }
  }

  // For one pair, with its reads and the tidying up that follows its answer.
  Cpu cost(Kind kind) {
    const Cpu before{client_cpu_us(), cluster_cpu_us()};
    for (Client& client : clients_) {
      for (size_t first = 0; first < keys_.size(); first += kBatchKeys)
        write(client, first, kBatchKeys, kind);
      client.idle(50'000);
    }
    const auto pairs = static_cast<double>(keys_.size());
    return {(client_cpu_us() - before.client_us) / pairs, (cluster_cpu_us() - before.cluster_us) / pairs};
  }

  // The median waits for a conditional put and for a trade.
  std::pair<double, double> lone_us() {
    std::vector<double> puts;
    std::vector<double> trades;
    for (size_t first = 0; first < 3000; first += 3) {
      puts.push_back(write(clients_[0], first, 1, Kind::kPuts));
      trades.push_back(write(clients_[0], first + 1, 2, Kind::kTrades));
      clients_[0].idle(1000);
    }
    return {median(puts), median(trades)};
  }

 private:
  static constexpr size_t kBatchKeys = 242;

  // Returns how long the writes took.
  double write(Client& client, size_t first, size_t count, Kind kind) {
    std::vector<tessera_request> requests(count);
    for (size_t i = 0; i < count; ++i) requests[i] = request(TESSERA_GET, keys_[first + i]);
    const std::vector<tessera_result> reads = client.call_all(requests);
    if (kind == Kind::kOnlyReads) return 0;
    std::vector<tessera_request> trades;
    for (size_t i = 0; i < count; ++i) {
      requests[i] = request(TESSERA_PUT, keys_[first + i], value_);
      requests[i].condition = TESSERA_IF_VERSION;
      requests[i].version = reads[i].version;
      if (kind == Kind::kTrades && i % 2 == 1) trades.push_back(transaction({&requests[i - 1], 2}));
    }
    const auto start = steady_clock::now();
    client.call_all(kind == Kind::kTrades ? trades : requests);
    return microseconds_since(start);
  }

  std::array<Client, 2> clients_;
  std::deque<std::string> keys_;
  std::string value_;
};

void measure_cost(size_t value_bytes) {
  using Kind = Pairs::Kind;
  Pairs pairs(value_bytes);
  std::array<std::vector<double>, 2> client;  // Of the puts, and of the trades.
  std::array<std::vector<double>, 2> all;
  for (int round = 0; round < 7; ++round) {
    for (const bool atomic : {false, true}) {
      const Pairs::Cpu both = pairs.cost(atomic ? Kind::kTrades : Kind::kPuts);
      const Pairs::Cpu reads = pairs.cost(Kind::kOnlyReads);
      client.at(atomic).push_back(both.client_us - reads.client_us);
      all.at(atomic).push_back(client.at(atomic).back() + both.cluster_us - reads.cluster_us);
    }
  }
  const auto show = [](const char* what, double puts, double trade) {
    std::printf("  %s: %.1f us, and %.1f us for a trade, which is %.2f times\n", what, puts, trade,
                trade / puts);
  };
  std::printf("values of %zu bytes\n", value_bytes);
  show("the client's CPU for two puts in a batch", median(client[0]), median(client[1]));
  show("all CPU for two puts in a batch", median(all[0]), median(all[1]));
  const auto [put, trade] = pairs.lone_us();
  show("the wait for a lone put", put, trade);
}

struct Score {
  int64_t trades = 0;
  double longest_us = 0;
};

const std::array kHotSteps = [] {
  std::array steps{request(TESSERA_INCREMENT, "speed:one"), request(TESSERA_INCREMENT, "speed:other")};
  for (tessera_request& step : steps) step.delta = 1;
  return steps;
}();

// A slow client polls every 16 ms, and never waits in a poll.
void compete(bool slow, steady_clock::time_point end, Score& score) {
  Client client;
  for (auto start = steady_clock::now(); start < end; start = steady_clock::now()) {
    client.submit(transaction(kHotSteps));
    tessera_result result;
    do {
      if (slow) std::this_thread::sleep_for(16ms);
    } while (!client.poll(slow ? 0 : -1, result));
    ++score.trades;
    score.longest_us = std::max(score.longest_us, microseconds_since(start));
  }
  client.idle(20'000);
}

void measure_rivals(size_t quick, size_t slow) {
  constexpr auto kTime = 4s;
  Client client;
  client.call_all({request(TESSERA_PUT, "speed:one", "0"), request(TESSERA_PUT, "speed:other", "0")});
  std::vector<Score> scores(quick + slow);
  {
    const auto end = steady_clock::now() + kTime;
    std::vector<std::jthread> rivals(scores.size());
    for (size_t i = 0; i < scores.size(); ++i)
      rivals[i] = std::jthread(compete, i >= quick, end, std::ref(scores[i]));
  }
  std::array<Score, 2> sums;
  for (size_t i = 0; i < scores.size(); ++i) {
    Score& sum = sums.at(i >= quick);
    sum = {sum.trades + scores[i].trades, std::max(sum.longest_us, scores[i].longest_us)};
  }
  for (const tessera_result& counter : client.call_all({kHotSteps.begin(), kHotSteps.end()}))
    require(counter.counter == sums[0].trades + sums[1].trades + 1, "the count of trades");
  std::printf(
      "%zu quick clients: %.0Lf trades a second, longest wait %.0f ms. %zu slow ones: %.1Lf, and %.0f ms\n",
      quick, sums[0].trades * 1.0s / kTime, sums[0].longest_us / 1000, slow, sums[1].trades * 1.0s / kTime,
      sums[1].longest_us / 1000);
}

// Two clients compete for the keys, and stop polling at some step. A third then wants the keys.
void measure_freezes() {
  std::array<Client, 3> clients;
  std::vector<double> waits;
  for (int run = 0; run < 100; ++run) {
    std::array<bool, 2> ended{};
    tessera_result result;
    const auto poll_both = [&] {
      for (size_t i = 0; i < ended.size(); ++i) ended.at(i) |= clients.at(i).poll(0, result);
    };
    for (size_t i = 0; i < ended.size(); ++i) clients.at(i).submit(transaction(kHotSteps));
    for (const auto start = steady_clock::now(); microseconds_since(start) < run * 30;) poll_both();
    const auto start = steady_clock::now();
    clients[2].call_all({transaction(kHotSteps)});
    waits.push_back(microseconds_since(start));
    clients[2].idle(2000);
    while (!ended[0] || !ended[1]) poll_both();
    for (const auto since = steady_clock::now(); microseconds_since(since) < 10'000;) poll_both();
  }
  std::printf("beside frozen clients: %td of %zu trades waited over 100 ms, and the longest %.0f ms\n",
              std::ranges::count_if(waits, [](double us) { return us > 100'000; }), waits.size(),
              std::ranges::max(waits) / 1000);
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view only = count > 1 ? arguments[1] : "";
  for (const size_t value_bytes : {100, 1200}) {
    if (only != "hot") measure_cost(value_bytes);
  }
  for (const auto& [quick, slow] : {std::pair(4, 0), {4, 1}, {4, 8}, {1, 0}, {1, 1}, {0, 8}}) {
    if (only != "cost") measure_rivals(quick, slow);
  }
  if (only != "cost") measure_freezes();
}
