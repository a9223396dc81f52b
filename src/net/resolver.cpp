#include "net/resolver.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <system_error>

#include "net/guest.h"
#include "net/socket.h"

namespace tessera::net {
namespace {

using Clock = std::chrono::steady_clock;

// A name is looked up only when it is dialled or followed, and no sooner than this after the last look-up
// ended.
constexpr Duration kRefreshAfter = 1s;
constexpr Duration kAfterShortage = 10ms;

Resolved look_up(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  errno = 0;
  if (::getaddrinfo(host.c_str(), nullptr, &hints, &found) != 0) {
    const StreamError cause = stream_error(errno);
    return {.error = cause == StreamError::kNoDescriptors ? cause : StreamError::kUnknownName};
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, ::freeaddrinfo);
  Resolved resolved;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
      if (each->ai_family != family) continue;
      Endpoint& endpoint = resolved.endpoints.emplace_back(Endpoint{.length = each->ai_addrlen});
      std::memcpy(&endpoint.storage, each->ai_addr, each->ai_addrlen);
    }
  }
  return resolved;
}

// Nobody waits for a look-up's thread, so it can outwait a lack of memory or of threads. An exception that
// left it would abort the host.
void persist(const auto& step) {
  for (;; std::this_thread::sleep_for(kAfterShortage)) {
    try {
      return step();
    } catch (const std::exception&) {
      continue;
    }
  }
}

// getaddrinfo opens sockets of its own, and one of them would take the number of a standard descriptor that
// the host has closed. A thread with its own table of descriptors prevents that. It is used only then,
// because a name-service module that keeps a socket between calls would not find it there.
Resolved look_up_as_a_guest(const std::string& host) {
  const auto is_open = [](int fd) { return ::fcntl(fd, F_GETFD) >= 0; };
  if (std::ranges::all_of(std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}, is_open))
    return look_up(host, 0);
  Resolved found;
  start_guest_thread("tessera-names", [&] {
    ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
    persist([&] { found = look_up(host, 0); });
  }).join();
  return found;
}

void set_port(Endpoint& endpoint, uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  store(&mutable_bytes_of(endpoint.storage)[offsetof(sockaddr_in, sin_port)], htons(port));
}

Resolved with_port(Resolved resolved, uint16_t port) {
  for (Endpoint& endpoint : resolved.endpoints) set_port(endpoint, port);
  return resolved;
}

// What the process knows of names. Its endpoints have no port.
class NameCache {
 public:
  using Waiter = std::function<void(const Resolved&)>;

  // It is never destroyed, because a look-up may outlast main().
  static NameCache& instance() {
    alignas(NameCache) static std::array<char, sizeof(NameCache)> room;
    static auto* const cache = new (room.data()) NameCache;
    return *cache;
  }

  // Gives the answer if there is one. Otherwise another thread will call `waiter` with it, once for
  // each `asker`.
  std::optional<Resolved> ask(const std::string& host, const void* asker, Waiter waiter) {
    const std::scoped_lock lock(mutex_);
    Name& name = names_[host];
    refresh(host, name);
    if (!name.known.endpoints.empty() || !name.looking) return name.known;
    name.waiters.try_emplace(asker, std::move(waiter));
    return std::nullopt;
  }

  void refresh_all() {
    const std::scoped_lock lock(mutex_);
    for (auto& [host, name] : names_) refresh(host, name);
  }

  void try_last(const std::string& host, const Endpoint& endpoint) {
    const std::scoped_lock lock(mutex_);
    if (const auto name = names_.find(host); name != names_.end()) {
      name->second.unanswered = endpoint;
      name->second.put_in_order();
    }
  }

 private:
  struct Name {
    Resolved known{.error = StreamError::kUnknownName};
    Endpoint unanswered;
    Clock::time_point refresh_at;
    bool looking = false;
    std::map<const void*, Waiter> waiters;

    // Starts behind the endpoint that went unanswered, so that repeated failures visit every one.
    void put_in_order() {
      const auto last = std::ranges::find(known.endpoints, unanswered);
      if (last != known.endpoints.end()) std::ranges::rotate(known.endpoints, last + 1);
    }
  };

  void refresh(const std::string& host, Name& name) {
    if (!name.looking && Clock::now() >= name.refresh_at) start_look_up(host, name);
  }

  void start_look_up(const std::string& host, Name& name) {
    try {
      start_guest_thread("tessera-names", [this, host, &name] {
        Resolved found;
        persist([&] { found = look_up_as_a_guest(host); });
        finish(name, found);
      }).detach();
      name.looking = true;
    } catch (const std::system_error&) {
      name.refresh_at = Clock::now() + kRefreshAfter;  // Out of threads, which counts as a failed look-up.
    }
  }

  void finish(Name& name, const Resolved& found) {
    std::map<const void*, Waiter> waiters;
    persist([&] {
      const std::scoped_lock lock(mutex_);
      // The last known addresses outlast an outage of the name service.
      if (!found.endpoints.empty() || name.known.endpoints.empty()) name.known = found;
      name.put_in_order();
      name.looking = false;
      name.refresh_at = Clock::now() + kRefreshAfter;
      waiters.swap(name.waiters);
    });
    for (const auto& entry : waiters) persist([&] { entry.second(found); });
  }

  std::mutex mutex_;
  std::map<std::string, Name> names_;
};

// A forked child starts a new cache, since it has none of the threads that the old one waits for. The first
// is made as the library is loaded, or else a child could inherit it as half made, and wait for ever.
[[maybe_unused]] const int kForksAreGuarded =
    (NameCache::instance(),
     ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&NameCache::instance()); }));

}  // namespace

bool Endpoint::is_loopback() const {
  const char* bytes = bytes_of(storage).data();
  if (storage.ss_family == AF_INET)
    return ntohl(load<sockaddr_in>(bytes).sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
  const in6_addr host = load<sockaddr_in6>(bytes).sin6_addr;
  return IN6_IS_ADDR_LOOPBACK(&host);
}

Resolved resolve_now(const Address& address) { return with_port(look_up(address.host, 0), address.port); }

void try_last(const Address& address, Endpoint endpoint) {
  set_port(endpoint, 0);
  NameCache::instance().try_last(address.host, endpoint);
}

// The way from a look-up's thread to a loop that may be gone by then.
struct Resolver::Doorway {
  std::mutex mutex;
  Loop* loop = nullptr;
};

Resolver::Resolver(Loop& loop)
    : doorway_(std::make_shared<Doorway>()), next_refresh_(loop, [this] { refresh_all(); }) {
  doorway_->loop = &loop;
}

Resolver::~Resolver() {
  const std::scoped_lock lock(doorway_->mutex);
  doorway_->loop = nullptr;
}

void Resolver::ask(Question& question) {
  const auto& [host, port] = question.address;
  Resolved numeric = look_up(host, AI_NUMERICHOST);
  if (!numeric.endpoints.empty()) return question.answer(with_port(std::move(numeric), port));
  const auto pass_on = [this, doorway = doorway_, name = host](const Resolved& resolved) {
    const std::scoped_lock lock(doorway->mutex);
    if (doorway->loop != nullptr) doorway->loop->post([this, name, resolved] { answer_all(name, resolved); });
  };
  if (std::optional<Resolved> known = NameCache::instance().ask(host, doorway_.get(), pass_on))
    return question.answer(with_port(std::move(*known), port));
  waiting_[host].push_back(question);
}

void Resolver::refresh_all() {
  NameCache::instance().refresh_all();
  next_refresh_.after(kRefreshAfter);
}

void Resolver::answer_all(const std::string& host, const Resolved& resolved) {
  const auto entry = waiting_.extract(host);
  if (entry.empty()) return;
  for (List<Question>& questions = entry.mapped(); !questions.empty();) {
    Question& question = questions.front();
    question.unlink();
    question.answer(with_port(resolved, question.address.port));
  }
}

}  // namespace tessera::net
