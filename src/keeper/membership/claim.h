// Makes an empty server part of a cluster. It belongs to the first that puts its header there, until it
// restarts.
#pragma once

#include "format/spec.h"
#include "keeper/coordinator.h"
#include "verbs/link.h"

namespace tessera {

enum class Belonging : uint8_t {
  kOurs,
  kUndecided,  // The link has failed, or the server is empty and was not claimed.
  kTooSmall,
  kForeign,  // It holds the data of another cluster, or of another format version.
};

// The link must be open. An empty server is claimed only if `may_claim`, and if etcd still holds the cluster.
// A keeper may remember one of which nothing else is left, and its header would make `create` refuse the
// server.
Task<Belonging> claim_server(Link& link, Geometry geometry, Coordinator& coordinator, bool may_claim);

// Does the same for many servers at once, which share their readings of etcd.
class Claimer {
 public:
  Claimer(Env& env, Coordinator& coordinator, const Geometry& geometry)
      : coordinator_(coordinator), geometry_(geometry), read_(env) {}

  // Its tasks may be destroyed only all together.
  Task<Belonging> claim(Link& link, bool may_claim);

 private:
  Coordinator& coordinator_;
  const Geometry geometry_;
  Signal read_;
  uint64_t readings_begun_ = 0;
  uint64_t readings_done_ = 0;
  bool etcd_holds_it_ = false;
};

}  // namespace tessera
