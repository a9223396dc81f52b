// The scripts that clients have sent, by their SHA-1. All of a gateway's threads share it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/bytes.h"

namespace tessera::gateway {

// In lower-case hexadecimal.
std::string sha1_of(Bytes text);

class ScriptCache {
 public:
  // When the cache is full the oldest scripts go. Clients send a script again after NOSCRIPT.
  void add(const std::string& sha1, Bytes source);
  std::shared_ptr<const std::string> find(const std::string& sha1) const;
  void clear();

 private:
  using Scripts = std::map<std::string, std::shared_ptr<const std::string>>;

  mutable std::mutex mutex_;
  Scripts scripts_;
  std::deque<Scripts::iterator> by_age_;
  size_t bytes_ = 0;
};

}  // namespace tessera::gateway
