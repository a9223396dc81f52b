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
  // The age alone holds nothing back once a starved writer has reserved a run of the log.
  tessera({"tune", "--fold-age-ms=3600000", "--fold-paused=1"});
  const json before =
      cluster.wait_for([](const json& status) { return status.at("tuning").at("fold_age_ms") == 3'600'000; });
  for (const json& shard : before.at("shards")) folded_bytes_.push_back(shard.at("folded_bytes"));
  stored.sweep(TESSERA_PUT);
  const uint64_t bytes = uint64_t{stored.keys().size()} * stored.keys().value_bytes;
  cluster.wait_for([&](const json& status) { return status.at("log_bytes") >= bytes; });
}

void Story::fold_logs_that_fill() { tessera({"tune", "--fold-paused=0", "--no-wait"}); }

void Story::resume_folding() { tessera({"tune", "--fold-age-ms=2000", "--fold-paused=0"}); }

std::vector<pid_t> Story::start_load() {
  load.sweep(TESSERA_PUT);
  std::vector<pid_t> clients = load.start(4, kClientRate);
  work();
  if (folded_bytes_.empty()) return clients;
  const json shards = cluster.status().at("shards");
  for (size_t i = 0; i < folded_bytes_.size(); ++i) {
    // A shard's total starts again when another keeper takes it.
    if (const uint64_t folded = shards.at(i).at("folded_bytes"); folded != folded_bytes_[i] && folded != 0)
      throw std::runtime_error("records that should be only in the logs have been folded: " + shards.dump());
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
