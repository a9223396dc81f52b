#include "bench/echo.h"

#include <sys/socket.h>

#include "bench/process.h"
#include "bench/socket.h"

namespace tessera::bench {
namespace {

constexpr size_t kRequestBytes = 32;
constexpr size_t kHomeReplyBytes = 34;

void receive_all(const Descriptor& socket, MutableBytes room, bool spins) {
  while (!room.empty()) room = room.subspan(receive_some(socket, room, spins ? MSG_DONTWAIT : 0));
}

struct Connection {
  Descriptor near;
  Descriptor far;
  std::string reply;
};

Connection connect_pair(size_t reply_bytes) {
  const Descriptor listener = listen_on_free_port();
  Descriptor near = connect_to(port_of(listener));
  return {std::move(near), accept_from(listener), std::string(reply_bytes, '!')};
}

}  // namespace

Latency time_echo(const Echo& echo, Nanos span) {
  std::vector<Connection> connections;
  if (echo.with_home) connections.push_back(connect_pair(kHomeReplyBytes));
  connections.push_back(connect_pair(echo.reply_bytes));
  std::string request(kRequestBytes, '?');
  const Shared<Histogram> latencies;

  Crew servers;
  for (const Connection& connection : connections) {
    servers.start([&] {
      while (true) {
        receive_all(connection.far, request, echo.server_spins);
        send_some(connection.far, connection.reply, 0);
      }
    });
  }
  Crew client;
  client.start([&] {
    for (Nanos start = now(), end = start + span; start < end;) {
      for (const Connection& connection : connections) send_some(connection.near, request, 0);
      for (Connection& connection : connections)
        receive_all(connection.near, connection.reply, echo.client_spins);
      const Nanos answered = now();
      latencies->record(answered - std::exchange(start, answered));
    }
  });
  client.join();
  return latencies->summary();
}

}  // namespace tessera::bench
