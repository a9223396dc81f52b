#!/usr/bin/env python3
"""With every clock right, a key is absent once its expiry has passed, and lives for as long as was asked,
also for a client that lost its processor while it connected.

docs/testing.md: "A key vanishes only once some clock has reached its expiry. It is gone once all have."
On a loaded machine, the send that wakes a server often costs the sender some milliseconds. Here each send of
an opening client takes 40 ms. In the control the client sleeps before those sends.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <tessera/tessera.hpp>
using namespace std::chrono_literals;
using tessera::Request;

bool opening = true, sleeps_first = false;

extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  if (opening && sleeps_first) usleep(40000);
  const ssize_t sent = syscall(SYS_sendmsg, socket, message, flags);
  if (opening && !sleeps_first) usleep(40000);
  return sent;
}

extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  iovec piece{const_cast<void*>(bytes), size};
  const msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  return sendmsg(socket, &message, flags);
}

long wall_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

int main(int, char** words) {
  sleeps_first = words[1][0] == '1';
  tessera::Client client;
  opening = false;
  const long before = wall_ms();
  const long lock_ends = client.call(Request::put("lock", "x").expire_after(60s)).expires_at_ms;
  const long short_by = before + 60000 - lock_ends;
  const long expiry = wall_ms() + 20;
  if (client.call(Request::put("offer", "x").expire_at(expiry)).status != TESSERA_OK) return 1;
  long late_by = 0;
  for (long began = wall_ms(); client.get("offer").status == TESSERA_OK; began = wall_ms())
    late_by = began - expiry;
  std::printf("[%ld, %ld]\n", late_by, short_by);
}
"""

with Cluster(servers=3, code="2+1", memory="256MiB", shards=1) as cluster:
    game = cluster.build(GAME)
    late, short = map(max, zip(*(cluster.output(game, int(CONTROL)) for _ in range(5))))
# Clocks are read in whole milliseconds.
verdict(
    late <= 2 and short <= 2,
    f"a get that began {late} ms after a key's expiry returned it, and a lifetime was {short} ms short",
)
