#include "metrics/endpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include <atomic>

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

TEST(MetricsEndpoint, RefusesABadOrTakenAddress) {
  const auto nothing = [](Page&) {};
  const Endpoint first("127.0.0.1:0", nothing, no_problem);
  for (const std::string& address : {first.address(), {"9100"}, {":9100"}, {"127.0.0.1:70000"}}) {
    EXPECT_THROW(Endpoint(address, nothing, no_problem), std::runtime_error) << address;
  }
}

}  // namespace
}  // namespace tessera::metrics
