// A second gateway on the same cluster.
#pragma once

#include <list>

#include "gateway/on_cluster.h"

namespace tessera::gateway {

class TwoGateways : public GatewayOnCluster {
 protected:
  TwoGateways() { wait_until_it_says(second, "listening on"); }

  RawClient connect_to_second() const {
    RawClient redis(std::stoi(port_of(second, "listening")));
    redis.call({"AUTH", kPassword});
    return redis;
  }

  // Each program is also given both ports, the password, and the file that tells it to stop.
  void run_across_a_crash(const std::vector<Arguments>& programs) {
    const std::filesystem::path stop_file = cluster.dir() / "stop";
    std::list<Process> running;
    EXPECT_NO_THROW({
      for (const Arguments& program : programs) {
        running.emplace_back(program + Arguments{port(), port_of(second, "listening"), kPassword, stop_file});
        wait_until_it_says(running.back(), "running");
      }
      cluster.kill(home());
      cluster.wait_until_whole();
    });
    support::write_file(stop_file, "");
    for (Process& each : running) {
      const Ran ran = each.wait();
      EXPECT_EQ(ran.code, 0) << ran;
    }
  }

  Process second{gateway_command()};
};

}  // namespace tessera::gateway
