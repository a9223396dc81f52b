#include <gmock/gmock.h>

#include "gateway/parse_all.h"
#include "gateway/raw_client.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<Words> parse(const std::string& input) {
  constexpr Limits kLimits{.word_bytes = 20, .command_bytes = 70, .words = 5};
  std::vector<Words> whole = parse_all(input, input.size(), kLimits);
  for (const size_t piece : {1, 2, 7})
    EXPECT_EQ(parse_all(input, piece, kLimits), whole) << "in pieces of " << piece;
  return whole;
}

TEST(Parser, KeepsEveryByteOfAWord) {
  const Words set = {"SET", std::string("a\0\r\n", 4), ""};
  EXPECT_THAT(parse(encode(set) + "*0\r\n*-1\r\n\r\nPING\n"), ElementsAre(set, Words{"PING"}));
}

TEST(Parser, UnquotesInlineCommands) {
  EXPECT_THAT(parse(R"( set  "a \x41\n\"\q" 'it\'s \n' "" )"
                    "\r\n"),
              ElementsAre(Words{"set", "a A\n\"q", "it's \\n", ""}));
}

TEST(Parser, HoldsAnInlineCommandToTheSameLimits) {
  for (const std::string& large :
       {std::string(21, 'x'), std::string("a b c d e f"), "a" + std::string(70, ' ')})
    EXPECT_THAT(parse(large + "\r\nPING\r\n"), ElementsAre(ElementsAre(HasSubstr("!ERR")), Words{"PING"}));
}

TEST(Parser, CountsAnInlineCommandsWordsUntilItsEnd) {
  Parser parser;
  parser.parse("ECHO some-words\n", {.word_bytes = 20, .command_bytes = 70, .words = 5});
  EXPECT_GE(parser.held_bytes(), 14U);
  parser.next();
  EXPECT_EQ(parser.held_bytes(), 0U);
}

TEST(Parser, SkipsACommandPastALimitAndStaysInStep) {
  const std::string lookalike = encode({"FLUSHALL"}) + "pad";
  const std::string word(20, 'x');
  for (const Words& large : {Words{"SET", "k", lookalike, "NX"}, Words(6, "a"), Words(4, word)}) {
    EXPECT_THAT(parse(encode(large) + "PING\r\n"),
                ElementsAre(ElementsAre(HasSubstr("!ERR")), Words{"PING"}));
  }
}

TEST(Parser, RefusesALargeWordBeforeItArrives) {
  EXPECT_THAT(parse("*2\r\n$3\r\nGET\r\n$500000000\r\n"),
              ElementsAre(ElementsAre(HasSubstr("maximum allowed size"))));
}

TEST(Parser, StopsAtMalformedInput) {
  const Words inputs = {"*x\r\n",
                        "*99999999999\r\n",
                        "*1\r\n:1\r\n",
                        "*1\r\n$-1\r\n",
                        "*1\r\n$1\r\nab\r\n",
                        "*1\r\n$9999999999\r\n",
                        "*" + std::string(30, '1'),
                        "get \"a\r\n",
                        "get 'a'b\r\n",
                        std::string(kMaxInlineBytes, 'a')};
  for (const std::string& input : inputs) {
    EXPECT_THAT(parse(input + "PING\r\n"), ElementsAre(ElementsAre(HasSubstr("!ERR Protocol error"))))
        << excerpt(input);
  }
}

TEST(Text, IntegersHaveOneForm) {
  EXPECT_EQ(parse_integer("0"), 0);
  EXPECT_EQ(parse_integer("-9223372036854775808"), INT64_MIN);
  for (const Bytes bad : {"", "-", "+1", "01", "-0", " 1", "1 ", "1.0", "9223372036854775808"}) {
    EXPECT_EQ(parse_integer(bad), std::nullopt) << bad;
  }
}

TEST(Text, FloatsPrintAsRedisPrintsThem) {
  EXPECT_EQ(format_float(5.0e3L), "5000");
  EXPECT_EQ(format_float(10.5L + 0.1L), "10.6");
  EXPECT_EQ(format_float(-1e-20L), "0");
  EXPECT_EQ(format_float(-std::numeric_limits<long double>::max()).size(), 4934);
}

TEST(Text, GlobsMatchBytes) {
  for (const Bytes pattern :
       {"*", "h?llo", "h*o", "*l*l*", "h[ae]llo", "h[^a]llo", "h[f-a]llo", "\\hello**"}) {
    EXPECT_TRUE(glob_matches(pattern, "hello")) << pattern;
    EXPECT_TRUE(Bytes("hello").starts_with(glob_prefix(pattern))) << pattern;
  }
  for (const Bytes pattern : {"", "h", "hello?", "H*", "h[^e]llo", "h\\*", "*l", "h[]llo"}) {
    EXPECT_FALSE(glob_matches(pattern, "hello")) << pattern;
  }
  EXPECT_TRUE(glob_matches("a?b", Bytes("a\0b", 3)));
}

TEST(Text, ManyStarsDoNotTakeExponentialTime) {
  std::string pattern;
  for (int i = 0; i < 200; ++i) pattern += "a*";
  EXPECT_FALSE(glob_matches(pattern + "b", std::string(1000, 'a')));
}

}  // namespace
}  // namespace tessera::gateway
