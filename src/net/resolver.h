// Turns an Address into socket addresses.
//
// Names are looked up by getaddrinfo, on threads that nobody ever waits for. The whole process shares one
// cache. A name that has been resolved once is answered from it at once, and refreshed behind the answer, so
// an outage of the name service delays nothing that has run before.
#pragma once

#include <sys/socket.h>

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "net/address.h"
#include "net/loop.h"

namespace tessera::net {

struct Endpoint {
  sockaddr_storage storage{};
  socklen_t length = 0;

  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool is_loopback() const;
  friend bool operator==(const Endpoint& a, const Endpoint& b) {
    return bytes_of(a.storage) == bytes_of(b.storage);
  }
};

// The addresses of a host in the order in which to try them, or why there are none.
struct Resolved {
  std::vector<Endpoint> endpoints;
  StreamError error = StreamError::kNone;
};

// Blocks to look up a name, and uses no cache. IPv4 comes first, so a listener and its callers pick the same.
Resolved resolve_now(const Address& address);

// Notes that a connection to this endpoint of a name was given up unanswered. The others are tried first now.
void try_last(const Address& address, Endpoint endpoint);

// Delivers answers on one loop's thread.
class Resolver {
 public:
  // Destroying one withdraws it.
  struct Question : ListHook {
    Address address;
    std::function<void(Resolved)> answer;
  };

  explicit Resolver(Loop& loop);
  Resolver(const Resolver&) = delete;
  ~Resolver();

  // May answer before it returns.
  void ask(Question& question);
  // See Loop::follow_names.
  void follow_names() { next_refresh_.after(0ns); }

 private:
  struct Doorway;
  void answer_all(const std::string& host, const Resolved& resolved);
  void refresh_all();

  std::shared_ptr<Doorway> doorway_;
  std::map<std::string, List<Question>> waiting_;
  Timer next_refresh_;
};

}  // namespace tessera::net
