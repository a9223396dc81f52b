#!/usr/bin/env python3
# Marks: open
"""When 100 clients with round trips of 50 ms each increment one key, none of them waits for 10 s.

Each client hears of its replies 50 ms late, as on a slow link. Writers of one key take turns of several
round trips each, so the last one's wait grows with their number. The control has 10.
"""

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <dlfcn.h>
#include <sys/epoll.h>

#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

thread_local bool is_far = false;

extern "C" int epoll_pwait2(int fd, epoll_event* events, int most, const timespec* wait,
                            const sigset_t* mask) {
  static const auto real = reinterpret_cast<decltype(&epoll_pwait2)>(dlsym(RTLD_NEXT, "epoll_pwait2"));
  if (is_far) std::this_thread::sleep_for(50ms);
  return real(fd, events, most, wait, mask);
}

int main(int, char** argv) {
  std::vector<tessera::Client> clients(std::stoi(argv[1]));
  std::atomic<int> failed = 0;
  std::vector<std::jthread> games;
  for (tessera::Client& client : clients) {
    games.emplace_back([&] {
      is_far = true;
      if (client.submit(tessera::Request::increment("score"))) std::exit(2);
      while (client.stats().in_flight > 0) {
        for (const tessera_result& result : client.poll()) failed += result.status != TESSERA_OK;
      }
    });
  }
  games.clear();
  std::printf("%d\n", failed.load());
}
"""

CLIENTS = 10 if CONTROL else 100
with Cluster(memory="256MiB") as cluster:
    failed = cluster.output(cluster.build(GAME), CLIENTS)
verdict(not failed, f"{failed} of {CLIENTS} increments reached their deadline of 10 s")
