// Turns "host:port" into a socket address. The host is a name, an IPv4 address or an [IPv6] address.
#pragma once

#include <sys/socket.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <thread>

#include "net/loop.h"

namespace tessera::net {

struct Endpoint {
  sockaddr_storage storage{};
  socklen_t length = 0;

  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

enum class Names : uint8_t { kRefuse, kLookUp };

// Blocks only to look up a name. Of several addresses it prefers IPv4, so that both ends pick the same.
std::optional<Endpoint> resolve(const std::string& address, Names names);

// Looks names up on other threads. It answers from memory when it can, and refreshes behind the answer.
class Resolver {
 public:
  // Destroying one withdraws it.
  struct Question : ListHook {
    std::function<void(const std::optional<Endpoint>&)> answer;
  };

  explicit Resolver(Loop& loop) : loop_(loop) {}

  // May answer before it returns.
  void ask(const std::string& address, Question& question);

 private:
  struct Name {
    std::optional<Endpoint> endpoint;
    Time refresh_at;
    List<Question> questions;
    std::jthread lookup;
  };

  void start_lookup(const std::string& address, Name& name);
  void finish_lookup(Name& name, const std::optional<Endpoint>& found);

  Loop& loop_;
  std::map<std::string, Name> names_;
};

}  // namespace tessera::net
