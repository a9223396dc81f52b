// Times the C and C++ interfaces on the cluster of $TESSERA_CONFIG. api_speed.py prints the same table.
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <functional>
#include <tessera/tessera.hpp>

namespace {

using tessera::Request;
using Batch = std::vector<Request>;

void require(bool condition, const char* cause) {
  if (condition) return;
  std::fprintf(stderr, "failed: %s\n", cause);
  std::exit(1);
}

// Prints microseconds for each operation: on the clock, and of this process's CPU.
void measure(const Batch& batch, const std::function<void(const Batch&)>& run) {
  using namespace std::chrono_literals;
  const auto start = std::chrono::steady_clock::now();
  const std::clock_t cpu_start = std::clock();
  double operations = 0;
  for (; std::chrono::steady_clock::now() - start < 1s; operations += static_cast<double>(batch.size()))
    run(batch);
  std::printf(" %8.1f (%6.1f)",
              std::chrono::duration<double>(std::chrono::steady_clock::now() - start) / 1us / operations,
              static_cast<double>(std::clock() - cpu_start) * 1e6 / CLOCKS_PER_SEC / operations);
}

// Runs a batch to its end. A busy client takes more once it has been polled. `poll` returns how many ended.
void run_polled(const Batch& batch, auto submit, auto poll) {
  size_t left = batch.size();
  for (const Request& request : batch) {
    tessera_status status = TESSERA_OK;
    while ((status = submit(request)) == TESSERA_BUSY) left -= poll();
    require(status == TESSERA_OK, "submit");
  }
  while (left > 0) left -= poll();
}

tessera_action rewrite(void* /*context*/, tessera_item* const* items, size_t count) {
  for (size_t i = 0; i < count; ++i) items[i]->action = TESSERA_WRITE;
  return TESSERA_WRITE;
}

void print_rows(const char* name, const std::function<void(const Batch&)>& run) {
  for (const size_t size : {16, 1200, 1 << 20}) {
    const std::string value(size, 'v');
    std::vector<std::string> keys(size < 4096 ? 256 : 8);
    Batch puts;
    Batch gets;
    for (std::string& key : keys) {
      key = "speed:" + std::to_string(puts.size());
      puts.push_back(Request::put(key, value));
      gets.push_back(Request::get(key));
    }
    std::printf("%-13s %8zu", name, size);
    const Batch two_puts{puts[0], puts[1]};
    const Batch two_gets{gets[0], gets[1]};
    for (const Batch& batch : {Batch{puts[0]}, Batch{gets[0]}, puts, gets}) measure(batch, run);
    for (const Request& one : {Request::transaction(two_puts), Request::transaction(two_gets),
                               Request::transaction(two_gets, rewrite, nullptr)})
      measure({one}, run);
    std::printf("\n");
  }
  std::printf("  lease, add, sum     ");
  for (const Request& one : {Request::acquire_lease("speed:lease", "me", std::chrono::seconds(1)),
                             Request::add_to_counter("speed:sum"), Request::get_counter("speed:sum")})
    measure({one}, run);
  for (const int members : {100, 10'000}) {
    const std::string board = "speed:board:" + std::to_string(members);
    tessera::CollectionCommand fill("zadd", board);
    for (int member = 0; member < members; ++member) fill.add(member).add(member);
    run({fill.request()});
    std::printf("\n  zincrby, zrank %5d", members);
    for (const auto& one :
         {tessera::CollectionCommand("zincrby", board, 1, 7), tessera::CollectionCommand("zrank", board, 7)})
      measure({one.request()}, run);
  }
  std::printf("\n");
}

}  // namespace

int main() {
  std::printf(
      "us (CPU us)      bytes           one put           one get      batched puts      batched gets       "
      "commit of 2     snapshot of 2     function of 2\n");
  const tessera_options options{.size = sizeof options, .value_cache_bytes = -1};
  std::array<char, 256> error{};
  tessera_client* raw = nullptr;
  require(tessera_open(&options, &raw, error.data(), error.size()) == TESSERA_OK, error.data());
  std::vector<tessera_result> results(256);
  print_rows("C", [&](const Batch& batch) {
    const auto poll = [&] {
      const size_t count = tessera_poll(raw, results.data(), results.size(), -1);
      for (size_t i = 0; i < count; ++i) require(results[i].status == TESSERA_OK, results[i].message);
      return count;
    };
    run_polled(batch, [&](const tessera_request& request) { return tessera_submit(raw, &request); }, poll);
  });
  tessera_close(raw);

  tessera::Client client({.value_cache_bytes = -1});
  print_rows("C++ poll", [&](const Batch& batch) {
    const auto poll = [&] {
      const auto ended = client.poll(tessera::Client::kWhileInFlight);
      for (const tessera_result& result : ended) require(result.status == TESSERA_OK, result.message);
      return ended.size();
    };
    run_polled(batch, [&](const Request& request) { return client.submit(request); }, poll);
  });
  print_rows("C++ blocking", [&](const Batch& batch) {
    for (const tessera::Answer& answer : client.call_all(batch)) {
      require(answer.status == TESSERA_OK, answer.message.c_str());
    }
  });
}
