// Database 0 of a Valkey or Redis, which may be one server or a cluster. It needs Redis 7.0 or any Valkey.
#pragma once

#include <deque>
#include <set>

#include "import/valkey_link.h"
#include "import/value.h"

namespace tessera::importer {

struct ValkeyAccess {
  std::string address;  // Any server of a cluster leads to all of its primaries.
  Login login;
};

class Valkey {
 public:
  // What tells this Valkey from others, and leads to it, after a failover.
  struct Identity {
    std::set<std::string> ids;  // The ids of a cluster's servers, or a single server's replication ids.
    std::set<std::string> cluster_addresses;
  };

  explicit Valkey(const ValkeyAccess& access);

  Walk scan();
  std::vector<Value> read(std::span<const std::string> keys);
  // Those of the keys that are absent.
  Keys lacking(std::span<const std::string> keys);
  uint64_t count();

  // Describes the data that cannot be moved, and whose keys a scan does not find.
  std::vector<std::string> hidden_obstacles();
  // Throws unless the servers that it uses are still the primaries.
  void check_shape();
  Identity identity();

  std::deque<ValkeyLink>& primaries() { return primaries_; }
  const Login& login() const { return login_; }

 private:
  ValkeyLink& link_of(Bytes key);
  void flush();
  void read_collections(std::span<const std::string> keys, std::span<const size_t> others,
                        std::vector<Value>& values);

  Login login_;
  std::deque<ValkeyLink> primaries_;
  std::vector<std::string> slot_owners_;  // The address for each hash slot. Empty for a single server.
  std::vector<ValkeyLink*> slot_links_;
};

}  // namespace tessera::importer
