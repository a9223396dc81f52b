// What a view asks of clients between accept-loss and the end of the restore.
#include <gtest/gtest.h>

#include "format/view.h"

namespace tessera {
namespace {

TEST(AnOpenLoss, EndsTheEpoch) {
  View view{.active = true, .copies = {{}, {}}, .spec = {.geometry = {.shards = 1}}};
  Spec spec = view.spec;
  spec.losses_accepted = 7;
  spec.losses = {{.number = 7}};
  view.follow(spec);
  EXPECT_FALSE(view.active) << "a client could go on with its last view";
}

TEST(AnOpenLoss, MayHaveATagOfTheLastRelease) {
  const std::string plain = archive::encode(View{});
  std::string tagged = plain;
  tagged.insert(tagged.size() - 1, "\x84\x01");
  EXPECT_EQ(archive::encode(archive::decode<View>(tagged).value()), tagged);
  EXPECT_TRUE(archive::decode<View>(tagged).value().lacks_blocks);
}

}  // namespace
}  // namespace tessera
