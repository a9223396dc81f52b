// The `tessera gateway` program on a cluster of real processes.
#pragma once

#include <gmock/gmock.h>
#include <httplib.h>
#include <sys/wait.h>

#include <fstream>

#include "gateway/raw_client.h"
#include "support/local_cluster.h"

namespace tessera::gateway {

using support::Arguments;
using support::Process;
using support::Ran;

constexpr const char* kPassword = "open-sesame-open-barley";

inline Arguments operator+(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

inline void wait_until_it_says(const Process& process, const std::string& text) {
  const auto said = [&] { return process.out().find(text) != std::string::npos; };
  if (!support::eventually([&] { return said() || !process.running(); }) || !said()) {
    throw std::runtime_error("expected '" + text + "', and got: " + process.out() + process.err());
  }
}

class GatewayOnCluster : public testing::Test {
 protected:
  // Those lines go under [client] in the configuration.
  explicit GatewayOnCluster(const std::string& client_settings = "")
      : gateway(gateway_command(client_settings)) {
    wait_until_it_says(gateway, "listening on");
  }

  Arguments gateway_command(const std::string& client_settings = "") const {
    if (!client_settings.empty())
      std::ofstream(cluster.config(), std::ios::app) << "\n[client]\n" << client_settings << "\n";
    support::write_file(cluster.dir() / "password", std::string(kPassword) + "\n");
    return cluster.command({"gateway", "--port", "0", "--metrics", "127.0.0.1:0", "--threads", "2",
                            "--allow-flush", "--password-file", cluster.dir() / "password"});
  }

  std::string port(const std::string& of = "listening") const { return port_of(gateway, of); }
  static std::string port_of(const Process& process, const std::string& of) {
    const std::string out = process.out();
    const std::string start = of + " on 127.0.0.1:";
    return std::to_string(std::stoi(out.substr(out.find(start)).substr(start.size())));
  }

  Arguments tool(const std::string& name) const {
    return {name, "-h", "127.0.0.1", "-p", port(), "-a", kPassword};
  }
  Ran cli(const Arguments& words, const std::string& input = "") const {
    return support::run(tool("redis-cli") + words, input);
  }

  RawClient connect() const {
    RawClient redis(std::stoi(port()));
    redis.call({"AUTH", kPassword});
    return redis;
  }

  void pause_gateway() {
    gateway.signal(SIGSTOP);
    siginfo_t stopped{};
    ASSERT_EQ(::waitid(P_PID, gateway.pid(), &stopped, WSTOPPED | WNOWAIT), 0);
  }

  httplib::Response http(const std::string& path) const {
    const httplib::Result result = httplib::Client("127.0.0.1", std::stoi(port("metrics"))).Get(path);
    return result ? *result : httplib::Response();
  }

  std::string home() const { return cluster.node_at(cluster.status()["shards"][0]["home"]); }

  support::LocalCluster cluster;
  Process gateway;
};

}  // namespace tessera::gateway
