// The whole gateway: it accepts connections and deals them out to its workers.
#pragma once

#include <list>

#include "gateway/worker.h"
#include "metrics/page.h"

namespace tessera::gateway {

class Server {
 public:
  // Starts a worker for each client, and gives them some time to reach the store before it listens. Throws
  // std::system_error if it cannot listen.
  Server(net::Loop& loop, Settings settings, std::vector<Client> clients, net::Descriptor listening = {});
  // Answers the commands that are in flight first.
  ~Server();

  uint16_t port() const { return shared_.port; }

  // Any thread may call these.
  void collect(metrics::Page& page) const;
  std::optional<std::string> problem() const;

 private:
  void accept(net::Descriptor socket);

  Shared shared_;
  LatestCensus census_;
  std::list<Worker> workers_;
  std::unique_ptr<net::Listener> listener_;
};

}  // namespace tessera::gateway
