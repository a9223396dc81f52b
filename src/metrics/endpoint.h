// Serves GET /metrics and GET /health over HTTP, from a thread of its own, until it is destroyed.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "metrics/page.h"

namespace tessera::metrics {

class Endpoint {
 public:
  // Both are called on the endpoint's thread, and must return within a second.
  using Collect = std::function<void(Page&)>;
  using FindProblem = std::function<std::optional<std::string>()>;  // /health is 503 with it, or 200.

  // `address` is "host:port", and port 0 picks a free one. Throws std::runtime_error, naming the address.
  Endpoint(const std::string& address, Collect collect, FindProblem find_problem);
  ~Endpoint();

  // With the port that it got.
  const std::string& address() const { return address_; }

 private:
  class Server;

  std::unique_ptr<Server> server_;
  std::string address_;
};

}  // namespace tessera::metrics
