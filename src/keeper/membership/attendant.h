// Visits every server twice a second. It stamps one whose memory has not gone back, so that clients may use
// it at once, and gives any other a new life. See remote/attendance.h.
//
// A shard's worker cannot do this. It looks at the counts only in its turn, and forgets them with its shard.
#pragma once

#include <map>

#include "format/spec.h"
#include "remote/attendance.h"
#include "remote/peers.h"

namespace tessera {

class Attendant {
 public:
  Attendant(Env& env, Secret secret, const Geometry& geometry);

  void use_servers(const std::vector<ServerSpec>& servers);

 private:
  // What is known of the process at one address.
  struct Known {
    uint64_t incarnation = 0;
    std::map<uint64_t, uint64_t> counts;  // The highest progress in each life. An ended life has passed all.
    uint64_t life = 0;
    Attendance attendance;
    std::optional<Word> believed_stamp;
  };

  Task<> attend(std::string address);
  Task<> visit(std::shared_ptr<Link> link, Known& known);

  Env& env_;
  const Geometry geometry_;
  Peers peers_;
  std::map<std::string, bool> wanted_;  // It has an entry for each task.
  Scope tasks_;
};

}  // namespace tessera
