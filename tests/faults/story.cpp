#include "faults/story.h"

#include <iostream>

#include "support/process.h"

namespace tessera::faults {

Story::Story(const Shape& shape, uint32_t stored_keys)
    : testbed(support::program("tessera"), shape),
      stored(cluster, {.prefix = "stored:", .cold_keys = stored_keys, .hot_keys = 0, .mixed_keys = 0}),
      load(cluster, {.prefix = "load:", .cold_keys = 2000}) {}

Story::~Story() {
  if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  for (const std::string& keeper : testbed.keepers())
    std::cerr << "--- " << keeper << "\n" << cluster.log(keeper);
}

std::string Story::tessera(const rig::Arguments& arguments) const {
  const rig::Ran ran = cluster.tessera(arguments);
  if (ran.code != 0) throw std::runtime_error("tessera " + arguments.at(0) + " failed: " + ran.out + ran.err);
  return ran.out;
}

void Story::store_in_stripes() {
  stored.sweep(TESSERA_PUT);
  testbed.wait_until_folded();
}

void Story::store_in_logs() {
  tessera({"tune", "--fold-age-ms=3600000"});
  cluster.wait_for([](const json& status) { return status.at("tuning").at("fold_age_ms") == 3'600'000; });
  folded_bytes_ = cluster.status().at("folded_bytes").get<uint64_t>();
  stored.sweep(TESSERA_PUT);
  const uint64_t bytes = uint64_t{stored.keys().size()} * stored.keys().value_bytes;
  cluster.wait_for([&](const json& status) { return status.at("log_bytes") >= bytes; });
}

void Story::resume_folding() { tessera({"tune", "--fold-age-ms=2000"}); }

std::vector<pid_t> Story::start_load() {
  load.sweep(TESSERA_PUT);
  std::vector<pid_t> clients = load.start(4, kClientRate);
  work();
  // A log that fills is folded whatever the age of its records, and the test would then show less than it
  // says.
  if (!folded_bytes_) return clients;
  if (const json status = cluster.status(); status.at("folded_bytes") != *folded_bytes_) {
    throw std::runtime_error(
        "records that should be only in the logs have been folded, since folded_bytes was " +
        std::to_string(*folded_bytes_) + ": " + status.dump());
  }
  return clients;
}

void Story::kill_together(const std::vector<std::string>& nodes) const {
  for (const std::string& node : nodes) cluster.stop(node);
  for (const std::string& node : nodes) cluster.kill(node);
}

void Story::expect_stored_keys_intact() {
  const chaos::Findings findings = stored.verify();
  EXPECT_EQ(findings.broken_promises(), "");
  EXPECT_EQ(findings.by_status[TESSERA_OK], findings.operations) << findings.summary();
}

void Story::expect_promises_kept() {
  const chaos::Findings findings = load.verify();
  std::cout << findings.summary() << '\n';
  EXPECT_EQ(findings.broken_promises(), "");
  expect_stored_keys_intact();
}

void Story::expect_nothing_lost() {
  const chaos::Findings findings = load.verify();
  std::cout << findings.summary() << '\n';
  EXPECT_EQ(findings.wrong_answers(), "");
  EXPECT_EQ(chaos::examine(load.last_sweep()).first_unserved, "");
  expect_stored_keys_intact();
}

std::string name_of(Role role) {
  return role == Role::kHome ? "Home" : role == Role::kStandby ? "Standby" : "BlockHolder";
}

std::string server_in(const Roles& roles, Role role, size_t index) {
  if (role == Role::kHome) return roles.home;
  return (role == Role::kStandby ? roles.standbys : roles.block_holders).at(index);
}

}  // namespace tessera::faults
