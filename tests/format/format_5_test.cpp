// What format 5 adds to format 4. Once it is released, never edit these bytes to make a test pass.
#include <gtest/gtest.h>

#include "format/archiving.h"
#include "format/guard.h"
#include "format/view.h"

namespace tessera {
namespace {

using namespace std::string_literals;

TEST(Format5, Types) {
  EXPECT_EQ(Guard{.type = TESSERA_SET}.encode().bytes(), "\2\2\0\0\2\0"s);
  EXPECT_EQ(extensions_of_type(TESSERA_SET), "\2\2\0\0\2\0"s);
  EXPECT_EQ(extensions_of_type(TESSERA_STRING), "");

  Guard guard{.intent = Intent{.changes = true, .next = {.present = true, .value = "new"}}};
  const Buffer plain = guard.encode();
  guard.intent.value().next.type = TESSERA_LIST;
  const Buffer typed = guard.encode();
  EXPECT_EQ(typed.bytes(), std::string(plain.bytes()) + "\2\2\0\0\0\4"s);
  EXPECT_EQ(Guard::decode(typed.bytes()).value().intent.value().next.type, TESSERA_LIST);
  EXPECT_EQ(type_in(typed.bytes()), TESSERA_STRING);
}

TEST(Format5, HiddenKeys) {
  const std::string page = hidden_key(Hidden::kPage, "bag", {1, 2}, 3);
  EXPECT_EQ(page, "bag" + std::string(1021, 0) + "\1\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\3\0\0\0\3\0\1\0"s);
  EXPECT_EQ(name_in(page), "bag");
  EXPECT_TRUE(has_prefix({"ba"}, page));
  EXPECT_FALSE(has_prefix({"bag\0"s}, page));
  EXPECT_FALSE(has_prefix({""}, hidden_key(Hidden::kRing, "bag")));
}

struct WithNewTag {
  uint8_t field = 1;

  void fields(auto& io) { io.tagged(kFirstTagOfLevel5, field); }
};

TEST(Format5, ItsTagsAreNotWrittenEarlier) {
  EXPECT_FALSE(archive::try_encode(WithNewTag{}, 4));
  EXPECT_TRUE(archive::try_encode(WithNewTag{}, 5));
}

}  // namespace
}  // namespace tessera
