// A gateway inside the test program, where it talks to the store of unruly_store.cpp.
#pragma once

#include <gmock/gmock.h>

#include "gateway/raw_client.h"
#include "gateway/server.h"
#include "support/process.h"

namespace tessera::gateway {

constexpr const char* kOk = "+OK\r\n";
constexpr const char* kNull = "$-1\r\n";
inline std::string integer(int64_t value) { return ":" + std::to_string(value) + "\r\n"; }
inline std::string repeat(const std::string& text, size_t count) {
  std::string all;
  for (size_t i = 0; i < count; ++i) all += text;
  return all;
}
inline auto is_error(const std::string& start) { return testing::StartsWith("-" + start); }

// Has the effect of the key "release", for when the gateway lets no write through.
void release_the_store();

class InProcess {
 public:
  explicit InProcess(Settings settings = {})
      : server_(loop_, on_loopback(std::move(settings)), std::vector<Client>(2)) {}
  ~InProcess() {
    loop_.post([this] { done_ = true; });
  }

  uint16_t port() const { return server_.port(); }
  RawClient connect() const { return RawClient(port()); }

  double metric(const std::string& name) const {
    metrics::Page page;
    server_.collect(page);
    const std::string text = page.text();
    const std::string start = "\ntessera_gateway_" + name + " ";
    return std::stod(text.substr(text.find(start)).substr(start.size()));
  }

 private:
  static Settings on_loopback(Settings settings) {
    settings.address = "127.0.0.1:0";
    return settings;
  }

  net::Loop loop_;
  Server server_;
  bool done_ = false;
  std::jthread acceptor_{[this] {
    while (!done_) loop_.turn();
  }};
};

inline void wait_for_commands(const InProcess& gateway, double count) {
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("commands_total") >= count; }))
      << "no command began";
}

}  // namespace tessera::gateway
