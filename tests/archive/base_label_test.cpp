#include "archive/base_label.h"

#include <gmock/gmock.h>

namespace tessera::archiver {
namespace {

TEST(LabelGuesser, FindsPrefixesAmongItsGuessesAndTheStartsOfKeys) {
  const Prefixes archived{"gold", "inventory:"};
  const uint32_t hash = Archiving{.prefixes = archived}.hash_of_prefixes();
  LabelGuesser guesser(std::vector<Prefixes>{Prefixes{"gold", "order:"}});
  EXPECT_EQ(guesser.find(hash), std::nullopt);
  guesser.see("gold-of-ann");
  guesser.see("inventory:ann:1");
  EXPECT_EQ(guesser.find(hash), archived);
}

}  // namespace
}  // namespace tessera::archiver
