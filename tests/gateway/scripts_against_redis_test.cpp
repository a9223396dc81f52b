// Scripts give what they give on a real Redis, and do the interpreter's memory no harm.
#include "gateway/in_process.h"
#include "gateway/real_redis.h"
#include "gateway/script_maker.h"

namespace tessera::gateway {
namespace {

class ScriptsAgainstRedis : public testing::Test {
 protected:
  void compare(const std::string& source) {
    const std::vector<std::string> words = {"EVAL", source, "1", "key", "21", "word"};
    EXPECT_EQ(ours.call(words), theirs.call(words)) << source;
    EXPECT_EQ(ours("GET key"), theirs("GET key")) << source;
  }

  RealRedis redis;
  RawClient theirs = redis.connect();
  InProcess gateway{{.timeout_ms = 60'000}};
  RawClient ours = gateway.connect();
};

TEST_F(ScriptsAgainstRedis, GeneratedOnes) {
  Random random(1);
  for (int i = 0; i < 2000 && !HasFailure(); ++i) compare(make_script(random));
}

TEST_F(ScriptsAgainstRedis, Replies) {
  for (const std::string value :
       {"{ok = 'caf\\195\\169\\r\\n'}", "{err = 'NO caf\\195\\169\\nway\\r\\n'}", "redis.error_reply('x')",
        "redis.error_reply('-NO way')", "redis.status_reply()", "{big_number = '123'}", "{double = 2.5}",
        "{map = {a = 1, b = 2, c = 3}}", "{set = {a = 1, b = 2}}", "{2^63, -2.9, 0/0}", "_VERSION",
        "{pcall(redis.call, 'incrby', 'key', 'x')}", "rawget(_G, 'KEYS')", "type(next(math))",
        "getmetatable('').__index == string", "{xpcall(function() error('x') end, string.upper)}"}) {
    compare("return " + value);
  }
}

// A name that was missing here would raise an error that a script can catch.
TEST_F(ScriptsAgainstRedis, HaveEveryGlobalAndEveryMemberOfALibrary) {
  const std::string list =
      "local all = {} for name, value in pairs(_G) do all[#all + 1] = name .. ':' .. type(value)\n"
      "  for member, each in pairs(type(value) == 'table' and name ~= '_G' and value or {}) do\n"
      "    all[#all + 1] = name .. '.' .. member .. ':' .. type(each) end\n"
      "end\n";
  const std::string names = theirs.call({"EVAL", list + "return table.concat(all, ' ')", "0"});
  ASSERT_THAT(names, testing::HasSubstr("cjson.encode:function"));
  const std::string missing =
      "local have, missing = {}, {} for _, name in ipairs(all) do have[name] = true end\n"
      "for name in ARGV[1]:gmatch('%S+:%a+') do if not have[name] then missing[#missing + 1] = name end end\n"
      "return missing";
  EXPECT_EQ(ours.call({"EVAL", list + missing, "0", names}), "*0\r\n");
}

// Redis keeps the settings for later scripts, so each script here makes all that it depends on.
TEST_F(ScriptsAgainstRedis, Settings) {
  for (const std::string sparse : {"nil", "true", "'off', 3, 4", "'on', 1, 0", "false, 0, 0", "true, nil, 40",
                                   "'null'", "true, -1", "true, 2, 10, 1"}) {
    compare(
        "cjson.encode_sparse_array(false, 2, 10)\n"
        "local all = {cjson.encode{pcall(cjson.encode_sparse_array, " +
        sparse +
        ")}}\n"
        "for _, items in ipairs{{[7] = 'axe'}, {[30] = 'bow', [2] = 'cap'}, {1, nil, 3}, {[11] = 1}} do\n"
        "  all[#all + 1] = {pcall(cjson.encode, items)}\n"
        "end return all");
  }
  for (const std::string digits : {"nil", "3", "1", "14", "15", "0"})
    compare("return {{pcall(cjson.encode_number_precision, " + digits + ")}, cjson.encode{1234.5678, 1/3}}");
  for (const std::string flags : {"redis.REPL_NONE", "redis.REPL_AOF", "redis.REPL_ALL", "4", "1, 2"})
    compare("return {pcall(redis.set_repl, " + flags + ") and 1 or 0, redis.breakpoint(), redis.debug(1)}");
}

// The stack grows and shrinks in the middle of a `..`.
TEST_F(ScriptsAgainstRedis, JoinedStrings) {
  for (size_t fields = 1; fields < 40; ++fields) {
    compare("local function text(depth) if depth == 0 then return ARGV[1]" +
            repeat(" .. ',' .. depth", fields) +
            " end return '(' .. text(depth - 1) .. ')' end\n"
            "for depth = 0, 30 do redis.call('set', 'key', text(depth)) end");
  }
}

TEST_F(ScriptsAgainstRedis, NumbersAndTheOrderOfKeys) {
  for (const std::string value :
       {"math.min('100', '60')", "(('x'):gsub('x', 100 / 2))",
        "tostring(tonumber('9223372036854775807') * 2)", "bit.tobit(2.5) .. bit.tobit(3.5)",
        "tostring(tonumber('inf'))",
        "cjson.encode({order = 1, item = 2, price = 3, player = 4, count = 5, shop = 6})"}) {
    compare("return " + value);
  }
}

// Each of these corrupts memory in Debian's libraries, if it reaches them.
TEST(ScriptsAgainstLua, ItsKnownBugsAreOutOfReach) {
  const InProcess gateway({.timeout_ms = 60'000});
  RawClient redis = gateway.connect();
  const auto eval = [&](const std::string& source) { return redis.call({"EVAL", source, "0"}); };
  for (const std::string range : {"0, 2^31 - 1", "-2^31, 2^31 - 1", "-2^31", "-2, 2^31 - 1"})
    EXPECT_THAT(eval("return unpack({1, 2, 3}, " + range + ")"), testing::HasSubstr("too many results"));
  for (const std::string call : {"find(p)", "match(p)", "gmatch(p)()", "gfind(p)()", "gsub(p, '')"}) {
    EXPECT_THAT(eval("local p = ('a?'):rep(1000):rep(300); return ('a'):rep(1000):rep(300):" + call),
                is_error("ERR a pattern"));
  }
  EXPECT_EQ(eval("return bit.tohex(255, -2^31) .. bit.tohex(255, 2^31)"), bulk("000000FF000000FF"));
  EXPECT_EQ(eval("return {({1})[-2^31], unpack({1}, -2^31, -2^31)}"), "*0\r\n");
  EXPECT_EQ(eval("return loadstring(string.dump(function() end)) == nil"), integer(1));
  // The collector runs while the parser reads.
  EXPECT_EQ(
      eval("for i = 1, 60 do\n"
           "  local f = loadstring(('local function f() end '):rep(20) .. 'error(1)', '=n' .. i .. '\\0x')\n"
           "  assert(select(2, pcall(f)) == 'n' .. i .. ':1: 1')\n"
           "end"),
      kNull);
  // A function with many parameters and `...` is called with none, at each depth of the stack.
  EXPECT_EQ(
      eval("local f = loadstring('return function(' .. ('p, '):rep(150) .. '...) local a = ... end')()\n"
           "local function at(depth) f() if depth > 0 then at(depth - 1) end end at(500)"),
      kNull);
  // The deepest that a script can take the thread's own stack.
  EXPECT_THAT(eval("local function f() ('a'):gsub('a', f) end\n"
                   "local function g() ('a'):rep(2000):find(('a?'):rep(2000)) f() end\n"
                   "error(select(2, xpcall(f, g)))"),
              is_error("ERR"));
}

// The sanitizers do not see inside Debian's libraries, and valgrind cannot run beside them.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
TEST(ScriptsUnderValgrind, TouchOnlyTheirOwnMemory) {
  // Valgrind 3.19 gives up on clang's debugging information.
  const support::TempDir folder;
  const std::string stripped = folder.path() / "gateway_test";
  ASSERT_EQ(support::run({"objcopy", "--strip-debug", support::program("gateway_test"), stripped}).code, 0);
  const support::Ran ran =
      support::run({"valgrind", "-q", "--error-exitcode=9", stripped, "--gtest_filter=ScriptsAgainst*"});
  EXPECT_EQ(ran.code, 0) << ran;
  EXPECT_THAT(ran.out, testing::HasSubstr("[  PASSED  ] 7 tests"));
}
#endif

}  // namespace
}  // namespace tessera::gateway
