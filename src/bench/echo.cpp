#include "bench/echo.h"

#include <sys/socket.h>

#include "bench/process.h"
#include "bench/socket.h"

namespace tessera::bench {
namespace {

constexpr size_t kRequestBytes = 32;

void receive_all(const Descriptor& socket, MutableBytes room, bool spins) {
  while (!room.empty()) room = room.subspan(receive_some(socket, room, spins ? MSG_DONTWAIT : 0));
}

}  // namespace

Latency time_echo(const Echo& echo, Nanos span) {
  const Descriptor listener = listen_on_free_port();
  const Descriptor near = connect_to(port_of(listener));
  const Descriptor far = accept_from(listener);
  std::string request(kRequestBytes, '?');
  std::string reply(echo.reply_bytes, '!');
  const Shared<Histogram> latencies;

  Crew server;
  server.start([&] {
    while (true) {
      receive_all(far, request, echo.server_spins);
      send_some(far, reply, 0);
    }
  });
  Crew client;
  client.start([&] {
    for (Nanos start = now(), end = start + span; start < end;) {
      send_some(near, request, 0);
      receive_all(near, reply, echo.client_spins);
      const Nanos answered = now();
      latencies->record(answered - std::exchange(start, answered));
    }
  });
  client.join();
  return latencies->summary();
}

}  // namespace tessera::bench
