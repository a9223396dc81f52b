#include <gmock/gmock.h>

#include "checker/checker.h"
#include "checker/model.h"

namespace tessera::checker {
namespace {

std::string listing(const std::vector<Operation>& history) {
  std::string text;
  for (const Operation& operation : history) text += describe(operation) + "\n";
  return text;
}

void expect_accepted(const Mix& mix, uint64_t seeds) {
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    ASSERT_EQ(describe(check({{"key", generate(mix, seed)}})), "") << "seed " << seed;
  }
}

TEST(Generated, AgreesWithBruteForceOnSmallHistories) {
  int refuted = 0;
  for (uint64_t seed = 0; seed < 30'000; ++seed) {
    auto history = generate({.operations = 8, .clients = 3, .in_flight = 2, .unknown_percent = 20}, seed);
    disturb(history, seed);
    const std::optional<Violation> violation = check_key("key", history);
    ASSERT_EQ(!violation, is_linearizable_by_brute_force(history))
        << "seed " << seed << "\n"
        << listing(history) << violation.value_or(Violation{}).explanation;
    refuted += violation ? 1 : 0;
  }
  EXPECT_GT(refuted, 3000);
}

TEST(Generated, AcceptsEveryOperationFromAFewClients) {
  expect_accepted({.operations = 1000, .clients = 4, .in_flight = 2, .unknown_percent = 5}, 200);
}

TEST(Generated, AcceptsEveryOperationFromManyClients) {
  expect_accepted({.operations = 5000, .clients = 16, .unknown_percent = 1, .stalls = true}, 20);
}

constexpr Mix kHotKey{.operations = 100'000,
                      .clients = 64,
                      .in_flight = 4,
                      .unknown_percent = 5,
                      .only_gets_and_puts = true,
                      .stalls = true};

TEST(Generated, AcceptsAHotKeyWithThousandsOfUnknownWrites) { expect_accepted(kHotKey, 1); }

TEST(Generated, FindsOneStaleReadOnAHotKey) {
  std::vector<Operation> history = generate(kHotKey, 1);
  const auto is_read = [](const Operation& o) { return o.op == TESSERA_GET && o.status == TESSERA_OK; };
  const auto late = std::find_if(history.begin() + 90'000, history.end(), is_read);
  late->result = std::find_if(late - 2000, late, is_read)->result;
  EXPECT_THAT(describe(check({{"key", history}})), testing::HasSubstr("seen after another had replaced it"));
}

}  // namespace
}  // namespace tessera::checker
