#include "metrics/endpoint.h"

#include <httplib.h>

#include <charconv>
#include <stdexcept>

namespace tessera::metrics {
namespace {

constexpr size_t kThreads = 4;  // So that a slow scrape does not hold up a health check.

// Returns the address with the port that it got.
std::string bind(httplib::Server& server, const std::string& address) {
  const size_t colon = address.rfind(':');
  const char* end = address.data() + address.size();
  uint16_t wanted = 0;
  const auto parsed = std::from_chars(address.data() + (colon + 1), end, wanted);
  if (colon == std::string::npos || colon == 0 || parsed.ec != std::errc() || parsed.ptr != end) {
    throw std::runtime_error("'" + address + "' is not host:port");
  }
  const std::string host = address.starts_with('[') ? address.substr(1, colon - 2) : address.substr(0, colon);

  // The library's default, SO_REUSEPORT, would let two programs share a port unnoticed.
  server.set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  int port = wanted;
  if (wanted == 0) {
    port = server.bind_to_any_port(host);
  } else if (!server.bind_to_port(host, wanted)) {
    port = -1;
  }
  if (port < 0)
    throw std::runtime_error("cannot listen on " + address + ": it is taken, or not this machine's");
  return address.substr(0, colon + 1) + std::to_string(port);
}

}  // namespace

Endpoint::Endpoint(const std::string& address, Collect collect, FindProblem find_problem)
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server_->set_keep_alive_max_count(1);  // An idle connection would occupy a thread.
  server_->set_keep_alive_timeout(1);
  server_->set_read_timeout(1);
  server_->set_payload_max_length(0);
  server_->Get("/metrics", [collect = std::move(collect)](const httplib::Request&, httplib::Response& reply) {
    Page page;
    collect(page);
    reply.set_content(page.text(), "text/plain; version=0.0.4");
  });
  server_->Get("/health",
               [find = std::move(find_problem)](const httplib::Request&, httplib::Response& reply) {
                 const std::optional<std::string> problem = find();
                 reply.status = problem ? 503 : 200;
                 reply.set_content(problem.value_or("ok") + "\n", "text/plain");
               });
  address_ = bind(*server_, address);
  thread_ = std::thread([this] { server_->listen_after_bind(); });
  // Until then, stop() would do nothing.
  while (!server_->is_running()) std::this_thread::yield();
}

Endpoint::~Endpoint() {
  server_->stop();
  thread_.join();
}

}  // namespace tessera::metrics
