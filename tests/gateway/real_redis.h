// A redis-server to compare the gateway with.
#pragma once

#include "gateway/raw_client.h"
#include "support/process.h"

namespace tessera::gateway {

class RealRedis {
 public:
  RawClient connect() const {
    if (!support::eventually([&] { return server_.out().find("Ready to accept") != std::string::npos; }))
      throw std::runtime_error("redis-server did not start: " + server_.out());
    return RawClient(kPort);
  }

 private:
  // The test has a network of its own.
  static constexpr uint16_t kPort = 7379;

  support::TempDir folder_;
  support::Process server_{{"redis-server", "--bind", "127.0.0.1", "--port", std::to_string(kPort), "--save",
                            "", "--dir", folder_.path()}};
};

}  // namespace tessera::gateway
