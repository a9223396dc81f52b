#include "metrics/endpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include <atomic>

#include "net/address.h"
#include "net/descriptor.h"

namespace tessera::metrics {
namespace {

using ::testing::HasSubstr;

std::optional<std::string> no_problem() { return std::nullopt; }

TEST(MetricsPage, GroupsSamplesByNameAndEscapesLabels) {
  Page page;
  page.gauge("a", "A.", 1, {{"rack", "x\"\n"}});
  page.counter("b_total", "B.", 2);
  page.gauge("a", "A.", 3, {{"rack", "y"}});
  page.histogram("c", "C.", std::vector<Page::Bucket>{{1, 2}, {2, 3}}, 7);
  EXPECT_THAT(page.text(), HasSubstr("# TYPE a gauge\na{rack=\"x\\\"\\n\"} 1\na{rack=\"y\"} 3\n"));
  EXPECT_THAT(page.text(), HasSubstr("# TYPE b_total counter\nb_total 2\n"));
  EXPECT_THAT(page.text(), HasSubstr("c_bucket{le=\"2\"} 5\nc_bucket{le=\"+Inf\"} 5\n"));
}

TEST(MetricsEndpoint, ServesMetricsAndHealth) {
  std::atomic<bool> sick = false;
  const Endpoint endpoint(
      "127.0.0.1:0", [](Page& page) { page.gauge("up_here", "Up.", 1); },
      [&] { return sick ? std::optional<std::string>("no etcd") : std::nullopt; });
  httplib::Client client("http://" + endpoint.address());
  EXPECT_THAT(client.Get("/metrics")->body, HasSubstr("up_here 1\n"));
  EXPECT_EQ(client.Get("/health")->status, 200);
  EXPECT_EQ(client.Get("/other")->status, 404);
  sick = true;
  EXPECT_EQ(client.Get("/health")->status, 503);
  EXPECT_EQ(client.Get("/health")->body, "no etcd\n");
}

TEST(MetricsEndpoint, HangsUpOnALongRequestAndServesBesideIdleConnections) {
  const Endpoint endpoint("127.0.0.1:0", [](Page&) {}, no_problem);
  const auto dial = [&] {
    const sockaddr_in address{
        AF_INET, htons(net::parse_address(endpoint.address())->port), {htonl(INADDR_LOOPBACK)}};
    net::Descriptor peer(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(peer.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    return peer;
  };
  const std::string filler = "fffb\r\n" + std::string(0xfffb, 'a') + "\r\n";
  for (const std::string start : {"POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", "GET /"}) {
    const net::Descriptor peer = dial();
    const std::string piece = start.starts_with("POST") ? filler : std::string(filler.size(), 'a');
    size_t sent = send(peer.get(), start.data(), start.size(), MSG_NOSIGNAL);
    while (sent < 64 << 20 && send(peer.get(), piece.data(), piece.size(), MSG_NOSIGNAL) > 0)
      sent += piece.size();
    EXPECT_LT(sent, 32 << 20) << start;  // The sockets' buffers take some.
  }
  std::vector<net::Descriptor> idle(200);
  std::ranges::generate(idle, dial);
  EXPECT_EQ(httplib::Client("http://" + endpoint.address()).Get("/health")->status, 200);
}

TEST(MetricsEndpoint, RefusesABadOrTakenAddress) {
  const auto nothing = [](Page&) {};
  const Endpoint first("127.0.0.1:0", nothing, no_problem);
  for (const std::string& address : {first.address(), {"9100"}, {":9100"}, {"127.0.0.1:70000"}}) {
    EXPECT_THROW(Endpoint(address, nothing, no_problem), std::runtime_error) << address;
  }
}

}  // namespace
}  // namespace tessera::metrics
