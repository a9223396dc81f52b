#include "cli/helpers.h"

#include <httplib.h>

#include "base/random.h"
#include "tessera/tessera.hpp"

namespace tessera::cli {
namespace {

std::vector<std::string> resting_keys() {
  std::vector<std::string> keys(RestingData::kKeys);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = "resting:" + std::to_string(i);
  return keys;
}

std::string resting_value(size_t index) {
  Random random(index);
  std::string value(200 + random.below(2000), '\0');
  for (char& byte : value) byte = static_cast<char>(random.next());
  return value;
}

}  // namespace

Ran tessera(Arguments arguments, const std::string& input) {
  arguments.insert(arguments.begin(), {"env", "-u", "TESSERA_CONFIG", support::program("tessera")});
  return support::run(arguments, input);
}

json server_in(const json& status, const std::string& address) {
  for (const json& server : status.at("servers")) {
    if (server.at("address") == address) return server;
  }
  return nullptr;
}

std::string fetch(const std::string& address, const std::string& path) {
  const httplib::Result reply = httplib::Client("http://" + address).Get(path);
  return reply ? std::to_string(reply->status) + " " + reply->body : "no answer";
}

RestingData::RestingData(const LocalCluster& cluster) : config_(cluster.config()) {
  {
    Client client({.config_path = config_, .max_in_flight = 512});
    const std::vector<std::string> keys = resting_keys();
    std::vector<std::string> values(keys.size());
    std::vector<Request> puts;
    for (size_t i = 0; i < keys.size(); ++i) {
      values[i] = resting_value(i);
      puts.push_back(Request::put(keys[i], values[i]));
    }
    for (const Answer& answer : client.call_all(puts)) {
      if (answer.status != TESSERA_OK) throw std::runtime_error("a put failed: " + answer.message);
    }
  }
  cluster.wait_for([](const json& now) { return now.at("keys") >= kKeys && now.at("log_bytes") == 0; });
}

std::map<int, int> RestingData::read() const {
  // With all of them in flight at once, the gets' deadline would judge how fast this machine is.
  Client client({.config_path = config_, .max_in_flight = 2048});
  const std::vector<Answer> answers = client.multi_get(resting_keys());
  std::map<int, int> counts;
  int wrong = 0;
  for (size_t i = 0; i < answers.size(); ++i) {
    ++counts[answers[i].status];
    if (answers[i].found() && answers[i].value != resting_value(i)) ++wrong;
  }
  EXPECT_EQ(wrong, 0);
  return counts;
}

void RestingData::verify() const { EXPECT_EQ(read(), (std::map<int, int>{{TESSERA_OK, kKeys}})); }

Load::Load(const LocalCluster& cluster) {
  // Of different lengths, so that one is under way while the other starts again.
  for (const char* seconds : {"1.3", "3"}) threads_.emplace_back([&, seconds] { run(cluster, seconds); });
  EXPECT_TRUE(support::eventually([&] { return runs_ > 0; }));
}

Load::~Load() {
  stopping_ = true;
  for (std::thread& thread : threads_) thread.join();
}

void Load::run(const LocalCluster& cluster, const std::string& seconds) {
  for (; !stopping_; ++runs_) {
    const Ran ran =
        cluster.tessera({"bench", "--json", "--keys", "3000", "--clients", "2", "--rate", "5000", "--reads",
                         "0.6", "--warmup", "0", "--seconds", seconds, "--key-prefix", seconds + ":"});
    const json result = json::parse(ran.out, nullptr, false);
    ASSERT_TRUE(ran.code == 0 && result.is_object()) << ran;
    EXPECT_GT(result.at("ops"), 0);
    for (const char* count : {"wrong", "failed", "unknown"}) EXPECT_EQ(result.at(count), 0) << count << ran;
  }
}

ProtectionWatch::ProtectionWatch(const LocalCluster& cluster, int least)
    : thread_([&cluster, least](const std::stop_token& stop) {
        do {
          const json now = cluster.status();
          ASSERT_GE(now.at("can_lose"), least) << now.dump();
          std::this_thread::sleep_for(std::chrono::milliseconds(10));
        } while (!stop.stop_requested());
      }) {}

}  // namespace tessera::cli
