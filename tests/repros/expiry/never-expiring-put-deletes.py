#!/usr/bin/env python3
# Marks: test
"""A write that asks for no expiry, or for the longest one, keeps the key or is refused; it never deletes
the key and answers "applied".

Promise: C10 and C37 (a key vanishes only once some clock has reached its expiry); L14 for the timeout.
Trigger: no fault. (a) Saving with the expiry that was read, `put(k, v).expire_at(answer.expires_at_ms)`
or `--expire-at-ms 0`, where the key has none. (b) `expire_after`, `expire`, `mark` or `timeout` with
seconds::max(), minutes::max() or hours::max(), the usual way to say "for ever". Cause: (a) 0 means
"never" in every result, scan entry and update item (include/tessera/tessera.h:83, :134), but
src/store/request.cpp:80 makes it "1 ms after 1970". (b) include/tessera/tessera.hpp:69, :78, :93 and
:380 take milliseconds, so the implicit conversion wraps to a negative number, which request.cpp:80
takes for a time in the past, and tessera.hpp:79 for a timeout of 1 ms.
"""


from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <cstdio>
#include <functional>
#include <tessera/tessera.hpp>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  const bool control = argv[1][0] == '1';
  tessera::Client client;
  int deleted = 0, tried = 0;
  const auto attempt = [&](const char* what, std::function<tessera::Answer(const tessera::Answer&)> write) {
    Request first = Request::put("inventory", "sword");
    if (client.call(control ? first.expire_after(1h) : first).status) std::exit(2);
    const tessera::Answer written = write(client.get("inventory"));
    const bool gone = client.get("inventory").absent();
    std::fprintf(stderr, "%-48s %-8s the key is %s\n", what, tessera_status_name(written.status),
                 gone ? "GONE" : "there");
    ++tried, deleted += gone;
  };
  volatile long most = control ? 1000 : seconds::max().count();
  const Request put = Request::put("inventory", "sword,helm");
  attempt("put.expire_at(answer.expires_at_ms)",
          [&](auto& read) { return client.call(Request(put).expire_at(read.expires_at_ms)); });
  attempt("increment.expire_at(answer.expires_at_ms)", [&](auto& read) {
    (void)client.put("inventory", "7");
    return client.call(Request::increment("inventory").expire_at(read.expires_at_ms));
  });
  attempt("put.expire_after(seconds::max())",
          [&](auto&) { return client.call(Request(put).expire_after(seconds(most))); });
  attempt("put.expire_after(hours::max())",
          [&](auto&) { return client.call(Request(put).expire_after(hours(most))); });
  attempt("expire(seconds::max())", [&](auto&) { return client.expire("inventory", seconds(most)); });
  attempt("put.expire_after(milliseconds::max())",
          [&](auto&) { return client.call(Request(put).expire_after(milliseconds::max())); });
  const uint32_t timeout_ms = tessera_request(Request::get("k").timeout(seconds(most))).timeout_ms;
  int failed = 0;
  const std::string large(4 << 20, 'x');
  for (int n = 0; n < 20; ++n)
    failed += client.call(Request::put("save", large).timeout(seconds(most))).status != TESSERA_OK;
  std::fprintf(stderr, "timeout(seconds::max()) is %u ms, and %d of 20 puts of 4 MiB fail with it\n",
               timeout_ms, failed);
  std::printf("[%d, %d, %d]\n", tried, deleted, failed);
}
"""

with Cluster(memory="256MiB") as cluster:
    tried, deleted, failed = cluster.output(cluster.build(GAME), int(CONTROL))
verdict(
    not deleted and not failed,
    (
        f"{deleted} of {tried} writes that asked for no expiry deleted the key; {failed} of 20 puts with the"
        " longest timeout failed"
    ),
)
