#include "gateway/server.h"

#include <sys/socket.h>

#include <algorithm>
#include <cmath>

#include "gateway/peer.h"

namespace tessera::gateway {
namespace {

// A new client may have to wait for a keeper's next stamp. No command should spend its timeout on that.
constexpr Duration kLongestStart = 2500ms;

using Latencies = std::span<const uint64_t, TESSERA_LATENCY_BUCKETS>;

void add_latencies(metrics::Page& page, const std::string& kind, const std::vector<Latencies>& of_workers) {
  std::array<metrics::Page::Bucket, TESSERA_LATENCY_BUCKETS> buckets;
  double seconds = 0;
  for (size_t i = 0; i < buckets.size(); ++i) {
    buckets[i].upper_bound = std::ldexp(1e-6, static_cast<int>(i));
    for (const Latencies latencies : of_workers) buckets[i].count += latencies[i];
    seconds += 0.75 * buckets[i].upper_bound * static_cast<double>(buckets[i].count);
  }
  page.histogram("tessera_gateway_request_seconds",
                 "Time that requests spent in the store. The sum is estimated from the buckets.", buckets,
                 seconds, {{"kind", kind}});
}

// Root is no exception, because it runs proxies that pass on anybody's connections.
bool is_own_user(const net::Descriptor& socket) {
  const std::optional<Peer> peer = find_peer(socket.get());
  return peer && peer->user == ::geteuid();
}

}  // namespace

Server::Server(net::Loop& loop, Settings settings, std::vector<Client> clients, net::Descriptor listening)
    : shared_{std::move(settings)}, census_(loop, shared_.settings.take_census) {
  shared_.started_at = loop.now();
  shared_.census = &census_;
  for (Client& client : clients) workers_.emplace_back(shared_, std::move(client));
  const auto deadline = std::chrono::steady_clock::now() + kLongestStart;
  for (Worker& worker : workers_) worker.await_store(deadline);
  listener_ = loop.listen_for_sockets(
      shared_.settings.address, [this](net::Descriptor socket) { accept(std::move(socket)); },
      std::move(listening));
  shared_.port = listener_->port();
}

Server::~Server() {
  listener_.reset();
  for (Worker& worker : workers_) worker.stop();
  // One may still be posting to another's loop.
  for (Worker& worker : workers_) worker.join();
}

void Server::accept(net::Descriptor socket) {
  Bytes refusal;
  if (shared_.connections >= shared_.settings.max_connections) {
    refusal = "-ERR max number of clients reached\r\n";
  } else if (!shared_.settings.needs_login() && !is_own_user(socket)) {
    refusal = "-DENIED without --password-file, the gateway serves only its own user\r\n";
  }
  if (!refusal.empty()) {
    ++shared_.rejected;
    ::send(socket.get(), refusal.data(), refusal.size(), MSG_NOSIGNAL);
    return;
  }
  std::ranges::min_element(workers_, {}, &Worker::load)->serve(std::move(socket), ++shared_.accepted);
}

void Server::collect(metrics::Page& page) const {
  const auto counter = [&](const std::string& name, const std::string& help, uint64_t value) {
    page.counter("tessera_gateway_" + name + "_total", help, static_cast<double>(value));
  };
  const auto gauge = [&](const std::string& name, const std::string& help, uint64_t value) {
    page.gauge("tessera_gateway_" + name, help, static_cast<double>(value));
  };
  gauge("healthy", "Whether the store answered the last probe.", problem() ? 0 : 1);
  gauge("connections", "Open connections.", shared_.connections);
  gauge("buffer_bytes", "Memory that holds commands and replies.", shared_.memory.used());
  counter("accepted", "Connections accepted.", shared_.accepted);
  counter("rejected", "Connections refused because there were too many, or as another user's.",
          shared_.rejected);
  counter("commands", "Commands received.", shared_.commands);
  counter("runs", "Runs of pipelined commands that were committed together.", shared_.runs.applied());
  counter("failed_runs", "Runs that ended as UNKNOWN, or went command by command.", shared_.runs.failed());
  counter("handed_over", "Writes of contended keys that another thread carried out.", shared_.handed_over);
  counter("unavailable", "Requests that ended as UNAVAILABLE.", shared_.unavailable);
  counter("unknown", "Writes that ended as UNKNOWN.", shared_.unknown);
  counter("wrong_passwords", "Failed attempts to authenticate.", shared_.wrong_passwords);
  counter("protocol_errors", "Connections closed for malformed input.", shared_.protocol_errors);
  counter("cut_off_subscribers", "Connections closed because they had missed messages.",
          shared_.cut_off_subscribers);

  std::vector<tessera_stats> stats;
  for (const Worker& worker : workers_) stats.push_back(worker.stats());
  std::vector<Latencies> reads;
  std::vector<Latencies> writes;
  for (const tessera_stats& each : stats) {
    reads.emplace_back(each.read_latency);
    writes.emplace_back(each.write_latency);
  }
  add_latencies(page, "read", reads);
  add_latencies(page, "write", writes);
}

std::optional<std::string> Server::problem() const {
  for (const Worker& worker : workers_) {
    if (auto found = worker.problem()) return found;
  }
  return std::nullopt;
}

}  // namespace tessera::gateway
