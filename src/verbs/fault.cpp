#include "verbs/fault.h"

namespace tessera {

LinkFault fault_of(StreamError error) {
  switch (error) {
    case StreamError::kRefused:
      return LinkFault::kRefused;
    case StreamError::kUnknownName:
      return LinkFault::kUnknownName;
    case StreamError::kNoDescriptors:
      return LinkFault::kNoDescriptors;
    default:
      return LinkFault::kBroken;
  }
}

const char* describe(LinkFault fault) {
  switch (fault) {
    case LinkFault::kNone:
      return "connected";
    case LinkFault::kRefused:
      return "connection refused";
    case LinkFault::kBroken:
      return "connection broken";
    case LinkFault::kSilent:
      return "no answer";
    case LinkFault::kWrongSecret:
      return "wrong secret";
    case LinkFault::kWrongVersion:
      return "not a memory server of this wire version (to upgrade a cluster, back it up with the old "
             "release and restore into a new cluster; see CHANGELOG.md)";
    case LinkFault::kRestarted:
      return "restarted";
    case LinkFault::kUnknownName:
      return "this machine cannot resolve the server's name";
    case LinkFault::kCrowded:
      return "the server has no descriptor for another client (see its ulimit -n)";
    case LinkFault::kNoDescriptors:
      return "this process has run out of file descriptors (see ulimit -n)";
  }
  return "";
}

}  // namespace tessera
