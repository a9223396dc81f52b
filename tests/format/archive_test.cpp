// How fields are added to the format and retired from it.
#include "format/archive.h"

#include <gtest/gtest.h>

#include "format/samples.h"

namespace tessera {
namespace {

using namespace std::string_literals;

// One struct, as three releases know it.
struct Before {
  uint8_t kept = 0;
  std::string dropped;

  void fields(auto& io) { io(kept, dropped); }
};

struct After {
  uint8_t kept = 0;
  uint16_t added = 0;
  uint8_t usually_five = 5;

  friend bool operator==(const After&, const After&) = default;
  void fields(auto& io) {
    io(kept);
    io.retired(std::string());
    io.tagged(1, added);
    io.tagged(3, usually_five, 5);
  }
};

struct Later {
  uint8_t kept = 0;
  std::vector<After> list;

  void fields(auto& io) {
    io(kept);
    io.tagged(2, list);
  }
};

TEST(Archive, Level3HasTheBytesOfTheReleaseBefore) {
  EXPECT_EQ(archive::encode(After{.kept = 7}, 3), "\3\0\0\0\7\0\0\0\0"s);
  EXPECT_EQ(archive::decode<After>(archive::encode(Before{7, "gone"})), After{.kept = 7});
}

TEST(Archive, Level3RefusesToDropAField) {
  EXPECT_EQ(archive::try_encode(After{.added = 1}, 3), std::nullopt);
  EXPECT_EQ(archive::try_encode(std::vector{After{.usually_five = 0}}, 3), std::nullopt);
}

TEST(Archive, Level4StoresOnlyTheTagsThatAreSet) {
  EXPECT_EQ(archive::encode(After{.kept = 7}, 4), "\4\0\0\0\7\0"s);
  EXPECT_EQ(archive::encode(After{7, 0x0102, 0}, 4), "\4\0\0\0\7\1\2\1\3\0\0"s);
  const Later later{1, {{7, 0x0102, 0}, {}, {.added = 3}, {.usually_five = 1}}};
  EXPECT_EQ(archive::decode<Later>(archive::encode(later, 4)).value_or(Later{}).list, later.list);
}

TEST(Archive, AnUnknownTagOrLevelIsRefused) {
  EXPECT_EQ(archive::decode<After>(archive::encode(Later{.kept = 7}, 4)), After{.kept = 7});
  EXPECT_FALSE(archive::decode<After>(archive::encode(Later{7, {{}}}, 4)));
  EXPECT_FALSE(archive::decode<After>(archive::encode(After{}, kLatestLevel + 1)));
  EXPECT_FALSE(archive::decode<After>(archive::encode(After{}, 2)));
}

// Release 0.3 reads nothing that starts with another number than 3.
TEST(Archive, AViewAndASpecStartWithTheirLevel) {
  EXPECT_EQ(Spec{}.level, kLatestLevel);
  for (const uint32_t level : {3, 4}) {
    const View view{.spec = {.level = level}};
    EXPECT_EQ(load<uint32_t>(archive::encode(view).data()), level);
    EXPECT_EQ(load<uint32_t>(archive::encode(view.spec).data()), level);
    EXPECT_EQ(archive::decode<View>(archive::encode(view)).value().level(), level);
    EXPECT_EQ(archive::decode<Spec>(archive::encode(view.spec)).value().level, level);
  }
}

}  // namespace
}  // namespace tessera
