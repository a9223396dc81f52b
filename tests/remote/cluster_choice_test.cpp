#include "remote/cluster_choice.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// Each letter is an address.
std::vector<std::string> addresses(std::string_view letters) {
  std::vector<std::string> all;
  for (const char letter : letters) all.emplace_back(1, letter);
  return all;
}

View cluster(uint64_t id, std::string_view servers, std::string_view earlier = "") {
  View view;
  for (const std::string_view letters : {earlier, servers}) {
    Spec spec{.geometry = {.cluster_id = id}};
    for (const std::string& address : addresses(letters)) spec.servers.push_back({address});
    view.follow(spec);
  }
  return view;
}

uint64_t chosen(const ClusterChoice& choice, bool heard_all) {
  const std::vector<View> views = choice.choose(heard_all);
  return views.empty() ? 0 : views.front().geometry().cluster_id;
}

TEST(ClusterChoice, OneAnswerSettlesItIfTheClusterHasHadEveryAddress) {
  ClusterChoice choice(addresses("abcdef"), 0);
  choice.hear("f", 1, {cluster(1, "fuvwxy", "abcdef")});
  EXPECT_EQ(chosen(choice, false), 1);
}

TEST(ClusterChoice, AStrangerIsRefusedEvenIfNobodyElseAnswers) {
  ClusterChoice choice(addresses("abcdef"), 0);
  choice.hear("f", 2, {cluster(2, "fuvwxy")});
  EXPECT_EQ(chosen(choice, true), 0);
  EXPECT_FALSE(choice.doubt().empty());
}

TEST(ClusterChoice, TheOldClusterWinsAlthoughMostOfItsServersHaveMoved) {
  ClusterChoice choice(addresses("abcdef"), 0);
  choice.hear("a", 2, {cluster(2, "abcd")});
  EXPECT_EQ(chosen(choice, false), 0);
  choice.hear("e", 1, {cluster(1, "efxy", "abcdef")});
  EXPECT_EQ(chosen(choice, false), 1);
}

TEST(ClusterChoice, AFileMayListServersThatHaveYetToBeAdded) {
  ClusterChoice choice(addresses("abcstuvwxyz"), 0);
  choice.hear("a", 1, {cluster(1, "abc")});
  EXPECT_EQ(chosen(choice, true), 1);
}

TEST(ClusterChoice, ATieIsRefused) {
  ClusterChoice choice(addresses("ax"), 0);
  choice.hear("a", 1, {cluster(1, "abc")});
  choice.hear("x", 2, {cluster(2, "xyz")});
  EXPECT_EQ(chosen(choice, true), 0);
}

TEST(ClusterChoice, AnIdInTheFileDecides) {
  ClusterChoice choice(addresses("abx"), 2);
  choice.hear("a", 1, {cluster(1, "abx")});
  EXPECT_EQ(chosen(choice, true), 0);
  choice.hear("x", 2, {cluster(2, "xyz")});
  EXPECT_EQ(chosen(choice, false), 2);
}

}  // namespace
}  // namespace tessera
