// Times transactions, leases and groups on the cluster of $TESSERA_CONFIG, which should be otherwise idle. It
// checks every answer. CPU time includes the tidying up that follows each answer.
#include <cstdio>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <functional>
#include <span>
#include <tessera/tessera.hpp>
#include <thread>

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using std::chrono::steady_clock;
using tessera::Request;

constexpr size_t kPlayers = 20'000;

void require(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "wrong: %s\n", what);
  std::exit(1);
}

double microseconds_since(steady_clock::time_point start) { return (steady_clock::now() - start) / 1.0us; }

double median(std::vector<double> numbers) {
  std::ranges::sort(numbers);
  return numbers[numbers.size() / 2];
}

double median_us(int runs, const std::function<void(int)>& action) {
  std::vector<double> times;
  for (int run = 0; run < runs; ++run) {
    const auto start = steady_clock::now();
    action(run);
    times.push_back(microseconds_since(start));
  }
  return median(times);
}

// The CPU time of this process, and of the servers and keepers if `tessera up` started them.
struct Cpu {
  double client_us = 0;
  double cluster_us = 0;
};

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

// Writes pairs of keys that it has just read, as two conditional puts or as one transaction. Two clients take
// turns, so that neither can skip the claim as a key's last writer does.
class Pairs {
 public:
  enum class Kind : uint8_t { kOnlyReads, kPuts, kTrades };

  explicit Pairs(size_t value_bytes) : value_(value_bytes, 'v') {
    std::vector<Request> puts;
    puts.reserve(kPlayers);
    for (size_t i = 0; i < kPlayers; ++i) keys_.push_back("speed:" + std::to_string(i));
    for (const std::string& key : keys_) puts.push_back(Request::put(key, value_));
    for (const tessera::Answer& put : clients_[1].call_all(puts)) require(put.found(), "a put");
  }

  // For one pair, with its reads. Like a game server, it goes on to the next batch once it has its answers.
  Cpu cost(Kind kind) {
    constexpr size_t kBatch = 121;
    constexpr size_t kLaps = 2;
    const Cpu before{client_cpu_us(), cluster_cpu_us()};
    double pairs = 0;
    for (size_t lap = 0; lap < kLaps; ++lap) {
      tessera::Client& client = clients_[lap % 2];
      for (size_t first = 0; first + (2 * kBatch) <= kPlayers; first += 2 * kBatch, pairs += kBatch)
        write(client, {&keys_[first], 2 * kBatch}, kind);
      client.flush(10s);
    }
    return {(client_cpu_us() - before.client_us) / pairs, (cluster_cpu_us() - before.cluster_us) / pairs};
  }

  // The median time of one pair's writes.
  double lone_us(Kind kind) {
    std::vector<double> times;
    for (size_t i = 0; i < 1000; ++i) {
      times.push_back(write(clients_[i % 2], {&keys_[i - (i % 2)], 2}, kind));
      clients_[i % 2].flush(10s);
    }
    return median(times);
  }

 private:
  static double client_cpu_us() { return 1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

  // Returns how long the writes took.
  double write(tessera::Client& client, std::span<const std::string> keys, Kind kind) {
    const std::vector<tessera::Answer> reads = client.multi_get(keys);
    if (kind == Kind::kOnlyReads) return 0;
    std::vector<std::vector<Request>> steps(kind == Kind::kTrades ? keys.size() / 2 : 0);
    std::vector<Request> requests;
    for (size_t i = 0; i < keys.size(); ++i)
      (steps.empty() ? requests : steps[i / 2])
          .push_back(Request::put(keys[i], value_).if_version(reads[i].version));
    for (const std::vector<Request>& pair : steps) requests.push_back(Request::transaction(pair));
    const auto start = steady_clock::now();
    for (const tessera::Answer& answer : client.call_all(requests)) require(answer.found(), "a write");
    return microseconds_since(start);
  }

  std::array<tessera::Client, 2> clients_;
  std::vector<std::string> keys_;
  std::string value_;
};

void measure_pairs(size_t value_bytes) {
  using Kind = Pairs::Kind;
  Pairs pairs(value_bytes);
  std::array<std::vector<double>, 2> client;  // Of the puts, and of the trades.
  std::array<std::vector<double>, 2> all;
  for (int round = 0; round < 9; ++round) {
    for (const bool atomic : {false, true}) {
      const Cpu both = pairs.cost(atomic ? Kind::kTrades : Kind::kPuts);
      const Cpu reads = pairs.cost(Kind::kOnlyReads);
      client.at(atomic).push_back(both.client_us - reads.client_us);
      all.at(atomic).push_back(client.at(atomic).back() + both.cluster_us - reads.cluster_us);
    }
  }
  const auto show = [](const char* what, double puts, double trade) {
    std::printf("  %s: %.1f us for two puts, %.1f us for a trade, %.2f times\n", what, puts, trade,
                trade / puts);
  };
  std::printf("values of %zu bytes\n", value_bytes);
  show("in batches, the client's CPU", median(client[0]), median(client[1]));
  show("in batches, the CPU of all processes", median(all[0]), median(all[1]));
  const double puts = pairs.lone_us(Kind::kPuts);
  show("alone, until the answer", puts, pairs.lone_us(Kind::kTrades));
}

// Eight clients increment the same two keys.
void measure_rivals() {
  tessera::Client client;
  const std::vector steps{Request::increment("speed:one"), Request::increment("speed:other")};
  const std::int64_t before = client.commit(steps).entries.at(0).counter;
  const auto start = steady_clock::now();
  {
    std::vector<std::jthread> rivals(8);
    for (std::jthread& rival : rivals) {
      rival = std::jthread([&] {
        for (tessera::Client mine; steady_clock::now() < start + 2s;) {
          const tessera::Answer both = mine.commit(steps);
          require(both.found() && both.entries[0].counter == both.entries[1].counter,
                  "a contended transaction");
        }
      });
    }
  }
  const auto count = static_cast<double>(client.commit(steps).entries.at(0).counter - before);
  std::printf("8 rivals on two keys: %.0f transactions a second\n", count * 1e6 / microseconds_since(start));
}

void measure_others() {
  tessera::Client client;
  for (const size_t count : {2, 128, 1024}) {
    std::vector<std::string> keys(count);
    std::vector<Request> puts;
    puts.reserve(count);
    for (size_t i = 0; i < count; ++i)
      puts.push_back(Request::put(keys[i] = "speed:wide:" + std::to_string(i), "value"));
    const double write = median_us(21, [&](int) { require(client.commit(puts).found(), "a batch"); });
    client.flush(10s);
    const double read = median_us(21, [&](int) { require(client.snapshot(keys).found(), "a snapshot"); });
    std::printf("%4zu keys: %.0f us to put, %.0f us for a snapshot\n", count, write, read);
  }
  const auto player = [](int number) { return "speed:player:" + std::to_string(number); };
  const double join = median_us(500, [&](int i) {
    require(client.call(Request::put(player(i / 5) + ":" + std::to_string(i % 5), "v").group(player(i / 5)))
                .found(),
            "a join");
  });
  const double list = median_us(100, [&](int i) {
    int found = 0;
    const auto count = [&](const tessera::Entry& /*entry*/) { ++found; };
    require(client.scan_group(player(i), count, true).found(), "an export");
    require(found == 5, "the keys of an export");
  });
  const double erase =
      median_us(100, [&](int i) { require(client.erase_group(player(i)).counter == 5, "an erase"); });
  std::printf("a group of 5: %.0f us to put a key, %.0f us to export, %.0f us to erase\n", join, list, erase);
  const std::int64_t token = client.acquire_lease("speed:lease", "me", 1s).counter;
  std::printf("a lease: %.0f us to renew\n", median_us(101, [&](int) {
                require(client.renew_lease("speed:lease", token, 1s).found(), "a renewal");
              }));
  std::vector<tessera::Client> opened;
  tessera::ClientOptions options;
  options.open_in_background = true;
  std::printf("an open in the background: %.0f us\n",
              median_us(21, [&](int) { opened.emplace_back(options); }));
}

}  // namespace

int main() {
  for (const size_t value_bytes : {100, 1200}) measure_pairs(value_bytes);
  measure_rivals();
  measure_others();
}
