#!/usr/bin/env python3
# Marks: quiet
"""With default settings, 1,500 client processes get the 110,000 puts a second that a few get, with no
failure and a p99 under 1 s.
"""


from lib.harness import CONTROL, Cluster, verdict

PROCESSES, RATE = 100 if CONTROL else 1500, 110_000
# Each process puts batches of its own keys at random times. A batch's wait counts from its scheduled start.
WRITERS = r"""
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <random>
#include <tessera/tessera.hpp>
using namespace std::chrono;

struct Shared {
  std::atomic<size_t> batches, applied, failed;
  float ms[1 << 22];
};

int main(int, char** argv) {
  constexpr int kBatch = 16, kSeconds = 10;
  const int processes = std::stoi(argv[1]), rate = std::stoi(argv[2]);
  auto& shared = *static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const auto begin = steady_clock::now() + 3s, end = begin + seconds(kSeconds);
  for (int process = 0; process < processes; ++process) {
    if (fork() != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    tessera::Client client;
    std::mt19937 random(process);
    std::exponential_distribution<> gap(1.0 * rate / kBatch / processes);
    const std::string value(1000, 'x');
    const auto poll_until = [&](auto time) {
      while (steady_clock::now() < time) client.poll(ceil<microseconds>(time - steady_clock::now()) + 1us);
    };
    for (auto due = begin; (due += duration_cast<nanoseconds>(duration<double>(gap(random)))) < end &&
                           steady_clock::now() < end;) {
      poll_until(due);
      std::vector<std::string> keys(kBatch);
      std::vector<tessera::Request> puts;
      for (auto& key : keys)
        puts.push_back(tessera::Request::put(
            key = std::to_string(process) + ":" + std::to_string(random() % 256), value));
      for (const auto& answer : client.call_all(puts)) ++(answer.found() ? shared.applied : shared.failed);
      shared.ms[shared.batches++] = duration<float, std::milli>(steady_clock::now() - due).count();
    }
    poll_until(end);
    return 0;
  }
  while (wait(nullptr) > 0) continue;
  const size_t count = shared.batches;
  std::sort(shared.ms, shared.ms + count);
  std::printf("[%zu, %zu, %f, %f]\n", shared.applied / kSeconds, shared.failed.load(), shared.ms[count / 2],
              shared.ms[count * 99 / 100]);
}
"""

with Cluster(servers=10, memory="1920MiB") as cluster:
    rate, failed, p50, p99 = cluster.output(cluster.build(WRITERS), PROCESSES, RATE)
verdict(
    rate >= 0.95 * RATE and not failed and p99 <= 1000,
    (
        f"{rate} of {RATE} puts a second from {PROCESSES} processes; p50 {p50:.0f} ms, p99 {p99:.0f} ms (goal"
        f" 1000), {failed} failed"
    ),
)
