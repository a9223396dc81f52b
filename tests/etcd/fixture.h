// Real etcd processes, and a Coordinator on them.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "etcd/etcd_coordinator.h"
#include "local/ports.h"
#include "support/process.h"

namespace tessera::keeper {

class Etcd : public ::testing::Test {
 protected:
  // Starts one etcd of `count` members, and puts their addresses in `config`.
  void launch(size_t count, const support::Arguments& flags = {}) {
    std::vector<std::string> peers;
    std::string cluster;
    for (size_t i = 0; i < count; ++i) {
      peers.push_back("http://" + ports.pick());
      cluster += (i == 0 ? "m" : ",m") + std::to_string(i) + "=" + peers[i];
    }
    for (size_t i = 0; i < count; ++i) {
      const std::string address = ports.pick();
      const std::string url = (scheme.empty() ? "http://" : scheme) + address;
      config.etcd.push_back(scheme + address);
      support::Arguments command{"etcd",
                                 "--name=m" + std::to_string(i),
                                 "--data-dir=" + (dir.path() / std::to_string(members.size())).string(),
                                 "--listen-client-urls=" + url,
                                 "--advertise-client-urls=" + url,
                                 "--listen-peer-urls=" + peers[i],
                                 "--initial-advertise-peer-urls=" + peers[i],
                                 "--initial-cluster=" + cluster};
      command.insert(command.end(), flags.begin(), flags.end());
      members.emplace_back(commands.emplace_back(command));
    }
  }

  // Makes a new Coordinator from `config`, and waits until it works.
  void connect() {
    etcd.emplace(loop, config);
    ASSERT_TRUE(support::eventually([&] { return loop.run(etcd->list("")).has_value(); }))
        << etcd->last_error();
  }

  void start(size_t count) {
    launch(count);
    connect();
  }

  std::vector<Coordinator::Entry> list(const std::string& prefix) {
    return loop.run(etcd->list(prefix)).value();
  }

  std::string scheme;  // Of the members that are launched next.
  support::TempDir dir;
  local::PortPicker ports;
  std::deque<support::Process> members;
  std::vector<support::Arguments> commands;  // That started them.
  Config config;
  net::Loop loop;
  std::optional<EtcdCoordinator> etcd;
};

}  // namespace tessera::keeper
