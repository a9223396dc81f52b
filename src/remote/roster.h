// The addresses at which a cluster's servers may be found.
//
// They are those that the latest views name, and those of the configuration. A server that has left is
// forgotten. The configuration supplies only addresses: whatever answers there must still be of this cluster.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/random.h"
#include "format/spec.h"
#include "verbs/env.h"

namespace tessera {

class Roster {
 public:
  // Returns the addresses that the configuration has now, or none if it cannot be read.
  using Reread = std::function<std::vector<std::string>()>;

  // `reread` may be empty.
  Roster(Env& env, std::vector<std::string> configured, Reread reread);

  const std::vector<std::string>& configured() const { return configured_; }
  const std::vector<std::string>& addresses() const { return addresses_; }
  // Replaces the addresses that came from views.
  void follow(std::set<std::string> named);
  // Reads the configuration again, unless it did so within the last second.
  void reread();

  void note_failure(const std::string& address) { failed_at_[address] = env_.now(); }
  // An address to ask when the usual servers do not answer. It is one that has not failed lately, if there is
  // any. This also calls reread().
  std::string pick(Random& random);

 private:
  void merge();

  Env& env_;
  Reread reread_;
  Time reread_at_;
  std::vector<std::string> configured_;
  std::set<std::string> named_;
  std::vector<std::string> addresses_;
  std::map<std::string, Time> failed_at_;
};

}  // namespace tessera
