#include "remote/progress.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

void store_in(WitnessTable& table, WitnessWord word, const WitnessedServers& members) {
  if (const auto place = table.place_for(word, members)) table.words[*place] = with_word_check(as_word(word));
}

TEST(WitnessTable, KeepsEachMembersCountHoweverManyOthersComeAndGo) {
  WitnessedServers members;
  while (members.size() < kWitnessWords - 1) members.push_back((members.size() + 1) * kWitnessWords);
  WitnessTable table;
  for (const uint64_t count : {5, 7, 6}) {
    for (const uint64_t server : members) store_in(table, {.server = server, .count = count}, members);
  }
  for (uint64_t stranger = 1'000'001; stranger < 1'000'200; ++stranger) {
    store_in(table, {.server = stranger, .count = 1}, members);
    EXPECT_EQ(table.count_of(stranger), 1);
  }
  for (const uint64_t server : members) EXPECT_EQ(table.count_of(server), 7);
}

TEST(WitnessTable, FillsEmptyPlacesBeforeItForgetsAnyServer) {
  WitnessTable table;
  for (uint64_t server = 1; server <= kWitnessWords; ++server)
    store_in(table, {.server = server * kWitnessWords, .count = server}, {});
  for (uint64_t server = 1; server <= kWitnessWords; ++server)
    EXPECT_EQ(table.count_of(server * kWitnessWords), server);
}

}  // namespace
}  // namespace tessera
