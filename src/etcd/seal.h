// Every value in etcd is sealed with the cluster's secret, so that nothing is obeyed which was written
// without it. A sealed value is its length (4 bytes), its bytes, and one MAC (32 bytes) for each secret that
// its writer knew. The MAC also covers the key and the lease, so a value cannot be moved to another key or
// made to last.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "verbs/secret.h"

namespace tessera::etcd {

// Where a value is stored.
struct Place {
  std::string key;    // Without the cluster's prefix.
  std::string lease;  // Its id, in decimal. Empty if there is none.
};

std::string seal(const Secret::Values& secrets, const Place& place, Bytes value);

// Returns the value if any of the secrets has sealed it for that place.
std::optional<std::string> unseal(const Secret::Values& secrets, const Place& place, Bytes sealed);

// Every sealed form of `value`, and no form of another value, sorts after the first of these and before the
// second. That lets etcd compare a stored value without anyone knowing which secrets sealed it.
std::pair<std::string, std::string> sealed_bounds(Bytes value);

}  // namespace tessera::etcd
