// A real Prometheus that scrapes every second, with the shipped alert rules.
#pragma once

#include <map>
#include <optional>

#include "local/ports.h"
#include "rig/cluster.h"

namespace tessera::support {

class Prometheus {
 public:
  using Jobs = std::map<std::string, std::vector<std::string>>;  // The addresses to scrape, by job.

  // It scrapes the cluster's two keepers as the job "tessera". Returns once every address has answered.
  explicit Prometheus(const rig::Cluster& cluster, Jobs jobs = {});

  nlohmann::json query(const std::string& expression) const;
  // The alerts that are pending or firing.
  nlohmann::json alerts() const;

  // Waits until the alert's condition holds.
  void expect_alert(const std::string& name) const { await_rule(name); }
  // The same, and checks that the alert pages soon enough after that.
  void expect_page(const std::string& name) const;

 private:
  nlohmann::json api(const std::string& path, const std::multimap<std::string, std::string>& form = {}) const;
  nlohmann::json await_rule(const std::string& name) const;

  rig::TempDir dir_;
  local::PortPicker ports_;
  std::string address_ = ports_.pick();
  std::optional<rig::Process> process_;
};

}  // namespace tessera::support
