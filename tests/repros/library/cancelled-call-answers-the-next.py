#!/usr/bin/env python3
"""A get never returns another key's value, and a put that was not applied is never called applied.

Since 6bc529d a cancellation acts in the middle of a blocking C++ call, between its submit and its poll.
`call_each` numbers every call's requests from kMaxTag + 1, so the abandoned request answers the next call.
Here that is in a destructor, which runs before the thread's client is closed. The control defers the
cancellation to the end of the loop, as the library did before that commit.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <pthread.h>
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
std::atomic<int> loops, wrong_gets, false_locks, rounds;
bool control;

struct Farewell {
  tessera::Client& client;
  ~Farewell() {
    if (rounds % 2) {
      const auto answer = client.get("wallet:bob");
      wrong_gets += answer.found() && answer.value != "bob";
    } else {
      false_locks += client.create("lock", "mine").outcome() == tessera::Outcome::kApplied;
    }
  }
};

void* work(void*) {
  tessera::Client client;
  const Farewell farewell{client};
  for (;; ++loops) {
    if (control) pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    (void)client.get("wallet:alice");
    if (control) pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, nullptr), pthread_testcancel();
  }
}

int main(int, char** argv) {
  control = argv[1][0] == 'T';
  tessera::Client client;
  if (!client.put("wallet:alice", "alice").found() || !client.put("wallet:bob", "bob").found()) return 3;
  if (!client.put("lock", "a rival's").found()) return 3;
  for (; rounds < 2000; ++rounds) {
    pthread_t worker;
    loops = 0;
    pthread_create(&worker, nullptr, work, nullptr);
    while (loops < 3) usleep(200);
    pthread_cancel(worker), pthread_join(worker, nullptr);
  }
  std::printf("[%d, %d]", wrong_gets.load(), false_locks.load());
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    gets, locks = cluster.output(cluster.build(GAME), CONTROL)
verdict(
    not gets and not locks,
    f"{gets} of 1000 gets gave another key's value, and {locks} of 1000 creates of a held lock were applied",
)
