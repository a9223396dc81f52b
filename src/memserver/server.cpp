#include "memserver/server.h"

#include <algorithm>

#include "memserver/session.h"

namespace tessera::memserver {

Server::Server(Env& env, MutableBytes region, std::string secret, size_t turn_bytes)
    : env_(env),
      region_(region),
      secret_(std::move(secret)),
      turn_bytes_(std::max<size_t>(turn_bytes, kWordBytes)),
      incarnation_(std::max<uint64_t>(env.random(), 1)),
      input_(turn_bytes_ + Session::kLongestPartBytes),
      replies_(turn_bytes_) {}

Server::~Server() = default;

void Server::accept(const std::function<std::unique_ptr<Stream>(StreamEvents&)>& open) {
  const uint64_t id = ++last_connection_;
  sessions_.emplace(id, std::make_unique<Session>(*this, id)).first->second->greet(open);
}

}  // namespace tessera::memserver
