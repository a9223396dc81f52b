// Watches servers with READs, on connections that carry nothing else.
#pragma once

#include <map>

#include "store/peers.h"

namespace tessera {

class Prober {
 public:
  struct Suspicion {
    Time since;
    bool refused = false;  // Its host says that nothing listens. Otherwise it is only silent.
  };

  // `changed` is called when the suspects change.
  Prober(Env& env, std::string secret, std::function<void()> changed);

  void watch(const std::vector<std::string>& addresses, Duration silence);
  const std::map<std::string, Suspicion>& suspects() const { return suspects_; }

 private:
  Task<> probe(std::string address);

  Env& env_;
  Peers peers_;
  std::function<void()> changed_;
  std::map<std::string, bool> wanted_;  // Has an entry for each running probe.
  std::map<std::string, Suspicion> suspects_;
  Scope probes_;
};

}  // namespace tessera
