// Blocking calls on etcd's JSON gateway, as far as a Coordinator needs them. One thread makes the calls.
#pragma once

#include <atomic>
#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "upkeep/coordinator.h"

namespace httplib {
class Client;
}

namespace tessera::keeper {

// A call tries the endpoint that last answered, then the others, for up to kCallLimit in all. If none gives
// an answer it throws, naming the cause.
class EtcdClient {
 public:
  static constexpr Duration kCallLimit = 2s;

  EtcdClient(const std::vector<std::string>& endpoints, std::string key_prefix);
  ~EtcdClient();

  std::vector<Coordinator::Entry> list(const std::string& prefix);
  // False if a key does not hold what is expected.
  bool transact(const Coordinator::Transaction& transaction);
  void announce(const std::string& key, const std::string& value, Duration ttl);
  // Deletes the announced key now.
  void withdraw();

  // Fails the call in progress and all later ones. Any thread may call it.
  void abort();

 private:
  struct Endpoint {
    std::string address;
    std::unique_ptr<httplib::Client> http;
  };
  struct Announcement {
    std::string lease;  // In decimal, as the gateway spells it. Empty: there is none.
    std::string key;
    std::optional<std::string> value;  // Empty unless it is known to be stored under that lease.
  };

  nlohmann::json post(const std::string& path, const nlohmann::json& request);

  std::vector<Endpoint> endpoints_;
  size_t current_ = 0;
  std::string key_prefix_;
  Announcement announced_;
  std::atomic<bool> aborted_ = false;
};

}  // namespace tessera::keeper
