// A real cluster, and a client that reaches it through the public API alone.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <tessera/tessera.hpp>

#include "support/local_cluster.h"

namespace tessera {

using namespace std::chrono_literals;

inline std::string random_bytes(size_t size, uint32_t seed) {
  std::string bytes(size, '\0');
  std::minstd_rand random(seed + 1);
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

class ApiTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(client.is_open()) << client.last_error(); }

  Client open(ClientOptions options = {}) const {
    options.config_path = cluster.config();
    return Client(options);
  }

  // The answers to all that is in flight, by tag.
  static std::map<uint64_t, Answer> drain(Client& from) {
    std::map<uint64_t, Answer> answers;
    while (from.stats().in_flight > 0) {
      for (const tessera_result& result : from.poll(Client::kWhileInFlight)) {
        EXPECT_TRUE(answers.emplace(result.tag, Answer(result)).second)
            << "a second result for " << result.tag;
      }
    }
    return answers;
  }

  void on_each_server(void (support::LocalCluster::*act)(const std::string&) const) {
    for (int i = 0; i < 6; ++i) (cluster.*act)("memd-" + std::to_string(i));
  }

  support::LocalCluster cluster;
  Client client = open();
};

inline auto ended(tessera_status status) { return testing::Field("status", &Answer::status, status); }
inline auto is_ok() { return ended(TESSERA_OK); }

inline void PrintTo(const Answer& answer, std::ostream* to) {
  *to << tessera_status_name(answer.status) << " (" << answer.message << ") with " << answer.value.size()
      << " bytes: " << answer.value.substr(0, 40);
}

}  // namespace tessera
