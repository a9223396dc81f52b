#include "support/local_cluster.h"

#include <gtest/gtest.h>

#include <iostream>

namespace tessera::support {

LocalCluster::LocalCluster(const Arguments& flags) : Cluster(program("tessera"), flags) {}

LocalCluster::~LocalCluster() {
  const Ran ended = down();
  EXPECT_EQ(ended.code, 0) << ended;
  if (!::testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  for (const auto& file : std::filesystem::directory_iterator(dir() / "logs")) {
    const std::string node = file.path().stem();
    if (node.starts_with("keeper")) std::cerr << "--- " << node << "\n" << log(node);
  }
}

}  // namespace tessera::support
