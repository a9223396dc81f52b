#include <thread>

#include "library/fixture.h"

namespace tessera {
namespace {

using Leases = ApiTest;
using testing::UnorderedElementsAre;

TEST_F(Leases, OneOwnerHoldsItUntilItLapsesOrIsReleased) {
  const Answer ann = client.acquire_lease("lease", "ann", 1h);
  ASSERT_THAT(ann, is_ok());
  EXPECT_EQ(client.acquire_lease("lease", "ann", 1h).counter, ann.counter);
  const Answer refused = client.acquire_lease("lease", "bo", 1h);
  EXPECT_THAT(refused, ended(TESSERA_CONFLICT));
  EXPECT_NEAR(static_cast<double>(refused.expires_at_ms - client.time_ms()), 3'600'000, 60'000);

  EXPECT_THAT(client.renew_lease("lease", ann.counter, 1ms), is_ok());
  std::this_thread::sleep_for(5ms);
  const Answer bo = client.acquire_lease("lease", "bo", 1h);
  ASSERT_THAT(bo, is_ok());
  EXPECT_GT(bo.counter, ann.counter);
  EXPECT_THAT(client.renew_lease("lease", ann.counter, 1h), ended(TESSERA_CONFLICT));
  EXPECT_THAT(client.release_lease("lease", ann.counter), ended(TESSERA_CONFLICT));

  EXPECT_THAT(client.release_lease("lease", bo.counter), is_ok());
  EXPECT_THAT(client.renew_lease("lease", bo.counter, 1h), ended(TESSERA_CONFLICT));
  const Answer again = client.acquire_lease("lease", "bo", 1h);
  EXPECT_GT(again.counter, bo.counter);
  ASSERT_THAT(client.erase("lease"), is_ok());
  std::this_thread::sleep_for(5ms);
  EXPECT_GT(client.acquire_lease("lease", "ann", 1h).counter, again.counter);
}

TEST_F(Leases, BadInputIsRefused) {
  ASSERT_THAT(client.put("gold", "12"), is_ok());
  for (const Request& bad :
       {Request::acquire_lease("gold", "ann", 1h), Request::acquire_lease("lease", "", 1h),
        Request::acquire_lease("lease", "ann", 0ms), Request::release_lease("lease", 0)})
    EXPECT_THAT(client.call(bad), ended(TESSERA_INVALID));
  EXPECT_EQ(client.get("gold").value, "12");
}

class Groups : public ApiTest {
 protected:
  std::vector<std::string> members(std::string_view group) {
    std::vector<std::string> found;
    EXPECT_THAT(client.scan_group(
                    group, [&](const Entry& entry) { found.push_back(entry.key + "=" + entry.value); }, true),
                is_ok());
    return found;
  }
  size_t count_keys() {
    size_t count = 0;
    EXPECT_THAT(client.scan("", [&](const Entry& /*entry*/) { ++count; }), is_ok());
    return count;
  }
};

TEST_F(Groups, OnlyAppliedWritesJoinAndAnEraseLeavesNothing) {
  ASSERT_THAT(client.put("shop", "open"), is_ok());
  const Answer named = client.call(Request::put("name", "ann").group("ann"));
  EXPECT_THAT(client.put_if_version("name", "Ann", named.version), is_ok());
  for (int i = 0; i < 2; ++i)
    EXPECT_EQ(client.call(Request::increment("gold", 5).group("ann").request_id("gift")).counter, 5);
  EXPECT_THAT(client.call(Request::put("shop", "mine").if_absent().group("ann")), ended(TESSERA_CONFLICT));
  const std::vector steps{Request::put("bag", "sword"), Request::get("shop"), Request::put("gone", "x")};
  EXPECT_EQ(client.call(Request::transaction(steps).group("ann")).entries.size(), 3);
  ASSERT_THAT(client.erase("gone"), is_ok());
  EXPECT_THAT(members("ann"), UnorderedElementsAre("name=Ann", "gold=5", "bag=sword"));
  EXPECT_THAT(members("bo"), testing::IsEmpty());

  EXPECT_EQ(client.erase_group("ann").counter, 3);
  EXPECT_EQ(count_keys(), 1);
  EXPECT_THAT(client.erase_group("ann"), is_ok());
  EXPECT_THAT(client.erase_group(""), ended(TESSERA_INVALID));
  EXPECT_THAT(client.call(Request::get("shop").group("ann")), ended(TESSERA_INVALID));
}

TEST_F(Groups, AnEraseBesideAWriterLosesTrackOfNoKey) {
  std::atomic<bool> done = false;
  const std::jthread writer([&] {
    Client mine = open();
    for (int key = 0; key < 300; ++key)
      EXPECT_THAT(mine.call(Request::put(std::to_string(key % 40), "v").group("ann")), is_ok());
    done = true;
  });
  while (!done) EXPECT_THAT(client.erase_group("ann"), is_ok());
  EXPECT_THAT(client.erase_group("ann"), is_ok());
  EXPECT_EQ(count_keys(), 0);
}

TEST_F(Groups, ALargeOneComesInPagesAndForgetsDeletedKeys) {
  const auto add = [&](const std::string& prefix, int count) {
    std::vector<std::string> keys(count);
    std::vector<Request> steps;
    steps.reserve(count);
    for (int i = 0; i < count; ++i) steps.push_back(Request::put(keys[i] = prefix + std::to_string(i), "v"));
    ASSERT_THAT(client.call(Request::transaction(steps).group("ann")), is_ok());
  };
  add("old", 200);
  EXPECT_EQ(client.erase_prefix("old").counter, 200);
  add("new", 700);
  EXPECT_EQ(members("ann").size(), 700);
  EXPECT_TRUE(support::eventually(
      [&] { return client.get(TESSERA_GROUP_PREFIX "ann").value.find("old") == std::string::npos; }));
  EXPECT_EQ(client.erase_group("ann").counter, 700);
  EXPECT_EQ(count_keys(), 0);
}

}  // namespace
}  // namespace tessera
