// Every value in etcd is sealed with the cluster's secret, so that nothing is obeyed which was written
// without it. A sealed value is its bytes and a MAC of 32 bytes. The MAC also covers the key and the lease,
// so a value cannot be moved to another key or made to last, and the format's number, so releases of
// different formats obey nothing of each other's.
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

// It uses the secret that this process proves.
std::string seal(const Secret& secret, const Place& place, Bytes value);

// Returns the value if a secret that this process accepts has sealed it for that place.
std::optional<std::string> unseal(const Secret& secret, const Place& place, Bytes sealed);

}  // namespace tessera::etcd
