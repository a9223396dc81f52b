// What scripts can do, and what they cannot.
#include <set>

#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

class Scripts : public testing::Test {
 protected:
  // The script is given the key a.
  std::string eval(const std::string& source) { return redis.call({"EVAL", source, "1", "a", "word"}); }

  InProcess gateway;
  RawClient redis = gateway.connect();
};

TEST_F(Scripts, ValuesConvertAsInRedis) {
  EXPECT_EQ(eval("return {KEYS[1], ARGV[1], 3.9, true, false, {ok='fine'}, {err='NO way'}, nil, 1}"),
            "*7\r\n" + bulk("a") + bulk("word") + integer(3) + integer(1) + kNull + "+fine\r\n-NO way\r\n");
  EXPECT_EQ(eval("return {redis.call('get', 'a') == false, redis.call('set', 'a', 10/2).ok, "
                 "redis.call('incr', 'a'), redis.call('mget', 'a')}"),
            "*4\r\n" + integer(1) + bulk("OK") + integer(6) + encode({"6"}));
  EXPECT_EQ(eval("redis.setresp(3); redis.call('del', 'a'); return redis.call('get', 'a') == nil"),
            integer(1));
  EXPECT_EQ(eval("return redis.status_reply('a\\r\\n+b')"), "+a  +b\r\n");
}

TEST_F(Scripts, ScoresAreDoublesInResp3) {
  EXPECT_EQ(eval("redis.setresp(3); redis.call('zadd', 'a', -3, 'x', 0, 'y', 2.5, 'z', 'inf', 'w') "
                 "local all = {} "
                 "for i, pair in ipairs(redis.call('zrange', 'a', 0, -1, 'withscores')) do "
                 "  all[i] = pair[1] .. pair[2].double "
                 "end "
                 "return all"),
            encode({"x-3", "y0", "z2.5", "winf"}));
  EXPECT_EQ(eval("redis.setresp(3); return redis.call('zscore', 'a', 'z')"), bulk("2.5"));
}

TEST_F(Scripts, NumbersPrintAsInLua51) {
  EXPECT_EQ(eval("return 'k:' .. 10/2 .. ':' .. 2^3 .. ':' .. 0.5"), bulk("k:5:8:0.5"));
  EXPECT_EQ(eval("return {tostring(4/2), table.concat({1.0, 2.5}, ' '), string.format('%s %d%% %.1f', 1.0, "
                 "7/2, 1)}"),
            encode({"2", "1 2.5", "1 3% 1.0"}));
  EXPECT_EQ(eval("local function f(...) return ... end -- it's ..\nreturn f('..\\'..' .. [=[ ]]..]=]) --[[ "
                 ".. ]] .. \"..\""),
            bulk("..'.. ]]...."));
  EXPECT_EQ(eval("return 'x'" + repeat(" .. 'x'", 89)), bulk(std::string(90, 'x')));
  EXPECT_EQ(eval("return {unpack({1, 2})}"), "*2\r\n:1\r\n:2\r\n");
  EXPECT_EQ(eval("return bit.bor(bit.lshift(1, 31), 1)"), integer(INT32_MIN + 1));
}

TEST_F(Scripts, JsonGoesBothWays) {
  EXPECT_EQ(eval(R"(return cjson.encode(cjson.decode('{"a":[1,2.5,null,true,"\\n\\"",{},{"b":-3e2}]}')))"),
            bulk(R"({"a":[1,2.5,null,true,"\n\"",{},{"b":-300}]})"));
  for (const std::string source : {"cjson.decode('{')", "cjson.decode(string.rep('[', 100000))",
                                   "cjson.encode(0/0)", "local t = {}; t[1] = t; cjson.encode(t)",
                                   "local t = {}; for i = 1, 60 do t = {t, t} end; cjson.encode(t)"}) {
    EXPECT_THAT(eval(source), is_error("ERR")) << source;
  }
}

TEST_F(Scripts, AreKnownToEveryConnectionByTheirDigest) {
  const std::string sha1 = "fd758d1589d044dd850a6f05d52f2eefd27f033f";
  EXPECT_THAT(redis("EVALSHA " + sha1 + " 1 a"), is_error("NOSCRIPT"));
  EXPECT_EQ(redis.call({"SCRIPT", "LOAD", "return redis.call('get',KEYS[1])"}), bulk(sha1));
  redis("SET a 1");
  EXPECT_EQ(gateway.connect()("EVALSHA " + sha1 + " 1 a"), bulk("1"));
  redis("SCRIPT FLUSH");
  EXPECT_EQ(redis("SCRIPT EXISTS " + sha1), "*1\r\n:0\r\n");
  EXPECT_THAT(redis("SCRIPT LOAD 'not lua'"), is_error("ERR"));
}

TEST_F(Scripts, OneThatRaisesAnErrorAppliesNothing) {
  const std::string fails = "redis.call('set', 'a', 'x' .. 1, 'ex', 50); redis.call('incr', 'a')";
  EXPECT_THAT(eval(fails), is_error("ERR value is not an integer"));
  EXPECT_EQ(redis("GET a"), kNull);
  // In a transaction it is like any other command that fails.
  for (const std::string line : {"MULTI", "INCR a"}) redis(line);
  eval(fails);
  redis("INCR a");
  EXPECT_THAT(redis("EXEC"), testing::MatchesRegex("\\*3\r\n:1\r\n-ERR .*\r\n:2\r\n"));
  EXPECT_EQ(redis("GET a"), bulk("2"));
  EXPECT_EQ(redis("TTL a"), integer(-1));
}

TEST_F(Scripts, OneThatReturnsAnErrorKeepsItsWrites) {
  EXPECT_EQ(eval("redis.call('set', 'a', 'x1'); return redis.error_reply('LIMIT reached')"),
            "-LIMIT reached\r\n");
  EXPECT_EQ(redis("GET a"), bulk("x1"));
  EXPECT_THAT(redis.call({"EVAL_RO", "redis.call('del', 'a')", "1", "a"}), is_error("ERR"));
  EXPECT_EQ(redis("EXISTS a"), integer(1));
}

TEST_F(Scripts, ReachNothingOfTheMachineOrOfOtherScripts) {
  for (const std::string source : {"loadstring(string.dump(function() end))()",
                                   "loadstring('x = 1')()",
                                   "loadstring('return io')()",
                                   "getmetatable(_G).__index = {}",
                                   "rawset(getmetatable(_G), 'x', 1)",
                                   "cmsgpack.pack = nil",
                                   "redis.call('flushall')",
                                   "redis.call('eval', 'return 1', 0)",
                                   "redis.call('auth', 'x')",
                                   "redis.call('unwatch')",
                                   "redis.call('script', 'flush')",
                                   "os.exit()",
                                   "return io",
                                   "load(function() end)",
                                   "return dofile",
                                   "return require",
                                   "return debug",
                                   "return print",
                                   "return string.dump(pairs)",
                                   "\x1bLua",
                                   "x = 1",
                                   "_G.x = 1",
                                   "rawset(_G, 'x', 1)",
                                   "redis.call = nil",
                                   "setmetatable(_G, nil)",
                                   "getmetatable('').__index.rep = nil",
                                   "table.insert(string, 1)",
                                   "select(2, pairs(string)).rep = nil",
                                   "getmetatable(newproxy(true)).__gc = function() end",
                                   "setfenv(1, {})",
                                   "getfenv(0).x = 1"}) {
    EXPECT_THAT(eval(source), is_error("ERR")) << source;
  }
}

TEST_F(Scripts, AKeyThatIsNotInKeysIsRefusedAndNothingIsApplied) {
  EXPECT_EQ(redis("EVAL 'return #KEYS' 2 a a"), integer(2));
  for (const std::string call :
       {"'get', 'b'", "'del', 'a', 'b'", "'mset', 'a', 1, 'b', 2", "'rename', 'a', 'b'"}) {
    EXPECT_THAT(eval("redis.call('set', 'a', 1); pcall(redis.pcall, " + call + "); return 1"),
                is_error("ERR a script may use only the keys"));
  }
  EXPECT_THAT(redis.call({"EVAL", "return redis.call('incr', 'a')", "0"}),
              is_error("ERR a script may use only"));
  EXPECT_EQ(redis("EXISTS a b"), integer(0));
  for (const std::string keys : {"-1", "2 a", "x a", "9223372036854775807 a"})
    EXPECT_THAT(redis("EVAL 'return 1' " + keys), is_error("ERR")) << keys;
  EXPECT_THAT(redis("EVAL 'return 1' 1 " + std::string(1025, 'k')), is_error("ERR a key may have"));
}

TEST_F(Scripts, KeepTheirPlaceInAPipelineAndInATransaction) {
  const std::string count = encode({"EVAL", "return redis.call('incr', KEYS[1])", "1", "n"});
  const std::string read = encode({"EVAL_RO", "return redis.call('get', KEYS[1])", "1", "n"});
  const std::string keyless = encode({"EVAL", "return ARGV[1]", "0", "7"});
  redis.send(count + count + read + read + keyless + "MULTI\r\nINCR n\r\n" + count + keyless + "EXEC\r\n");
  for (const std::string reply : {":1", ":2", "$1\r\n2", "$1\r\n2", "$1\r\n7", "+OK", "+QUEUED", "+QUEUED",
                                  "+QUEUED", "*3\r\n:3\r\n:4\r\n$1\r\n7"})
    EXPECT_EQ(redis.reply(), reply + "\r\n");
}

TEST_F(Scripts, TimeStandsStill) {
  redis("SET a 0 PX 3600000");
  const std::string expiry = redis("PEXPIRETIME a");
  const std::string now =
      "local function now() local t = redis.call('time') return t[1] * 1000 + t[2] / 1000 end "
      "local function wait() local from = os.clock() repeat until os.clock() > from + 0.01 end ";
  for (const std::string keep :
       {"'set', 'a', 1, 'px', life", "'psetex', 'a', life, 1", "'pexpire', 'a', life",
        "'getex', 'a', 'px', life", "'pexpireat', 'a', now() + life"}) {
    const std::string source =
        "local life = redis.call('pttl', 'a') wait() redis.call(" + keep + ") return 1";
    EXPECT_EQ(eval(now + source), integer(1)) << keep;
    EXPECT_EQ(redis("PEXPIRETIME a"), expiry) << keep;
  }
  EXPECT_EQ(redis.call({"EVAL_RO", now + "wait() return now() + redis.call('pttl', 'a')", "1", "a"}), expiry);
  EXPECT_EQ(redis.call({"EVAL", now + "local from = now() wait() return now() - from", "0"}), integer(0));

  for (const std::string line : {"MULTI", "PSETEX a 5000 1"}) redis(line);
  eval(now + "wait()");
  redis("PTTL a");
  EXPECT_EQ(redis("EXEC"), std::string("*3\r\n") + kOk + kNull + integer(5000));
  const std::string after = redis("TIME");
  EXPECT_TRUE(support::eventually([&] { return redis("TIME") != after; }));
}

// The words of a call are freed when it returns.
TEST_F(Scripts, AValueOutlastsTheCallThatSetIt) {
  EXPECT_EQ(
      eval("redis.call('set', 'a', string.rep('v', 99), 'ex', 50); redis.call('echo', string.rep('w', 99)); "
           "return redis.call('ttl', 'a')"),
      integer(50));
  EXPECT_EQ(redis("GET a"), bulk(std::string(99, 'v')));
  EXPECT_EQ(eval("redis.call('set', 'a', string.rep('v', 99), 'pxat', 1); return redis.call('exists', 'a')"),
            integer(0));
  EXPECT_EQ(redis("GET a"), kNull);
}

TEST_F(Scripts, MessagePackGoesBothWays) {
  using namespace std::string_literals;
  EXPECT_EQ(eval("return cmsgpack.pack({1, -33, 300, 0.5, 'a', {k = false}}, 2^40)"),
            bulk("\x96\x01\xd0\xdf\xcd\x01\x2c\xca\x3f\0\0\0\xa1\x61\x81\xa1k\xc2\xcf\0\0\x01\0\0\0\0\0"s));
  EXPECT_EQ(eval("local all = {0.1, -2^40, -129, 70000, string.rep('x', 40), string.rep('y', 70000)}\n"
                 "for i = 7, 20 do all[i] = i end\n"
                 "local back = cmsgpack.unpack(cmsgpack.pack({list = all})).list\n"
                 "for i = 1, 20 do assert(back[i] == all[i]) end return #back"),
            integer(20));
  for (const std::string source : {"cmsgpack.unpack('\\221\\255\\255\\255\\255')", "cmsgpack.unpack('\\193')",
                                   "cmsgpack.unpack(string.rep('\\145', 1e6))"}) {
    EXPECT_THAT(eval(source), is_error("ERR")) << source;
  }
}

TEST_F(Scripts, SettingsOfJsonLastForOneScript) {
  EXPECT_THAT(eval("cjson.encode_max_depth(1); return cjson.encode({{1}})"), is_error("ERR"));
  EXPECT_EQ(eval("return cjson.encode({{1}})"), bulk("[[1]]"));
  EXPECT_EQ(eval("return loadstring('return \"k\" .. 4/2')()"), bulk("k2"));
  EXPECT_THAT(eval("os.exit()"), testing::HasSubstr("attempt to call field 'exit' (a nil value)"));
}

TEST_F(Scripts, OneThatPassesALimitIsStoppedAndAppliesNothing) {
  std::vector<std::string> sources = {
      "while true do end",
      "while true do pcall(function() while true do end end) end",
      "local function spin() while true do end end; while true do xpcall(spin, spin) end",
      "local t = {}; for i = 1, 1e9 do t[i] = string.rep('x', 1e6) .. i end",
      "local t = {}; t[1] = t; t[2] = t; return t",
      "while true do redis.pcall('setrange', 'a', 4000000, 'x') end"};
  // A table that has been emptied takes long to walk, and adds next to nothing to a reply.
  const std::string hollow =
      "local h, t = {}, {}; for i = 1, 2e5 do h[-i] = 1 end; for i = 1, 2e5 do h[-i] = nil end; ";
  sources.push_back(hollow + "for i = 1, 1e6 do t[i] = h end; cjson.encode(t)");
  sources.push_back(hollow + "local m = {map = h}; for i = 1, 1e6 do t[i] = m end; return t");
#if !__has_feature(thread_sanitizer)  // It holds a signal back until the thread calls into the C library.
  sources.insert(sources.end(), {"string.find(string.rep('a', 200), string.rep('a-', 30) .. 'b')",
                                 "table.insert({}, -2^31 + 1, 1)"});
#endif
  for (const std::string& source : sources) {
    EXPECT_THAT(redis.call({"EVAL", "redis.call('set', 'a', 1); " + source, "1", "a"}), is_error("ERR"))
        << source;
    EXPECT_EQ(eval("return redis.call('exists', 'a')"), integer(0)) << source;
  }
}

TEST_F(Scripts, NoneCatchesALimitOrWhatOnlyTheGatewayRefuses) {
  for (const std::string action :
       {"string.rep(string.rep('x', 1e5), 700)",
        "cjson.decode('[' .. string.rep(string.rep('[1],', 1e3), 1e3) .. '1]')",
        "local t = {string.rep('x', 1e5)}; for i = 1, 12 do t = {t, t} end; cjson.encode(t)",
        "local t = {string.rep('x', 1e5)}; for i = 1, 12 do t = {t, t} end; cmsgpack.pack(t)",
        "loadstring(string.rep(string.rep('f = function(a) end ', 1e3), 250))",
        "redis.pcall('set', 'a', string.rep('x', 5e6))",
        "redis.pcall('setrange', 'a', 5e6, 'x')",
        "redis.pcall('xadd', 'a', '*', 'b', 1)",
        "redis.pcall('keys', '*')",
        "struct.pack('b', 1)",
        "rawget(_G, 'struct').size('b')",
        "coroutine.wrap(pairs)",
        "collectgarbage()",
        "cjson.new()",
        "cjson.decode_invalid_numbers(false)",
        "cjson.decode_array_with_array_mt(true)",
        "redis.acl_check_cmd('get', 'a')",
        "redis.pcall('msetnx', 'a', 1, 'b', 2)",
        "redis.pcall('get', ('k'):rep(2000))",
        "redis.pcall('set', 'a', 2, 'ifdne', 'x')",
        "redis.pcall('delex', 'a', 'ifdeq', 'x')"}) {
    EXPECT_THAT(eval("redis.call('set', 'a', 1); pcall(function() " + action + " end); return 1"),
                is_error("ERR"))
        << action;
    EXPECT_EQ(redis("DEL a"), integer(0)) << action;
  }
}

TEST(ScriptsInLittleMemory, NoneCatchesAShortage) {
  const InProcess gateway({.buffer_bytes = 16 * kMiB});
  RawClient redis = gateway.connect();
  EXPECT_THAT(
      redis.call({"EVAL", "pcall(string.rep, ('x'):rep(1e5), 200); redis.call('set', 'a', 1)", "1", "a"}),
      is_error("UNAVAILABLE"));
  EXPECT_EQ(gateway.connect()("GET a"), kNull);
}

TEST_F(Scripts, ACallTakesAsManyWordsAsLuaUnpacks) {
  std::vector<std::string> words{"EVAL", "return redis.call('rpush', KEYS[1], unpack(ARGV))", "1", "jobs"};
  words.resize(words.size() + 7997, "job");
  EXPECT_EQ(redis.call(words), integer(7997));
}

TEST_F(Scripts, AReadOnlyOneCannotPublish) {
  const std::string call = "return redis.call('publish', 'news', 'x')";
  EXPECT_THAT(redis.call({"EVAL_RO", call, "0"}), is_error("ERR Write commands"));
  EXPECT_THAT(redis.call({"EVAL", "#!lua flags=no-writes\n" + call, "0"}), is_error("ERR Write commands"));
}

TEST_F(Scripts, GarbageDoesNotPassTheLimit) {
  EXPECT_EQ(
      eval("local text = ('x'):rep(1e3):rep(4e3); for i = 1, 20 do text = text .. 'y' end; return #text"),
      integer(4'000'020));
}

#if !__has_feature(thread_sanitizer)
// A chain of weak keys is very slow to collect in some Luas, and the garbage is made inside the gateway's own
// function.
TEST_F(Scripts, CollectingHasTheSameLimit) {
  EXPECT_THAT(eval("local following, first, text = {}, {}, ('x'):rep(1e5)\n"
                   "local last = first\n"
                   "for _ = 1, 150000 do local new = {}; following[last] = new; last = new end\n"
                   "setmetatable(following, {__mode = 'k'})\n"
                   "while true do redis.call('echo', text) end"),
              is_error("ERR the script ran for more than"));
}

TEST_F(Scripts, CompilingHasTheSameLimit) {
  const std::string slow = "local a return a" + repeat(" or a==a", 400'000);
  EXPECT_THAT(eval(slow), is_error("ERR the script ran for more than"));
  EXPECT_THAT(redis.call({"SCRIPT", "LOAD", slow}), is_error("ERR the script ran for more than"));
  EXPECT_THAT(redis.call({"SCRIPT", "LOAD", "return 1"}), testing::StartsWith("$40"));
}
#endif

TEST_F(Scripts, EachHasDiceOfItsOwn) {
  std::set<std::string> throws;
  for (int i = 0; i < 8; ++i) {
    // The interpreter is replaced after a script that leaves so much behind.
    eval(i % 2 == 0 ? "math.randomseed(1)" : "ARGV[1] = ('x'):rep(1e3):rep(1e4)");
    throws.insert(eval("return {math.random(1e9), math.random(1e9)}"));
  }
  EXPECT_EQ(throws.size(), 8);
}

// Debian's Redis is older, and gives 17 digits.
TEST_F(Scripts, ANumberBecomesTheArgumentThatItDoesInRedis72) {
  EXPECT_EQ(eval("local all = {0.1, 1e-5, 1e-7, -1/3, 123456.7890123, 1e15, 2^63, 1e100, 1/0}\n"
                 "for i, number in ipairs(all) do all[i] = redis.call('echo', number) end return all"),
            encode({"0.1", "0.00001", "1e-7", "-0.3333333333333333", "1.234567890123e+5", "1000000000000000",
                    "9223372036854776000", "1e+100", "inf"}));
}

TEST_F(Scripts, OneThatIsStoppedDoesNotTakeItsPipelineWithIt) {
  redis.send("INCR n\r\n" + encode({"EVAL", "redis.call('incr', 'n'); while true do end", "1", "n"}) +
             "INCR n\r\n");
  EXPECT_EQ(redis.reply(), integer(1));
  EXPECT_THAT(redis.reply(), is_error("ERR"));
  EXPECT_EQ(redis.reply(), integer(2));
}

}  // namespace
}  // namespace tessera::gateway
