#include "support/prometheus.h"

#include <gtest/gtest.h>
#include <httplib.h>

namespace tessera::support {

using nlohmann::json;

Prometheus::Prometheus(const rig::Cluster& cluster, Jobs jobs) {
  jobs["tessera"] = {cluster.address("keeper-0"), cluster.address("keeper-1")};
  json config = {{"global", {{"scrape_interval", "1s"}}}, {"rule_files", {TESSERA_ALERT_RULES}}};
  size_t targets = 0;
  for (const auto& [job, addresses] : jobs) {
    config["scrape_configs"].push_back({{"job_name", job}, {"static_configs", {{{"targets", addresses}}}}});
    targets += addresses.size();
  }
  rig::write_file(dir_.path() / "prometheus.yml", config.dump());
  process_.emplace(rig::Arguments{"prometheus", "--config.file", dir_.path() / "prometheus.yml",
                                  "--storage.tsdb.path", dir_.path() / "tsdb", "--web.listen-address",
                                  address_});
  // A counter's rise shows only against an earlier sample.
  EXPECT_TRUE(rig::eventually([&] {
    return query("up == 1").size() == targets && !query("tessera_shard_failovers_total").empty();
  })) << process_->err();
}

json Prometheus::api(const std::string& path, const std::multimap<std::string, std::string>& form) const {
  const httplib::Result reply = httplib::Client("http://" + address_).Get("/api/v1/" + path, form, {});
  return reply && reply->status == 200 ? json::parse(reply->body).at("data") : json::object();
}

json Prometheus::query(const std::string& expression) const {
  return api("query", {{"query", expression}}).value("result", json::array());
}

json Prometheus::alerts() const { return api("alerts").value("alerts", json("Prometheus does not answer")); }

json Prometheus::await_rule(const std::string& name) const {
  json found;
  EXPECT_TRUE(rig::eventually([&] {
    for (const json& rule : api("rules").value("/groups/0/rules"_json_pointer, json::array())) {
      if (rule.at("name") == name) found = rule;
    }
    return !found.is_null() && found.at("state") != "inactive";
  })) << name
      << " is not among " << alerts();
  return found;
}

// Of the promised minute, two scrapes of 15 s and an evaluation of 5 s can come first.
void Prometheus::expect_page(const std::string& name) const {
  const json rule = await_rule(name);
  EXPECT_EQ(rule.at("labels").at("severity"), "page") << name;
  EXPECT_LE(rule.at("duration"), 20) << name;
}

}  // namespace tessera::support
