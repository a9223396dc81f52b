#include "format/guard.h"

#include <gmock/gmock.h>

#include "format/extensions.h"

namespace tessera {
namespace {

TEST(Guard, ComesBackAsItWasAndIsNeverMadeUpFromAPart) {
  std::string keys;
  for (const Bytes key : {"ann", "", "bo"}) append_key(keys, key);
  const Guard guard{.expires_at_ms = 7,
                    .fenced = true,
                    .intent = Intent{.id = {{1, 2}},
                                     .ticket = {3, 4},
                                     .losses = 10,
                                     .changes = true,
                                     .anchor = "anchor",
                                     .next = {true, 9, "new"}},
                    .decisions = {{{{5, 6}}, 8, keys}}};
  const Buffer bytes = guard.encode();
  const Guard decoded = Guard::decode(bytes.bytes()).value();
  EXPECT_EQ(decoded.encode().bytes(), bytes.bytes());
  EXPECT_TRUE(decoded.has_intent_of({{1, 2}}) && decoded.has_decision_of({{5, 6}}));
  EXPECT_EQ(decoded.intent.value().next.value, "new");
  EXPECT_THAT(split_keys(decoded.decisions.at(0).keys), testing::ElementsAre("ann", "", "bo"));

  EXPECT_EQ(decoded.intent.value().losses, 10);
  EXPECT_TRUE(are_extensions(bytes.bytes()));

  for (size_t size = 1; size < bytes.size(); ++size)
    EXPECT_FALSE(Guard::decode(bytes.bytes().substr(0, size))) << size;
  EXPECT_EQ(Guard{}.size(), 0);
}

}  // namespace
}  // namespace tessera
