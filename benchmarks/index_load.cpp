// Inserts small keys into the cluster of $TESSERA_CONFIG as fast as it takes them, beside a game that reads
// those keys and saves its own. It checks every answer, and prints a line of JSON every second.
//
//   index_load KEYS LOADERS
#include <atomic>
#include <cstdio>
#include <random>
#include <tessera/tessera.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;
using tessera::Request;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kBatch = 512;
constexpr uint64_t kMatches = 3000;
constexpr uint64_t kSavesOfATick = 150;
constexpr uint64_t kGetsOfATick = 850;
constexpr auto kTick = 50ms;

std::string key_of(uint64_t number) { return "key:" + std::to_string(number); }
std::string value_of(uint64_t number) { return std::to_string(number * 7919 % 100'000'000); }
std::string match_of(uint64_t number) { return "match:" + std::to_string(number % kMatches); }

class Run {
 public:
  Run(uint64_t keys, uint64_t loaders) : keys_(keys), stored_(loaders) {}

  // Loader `i` has every batch whose number leaves that remainder.
  void load(uint64_t loader) {
    tessera::Client client({.timeout = 60s});
    for (uint64_t first = loader * kBatch; first < keys_; first += stored_.size() * kBatch) {
      Batch batch;
      for (uint64_t n = first; n < std::min(first + kBatch, keys_); ++n)
        batch.emplace_back(key_of(n), value_of(n));
      call(client, batch, batch.size(), Clock::now(), longest_insert_us_);
      stored_[loader] = first + (stored_.size() * kBatch);
    }
    stored_[loader] = keys_;
  }

  // A tick that starts late counts its wait from when it was due.
  void play() {
    tessera::Client client({.timeout = 60s});
    std::mt19937_64 random(keys_);
    uint64_t saves = 0;
    for (auto due = Clock::now(); stored() < keys_; due = std::max(due + kTick, Clock::now() - kTick)) {
      std::this_thread::sleep_until(due);
      Batch batch;
      for (; batch.size() < kSavesOfATick; ++saves) batch.emplace_back(match_of(saves), value_of(saves));
      const uint64_t earlier = saves - std::min(saves, 2 * kSavesOfATick);
      for (uint64_t n = earlier; n + kSavesOfATick < saves; ++n) batch.emplace_back(match_of(n), value_of(n));
      for (const uint64_t end = stored(); end > 0 && batch.size() < kSavesOfATick + kGetsOfATick;) {
        const uint64_t n = random() % end;
        batch.emplace_back(key_of(n), value_of(n));
      }
      call(client, batch, kSavesOfATick, due, longest_tick_us_);
    }
  }

  // False after the last line.
  bool report() {
    const uint64_t keys = stored();
    std::printf(R"({"keys": %lu, "insert_ms": %.1f, "tick_ms": %.1f, "failed": %lu, "wrong": %lu})"
                "\n",
                keys, static_cast<double>(longest_insert_us_.exchange(0)) / 1000,
                static_cast<double>(longest_tick_us_.exchange(0)) / 1000, failed_.load(), wrong_.load());
    std::fflush(stdout);
    return keys < keys_;
  }

  // A scan must list each key that was loaded.
  void check_all() {
    std::vector<bool> seen(keys_);
    tessera::Client client({.timeout = 60s});
    for (uint64_t cursor = 0;;) {
      const tessera::Answer page = client.call(Request::scan("key:", cursor).count(4096).with_values(true));
      if (page.status != TESSERA_OK) ++failed_;
      for (const auto& entry : page.entries) {
        const uint64_t n = std::stoull(entry.key.substr(4));
        n < keys_&& entry.value == value_of(n) ? void(seen[n] = true) : void(++wrong_);
      }
      cursor = page.cursor;
      if (cursor == 0) break;
    }
    wrong_ += std::ranges::count(seen, false);
  }

 private:
  using Batch = std::vector<std::pair<std::string, std::string>>;

  // Every key below it has been acknowledged.
  uint64_t stored() const {
    uint64_t least = keys_;
    for (const auto& next : stored_) least = std::min(least, next.load());
    return least;
  }

  // Puts the first pairs, and expects to get the rest.
  void call(tessera::Client& client, const Batch& batch, size_t puts, Clock::time_point began,
            std::atomic<int64_t>& longest_us) {
    std::vector<Request> requests;
    for (const auto& [key, value] : batch)
      requests.push_back(requests.size() < puts ? Request::put(key, value) : Request::get(key));
    const auto answers = client.call_all(requests);
    const int64_t took_us = (Clock::now() - began) / 1us;
    for (int64_t known = longest_us; known < took_us && !longest_us.compare_exchange_weak(known, took_us);) {
    }
    for (size_t i = 0; i < batch.size(); ++i) {
      if (!answers[i].found() && !answers[i].absent()) {
        ++failed_;
      } else if (i >= puts && answers[i].value != batch[i].second) {
        ++wrong_;
      }
    }
  }

  uint64_t keys_;
  std::vector<std::atomic<uint64_t>> stored_;  // The first key of each loader that is not stored yet.
  std::atomic<int64_t> longest_insert_us_;
  std::atomic<int64_t> longest_tick_us_;
  std::atomic<uint64_t> failed_;
  std::atomic<uint64_t> wrong_;
};

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  if (argc != 3) return 2;
  const uint64_t loaders = std::stoull(argv[2]);
  Run run(std::stoull(argv[1]), loaders);
  {
    std::vector<std::jthread> threads;
    threads.emplace_back(&Run::play, &run);
    for (uint64_t loader = 0; loader < loaders; ++loader) threads.emplace_back(&Run::load, &run, loader);
    do {
      std::this_thread::sleep_for(1s);
    } while (run.report());
  }
  run.check_all();
  run.report();
}
