// How a keeper's main thread tells its workers what it knows.
#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "format/spec.h"

namespace tessera {

struct Outlook {
  Spec spec;
  std::set<std::string> dead;      // Addresses that refuse connections, or whose silence has been agreed on.
  std::set<std::string> refusing;  // Those of them that cannot be merely cut off.
  bool in_touch = false;           // With etcd.
  bool doubted = false;            // etcd is known to have gone back, and has yet to be recovered.
};

class Board {
 public:
  void post(Outlook outlook) {
    auto posted = std::make_shared<const Outlook>(std::move(outlook));
    const std::scoped_lock lock(mutex_);
    outlook_.swap(posted);
  }
  std::shared_ptr<const Outlook> read() const {
    const std::scoped_lock lock(mutex_);
    return outlook_;
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Outlook> outlook_;
};

}  // namespace tessera
