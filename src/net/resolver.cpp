#include "net/resolver.h"

#include <netdb.h>

#include <charconv>
#include <system_error>

namespace tessera::net {
namespace {

constexpr Duration kRefreshAfter = 5s;
constexpr Duration kRetryAfter = 500ms;

// getaddrinfo would take 65536 for port 0.
bool is_port(const std::string& text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), port);
  return error == std::errc{} && end == text.data() + text.size();
}

}  // namespace

std::optional<Endpoint> resolve(const std::string& address, Names names) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) return std::nullopt;
  std::string host = address.substr(0, colon);
  const std::string port = address.substr(colon + 1);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (host.empty() || !is_port(port)) return std::nullopt;

  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (names == Names::kRefuse ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(host.c_str(), port.c_str(), &hints, &found) != 0) return std::nullopt;
  const addrinfo* chosen = found;
  while (chosen->ai_family != AF_INET && chosen->ai_next != nullptr) chosen = chosen->ai_next;
  if (chosen->ai_family != AF_INET) chosen = found;
  Endpoint endpoint{.length = chosen->ai_addrlen};
  std::memcpy(&endpoint.storage, chosen->ai_addr, chosen->ai_addrlen);
  ::freeaddrinfo(found);
  return endpoint;
}

void Resolver::ask(const std::string& address, Question& question) {
  if (const std::optional<Endpoint> numeric = resolve(address, Names::kRefuse)) {
    question.answer(numeric);
    return;
  }
  Name& name = names_[address];
  if (!name.lookup.joinable() && loop_.now() >= name.refresh_at) start_lookup(address, name);
  if (name.endpoint || !name.lookup.joinable()) {
    question.answer(name.endpoint);
  } else {
    name.questions.push_back(question);
  }
}

void Resolver::start_lookup(const std::string& address, Name& name) {
  try {
    name.lookup = std::jthread([this, address, &name] {
      loop_.post([this, &name, found = resolve(address, Names::kLookUp)] { finish_lookup(name, found); });
    });
  } catch (const std::system_error&) {
    name.refresh_at = loop_.now() + kRetryAfter;  // Out of threads, which counts as a failed look-up.
  }
}

void Resolver::finish_lookup(Name& name, const std::optional<Endpoint>& found) {
  name.lookup.join();
  if (found) name.endpoint = found;  // The last known address outlasts an outage of the name service.
  name.refresh_at = loop_.now() + (found ? kRefreshAfter : kRetryAfter);
  while (!name.questions.empty()) {
    Question& question = name.questions.front();
    question.unlink();
    question.answer(name.endpoint);
  }
}

}  // namespace tessera::net
