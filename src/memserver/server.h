// A memory server: one region of bytes, and the verbs of verbs/wire.h on it. It knows nothing else.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "memserver/replies.h"
#include "verbs/env.h"

namespace tessera::memserver {

class Session;

class Server {
 public:
  // `region` starts as zeros. `turn_bytes` bounds what one connection moves before others get their turn,
  // and what is buffered for it. A READ or WRITE that spans turns is split between words, and so may tear.
  Server(Env& env, MutableBytes region, std::string secret, size_t turn_bytes = 256 * kKiB);
  ~Server();

  // Serves a new connection. `open` returns its stream, bound to the events that it is given.
  void accept(const std::function<std::unique_ptr<Stream>(StreamEvents&)>& open);

  uint64_t incarnation() const { return incarnation_; }

 private:
  friend class Session;
  Env& env_;
  MutableBytes region_;
  std::string secret_;
  size_t turn_bytes_;
  uint64_t incarnation_;
  uint64_t last_connection_ = 0;
  // One session runs at a time, so all share these, and they stay in the cache.
  std::vector<char> input_;
  Replies replies_;
  std::map<uint64_t, std::unique_ptr<Session>> sessions_;
};

}  // namespace tessera::memserver
