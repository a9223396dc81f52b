// Trades coins for items, through any number of power cuts. Each trade also counts itself in its trader's
// key. Half of the traders sync every trade, and the others none.
//
// For each line of input it waits until every key answers and more trades have been synced, and prints how
// many have been in all. It exits with 1 if a key is absent, a sum is wrong or a synced trade is missing.
#include <array>
#include <atomic>
#include <iostream>
#include <random>
#include <tessera/tessera.hpp>
#include <thread>

namespace {

using tessera::Request;

constexpr int kPlayers = 24;
constexpr int kTraders = 6;
constexpr std::chrono::milliseconds kTimeout{1000};
using Counts = std::array<std::atomic<int64_t>, kTraders>;

std::string key_of(const char* kind, uint64_t number) { return kind + std::to_string(number); }

[[noreturn]] void fail(const std::string& why) {
  std::cout << why << '\n' << std::flush;
  std::_Exit(1);
}

// Each step's value or counter. It is empty if the transaction has failed.
std::vector<int64_t> transact(tessera::Client& client, const std::vector<tessera_request>& steps) {
  std::vector<int64_t> numbers;
  if (client.submit({.size = sizeof(tessera_request),
                     .op = TESSERA_TRANSACTION,
                     .steps = steps.data(),
                     .step_count = steps.size()}) != TESSERA_OK)
    return numbers;
  for (const tessera_result& result : client.poll(std::chrono::microseconds(-1))) {
    for (size_t i = 0; i < steps.size() && result.status == TESSERA_OK; ++i) {
      const tessera_result step = tessera_step_result(&result, i);
      if (step.status != TESSERA_OK) fail("a key is absent");
      numbers.push_back(steps[i].op == TESSERA_GET ? std::stoll(std::string(step.value.data, step.value.size))
                                                   : step.counter);
    }
  }
  return numbers;
}

void keep_trading(int trader, Counts& synced, std::atomic<int64_t>& syncs) {
  tessera::Client client({.timeout = kTimeout});
  for (std::mt19937 random(trader);;) {
    const uint64_t buyer = random() % kPlayers;
    const uint64_t seller = (buyer + 1 + (random() % (kPlayers - 1))) % kPlayers;
    const auto price = static_cast<int64_t>(1 + (random() % 1000));
    const std::array keys{key_of("trades:", trader), key_of("coins:", buyer), key_of("coins:", seller),
                          key_of("items:", buyer), key_of("items:", seller)};
    const uint64_t mark = client.stats().loss_mark;
    const std::vector<int64_t> after =
        transact(client, {Request::increment(keys[0], 1), Request::increment(keys[1], -price),
                          Request::increment(keys[2], price), Request::increment(keys[3], 1),
                          Request::increment(keys[4], -1)});
    if (after.empty()) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    if (!after.empty() && after[0] <= synced[trader]) fail("a synced trade is lost");
    if (after.empty() || trader % 2 == 0 ||
        client.sync(keys[random() % keys.size()], mark).status != TESSERA_OK)
      continue;
    synced[trader] = after[0];
    ++syncs;
  }
}

}  // namespace

int main() {
  std::vector<std::string> keys;
  for (const auto& [kind, count] :
       {std::pair("coins:", kPlayers), {"items:", kPlayers}, {"trades:", kTraders}}) {
    for (int number = 0; number < count; ++number) keys.push_back(key_of(kind, number));
  }
  tessera::Client client({.timeout = 5 * kTimeout});
  std::vector<tessera_request> gets;
  for (const std::string& key : keys) {
    if (client.put(key, "1000000").status != TESSERA_OK || client.sync(key).status != TESSERA_OK) return 2;
    gets.push_back(Request::get(key));
  }
  Counts synced{};
  std::atomic<int64_t> syncs = 0;
  for (int trader = 0; trader < kTraders; ++trader)
    std::thread(keep_trading, trader, std::ref(synced), std::ref(syncs)).detach();
  for (std::string line; std::getline(std::cin, line);) {
    std::vector<int64_t> found;
    for (const int64_t before = syncs; found.empty() || syncs < before + 20;
         std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
      found = transact(client, gets);
      std::array<int64_t, 3> sums{};
      for (size_t i = 0; i < found.size(); ++i) sums[i / kPlayers] += found[i] - 1'000'000;
      if (sums[0] != 0 || sums[1] != 0) fail("the coins or the items do not add up");
    }
    std::cout << syncs << '\n' << std::flush;
  }
  std::_Exit(0);
}
