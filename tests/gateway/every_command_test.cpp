// Takes every command through the rules of the ledger. A new command needs a row here.
#include <set>

#include "gateway/blocking/commands.h"
#include "gateway/in_process.h"
#include "gateway/script/cache.h"
#include "gateway/unruly_store.h"

namespace tessera::gateway {
namespace {

// What becomes of a bare repeat on the same connection, after a WAITAOF has told of a loss.
enum class Repeat : uint8_t { kConfirmed, kRefused };
using enum Repeat;

// The keys $a and $b hold 5, and $a has an expiry. The keys $x and $y are absent. The hash $h, the set $s,
// the sorted set $z and the list $l have the names 1 and 2.
struct Example {
  std::vector<std::string> lines;
  std::string changed_keys;  // Their letters.
  Repeat repeat = kConfirmed;
  bool unordered = false;
};

constexpr const char* kRaising = "return redis.call('INCR', KEYS[1])";
constexpr const char* kTrading = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])";
constexpr const char* kReading = "return redis.call('GET', KEYS[1])";

std::vector<Example> examples() {
  const auto quoted = [](const std::string& script) { return '"' + script + '"'; };
  return {
      {{"SET $a 1"}, "a"},
      {{"SET $a 1 KEEPTTL"}, "a"},
      {{"SET $x 1 NX"}, "x", kRefused},
      {{"SET $a 1 XX"}, "a", kRefused},
      {{"SET $a 1 GET"}, "a", kRefused},
      {{"SET $a 1 IFEQ 5"}, "a", kRefused},
      {{"SETEX $b 1000 1"}, "b"},
      {{"PSETEX $b 1000000 1"}, "b"},
      {{"GETSET $a 1"}, "a", kRefused},
      {{"SETNX $x 1"}, "x", kRefused},
      {{"GETDEL $a"}, "a", kRefused},
      {{"GETEX $a PERSIST"}, "a", kRefused},
      {{"APPEND $a 1"}, "a", kRefused},
      {{"SETRANGE $a 0 1"}, "a"},
      {{"DELIFEQ $a 5"}, "a", kRefused},
      {{"DELEX $a IFNE 4"}, "a", kRefused},
      {{"INCR $a"}, "a", kRefused},
      {{"DECR $a"}, "a", kRefused},
      {{"INCRBY $a 2"}, "a", kRefused},
      {{"DECRBY $a 2"}, "a", kRefused},
      {{"INCRBYFLOAT $a 0.5"}, "a", kRefused},
      {{"MSET $a 1"}, "a"},
      {{"MSET $a 1 $x 1 $a 2"}, "ax"},
      {{"MSET $a 1" + repeat(" $filler 1", TESSERA_MAX_TRANSACTION_KEYS) + " $x 1"}, "ax", kConfirmed, true},
      {{"MSETNX $x 1"}, "x", kRefused},
      {{"DEL $a"}, "a", kRefused},
      {{"DEL $a $b"}, "ab", kRefused},
      {{"DEL $a" + repeat(" $filler", TESSERA_MAX_TRANSACTION_KEYS) + " $b"}, "ab", kRefused},
      {{"UNLINK $a $b"}, "ab", kRefused},
      {{"EXPIRE $b 1000"}, "b"},
      {{"PEXPIRE $b 1000000"}, "b"},
      {{"EXPIREAT $b 99999999999"}, "b"},
      {{"PEXPIREAT $b 99999999999000"}, "b"},
      {{"EXPIRE $b 1000 NX"}, "b", kRefused},
      {{"PEXPIRE $b 0"}, "b", kRefused},
      {{"EXPIREAT $b 1000000000"}, "b", kRefused},
      {{"PERSIST $a"}, "a"},
      {{"EVAL " + quoted(kRaising) + " 1 $a"}, "a", kRefused},
      {{"EVALSHA " + sha1_of(kRaising) + " 1 $a"}, "a", kRefused},
      {{"ONCE id INCR $a"}, "a"},
      {{"MULTI", "SET $a 1", "EXEC"}, "a"},
      {{"MULTI", "SET $b 1", "EXPIRE $b 1000", "EXEC"}, "b"},
      {{"MULTI", "GET $a", "SET $a 1", "EXEC"}, "a", kRefused},
      {{"MULTI", "INCR $a", "ONCE id EXEC"}, "a"},
      {{"WATCH $a", "MULTI", "SET $a 1", "EXEC"}, "a", kRefused},
      {{"MSETNX $x 1 $y 1"}, "xy", kRefused},
      {{"RENAME $a $b"}, "ab", kRefused},
      {{"RENAMENX $a $x"}, "ax", kRefused},
      {{"COPY $a $x"}, "x", kRefused},
      {{"ONCE id MSET $a 1 $x 1"}, "ax"},
      {{"ONCE id DEL $a $b"}, "ab"},
      {{"EVAL " + quoted(kTrading) + " 2 $a $x"}, "ax", kRefused},
      {{"MULTI", "SET $a 1", "SETEX $x 1000 1", "EXEC"}, "ax"},
      {{"MULTI", "SET $a 1", "EXPIRE $b 1000", "EXEC"}, "ab"},
      {{"MULTI", "GET $b", "DECR $a", "INCR $x", "EXEC"}, "ax", kRefused},
      {{"MULTI", "GET $b", "DECR $a", "INCR $x", "ONCE id EXEC"}, "ax"},
      {{"WATCH $a $y", "MULTI", "SET $b 1", "SET $x 1", "EXEC"}, "bx", kRefused},
      {{"HSET $h 3 v"}, "h", kRefused},
      {{"HMSET $h 3 v"}, "h", kRefused},
      {{"HSETNX $h 3 v"}, "h", kRefused},
      {{"HINCRBY $h 1 1"}, "h", kRefused},
      {{"HINCRBYFLOAT $h 1 0.5"}, "h", kRefused},
      {{"HDEL $h 1"}, "h", kRefused},
      {{"SADD $s 3"}, "s", kRefused},
      {{"SREM $s 1"}, "s", kRefused},
      {{"SPOP $s 2"}, "s", kRefused},
      {{"SMOVE $s $x 1"}, "sx", kRefused},
      {{"SUNIONSTORE $x $s $y"}, "x", kRefused},
      {{"SINTERSTORE $a $s $s"}, "a", kRefused},
      {{"SDIFFSTORE $x $s $y"}, "x", kRefused},
      {{"ZADD $z 3 3"}, "z", kRefused},
      {{"ZINCRBY $z 1 1"}, "z", kRefused},
      {{"ZREM $z 1"}, "z", kRefused},
      {{"ZREMRANGEBYRANK $z 0 0"}, "z", kRefused},
      {{"ZREMRANGEBYSCORE $z 0 1"}, "z", kRefused},
      {{"ZREMRANGEBYLEX $z - +"}, "z", kRefused},
      {{"ZPOPMIN $z"}, "z", kRefused},
      {{"ZPOPMAX $z"}, "z", kRefused},
      {{"ZMPOP 1 $z MIN"}, "z", kRefused},
      {{"ZRANGESTORE $x $z 0 0"}, "x", kRefused},
      {{"ZUNIONSTORE $x 2 $z $s"}, "x", kRefused},
      {{"ZINTERSTORE $x 2 $z $s"}, "x", kRefused},
      {{"ZDIFFSTORE $x 2 $z $y"}, "x", kRefused},
      {{"LPUSH $l 3"}, "l", kRefused},
      {{"RPUSH $x 3"}, "x", kRefused},
      {{"LPUSHX $l 3"}, "l", kRefused},
      {{"RPUSHX $l 3"}, "l", kRefused},
      {{"LPOP $l"}, "l", kRefused},
      {{"RPOP $l 2"}, "l", kRefused},
      {{"LMPOP 1 $l LEFT"}, "l", kRefused},
      {{"LMOVE $l $x LEFT LEFT"}, "lx", kRefused},
      {{"RPOPLPUSH $l $l"}, "l", kRefused},
      {{"LSET $l 0 3"}, "l", kRefused},
      {{"LTRIM $l 0 0"}, "l", kRefused},
      {{"LREM $l 0 1"}, "l", kRefused},
      {{"LINSERT $l AFTER 1 3"}, "l", kRefused},
      {{"BLPOP $l 0"}, "l", kRefused},
      {{"BRPOP $l 0"}, "l", kRefused},
      {{"BLMPOP 0 1 $l LEFT"}, "l", kRefused},
      {{"BLMOVE $l $x LEFT LEFT 0"}, "lx", kRefused},
      {{"BRPOPLPUSH $l $x 0"}, "lx", kRefused},
      {{"BZPOPMIN $z 0"}, "z", kRefused},
      {{"BZPOPMAX $z 0"}, "z", kRefused},
      {{"BZMPOP 0 1 $z MAX"}, "z", kRefused},
      {{"MULTI", "SET $a 1", "PUBLISH news a", "EXEC"}, "a"},
      {{"RENAME $h $a"}, "ha", kRefused},
      {{"ONCE id RPUSH $l 3"}, "l"},
      {{"ONCE id LMOVE $l $x LEFT LEFT"}, "lx"},
      {{"FLUSHALL"}, "ab"},
      {{"FLUSHDB"}, "ab"},

      {{"EVAL_RO " + quoted(kReading) + " 1 $a"}},
      {{"EVALSHA_RO " + sha1_of(kReading) + " 1 $a"}},
      {{"WATCH $a", "MULTI", "GET $a", "EXEC"}},
      {{"WATCH $a $x", "MULTI", "GET $b", "EXEC"}},
      {{"MULTI", "GET $a", "GET $b", "EXEC"}},
      {{"WATCH $x", "UNWATCH"}},
      {{"MULTI", "SET $a 1", "DISCARD"}},
      {{"GET $a", "STRLEN $a", "GETRANGE $a 0 1", "SUBSTR $a 0 1", "TYPE $a", "MGET $a $b", "EXISTS $a $b"}},
      {{"HGET $h 1", "HMGET $h 1 3", "HEXISTS $h 1", "HSTRLEN $h 1", "HLEN $h", "HKEYS $h", "HVALS $h",
        "HGETALL $h", "HRANDFIELD $h", "HSCAN $h 0"}},
      {{"SISMEMBER $s 1", "SMISMEMBER $s 1", "SCARD $s", "SMEMBERS $s", "SRANDMEMBER $s", "SSCAN $s 0",
        "SUNION $s $x", "SINTER $s $x", "SDIFF $s $x", "SINTERCARD 2 $s $x"}},
      {{"ZCARD $z", "ZSCORE $z 1", "ZMSCORE $z 1", "ZRANK $z 1", "ZREVRANK $z 1", "ZCOUNT $z 0 1",
        "ZLEXCOUNT $z - +", "ZRANGE $z 0 1", "ZREVRANGE $z 0 1", "ZRANGEBYSCORE $z 0 1",
        "ZREVRANGEBYSCORE $z 1 0", "ZRANGEBYLEX $z - +", "ZREVRANGEBYLEX $z + -", "ZRANDMEMBER $z",
        "ZSCAN $z 0", "ZUNION 2 $z $s", "ZINTER 2 $z $s", "ZDIFF 2 $z $s", "ZINTERCARD 2 $z $s"}},
      {{"LLEN $l", "LINDEX $l 0", "LRANGE $l 0 1", "LPOS $l 1"}},
      {{"TTL $a", "PTTL $a", "EXPIRETIME $a", "PEXPIRETIME $a"}},
      {{"SCAN 0", "KEYS *", "DBSIZE", "WAITAOF 1 0 0"}},
      {{"AUTH default any", "HELLO", "RESET", "PING", "ECHO a", "TIME", "SELECT 0", "CLIENT ID"}},
      {{"COMMAND COUNT", "CONFIG GET save", "FUNCTION FLUSH", "INFO", "SCRIPT EXISTS none", "READONLY",
        "READWRITE"}},
      {{"PUBLISH news a", "SPUBLISH news a", "PUBSUB NUMSUB news"}},
      {{"SUBSCRIBE news", "PSUBSCRIBE n*", "SSUBSCRIBE news", "UNSUBSCRIBE", "PUNSUBSCRIBE", "SUNSUBSCRIBE"}},
      {{"QUIT"}},
  };
}

struct Collection {
  char letter;
  const char* type;
  const char* filling;
  const char* reading;
  const char* options = "";
};
constexpr std::array<Collection, 4> kCollections{
    {{'h', "+hash", "HSET item:h 1 1 2 2", "HGETALL "},
     {'s', "+set", "SADD item:s 1 2", "SMEMBERS "},
     {'z', "+zset", "ZADD item:z 1 1 2 2", "ZRANGE ", " 0 -1 WITHSCORES"},
     {'l', "+list", "RPUSH item:l 1 2", "LRANGE ", " 0 -1"}}};

// An example on a gateway and a store of its own.
class Trial {
 public:
  explicit Trial(const Example& example)
      : gateway({.timeout_ms = 60'000, .unordered = example.unordered, .allow_flush = true}),
        example_(example) {
    for (const char* script : {kRaising, kReading}) other.call({"SCRIPT", "LOAD", script});
    EXPECT_EQ(other("SET item:a 5 EX 1000"), kOk);
    EXPECT_EQ(other("SET item:b 5"), kOk);
    for (const Collection& each : kCollections) {
      if (uses(each.letter)) EXPECT_EQ(other(each.filling), integer(2));
    }
  }

  static std::string key(char letter) { return std::string("item:") + letter; }

  // Sends the lines, and reads every reply but the last.
  void start(RawClient& redis) const {
    EXPECT_EQ(redis("CLIENT NO-RESEND ON"), kOk);  // The guard would take one trial's lines for a resend.
    for (const std::string& each : example_.lines) {
      std::string line = each;
      for (size_t at = 0; (at = line.find('$')) != std::string::npos;) line.replace(at, 1, "item:");
      redis.send(line + "\r\n");
      if (&each != &example_.lines.back()) EXPECT_THAT(redis.reply(), testing::Not(is_error(""))) << line;
    }
  }
  std::string run(RawClient& redis) const {
    start(redis);
    return redis.reply();
  }

  std::string state_of(char letter) {
    std::string value = other("GET " + key(letter));
    const std::string type = value.starts_with("-WRONGTYPE") ? other("TYPE " + key(letter)) : "";
    for (const Collection& each : kCollections) {
      if (type.starts_with(each.type)) value = other(each.reading + key(letter) + each.options);
    }
    return value + (other("TTL " + key(letter)).starts_with(":-") ? "" : "expires");
  }
  std::map<char, std::string> states() {
    std::map<char, std::string> all;
    for (const char letter : {'a', 'b', 'x', 'y'}) all[letter] = state_of(letter);
    for (const Collection& each : kCollections) {
      if (uses(each.letter)) all[each.letter] = state_of(each.letter);
    }
    return all;
  }

  // Returns when both threads have given the store whatever they could.
  void let_the_threads_run() {
    for (int i = 0; i < 2; ++i) {
      for (RawClient* redis : {&other, &beside_other}) EXPECT_EQ((*redis)("GET unused"), kNull);
    }
  }

  const InProcess gateway;
  RawClient other = gateway.connect();
  RawClient beside_other = gateway.connect();

 private:
  bool uses(char letter) const {
    return std::ranges::any_of(example_.lines, [&](const std::string& line) {
      return line.find(std::string{'$', letter}) != std::string::npos;
    });
  }

  const Example& example_;
};

void for_each_example(const std::function<void(const Example&)>& check) {
  for (const Example& example : examples()) {
    SCOPED_TRACE(testing::PrintToString(example.lines).substr(0, 200));
    ASSERT_NO_THROW(check(example));
  }
}

TEST(EveryCommand, HasAnExample) {
  std::set<const Command*> covered;
  for_each_example([&](const Example& example) {
    for (const std::string& line : example.lines) {
      const Command* command = find_command(line.substr(0, line.find(' ')));
      ASSERT_NE(command, nullptr);
      if (!command->has(Command::kWrites) || !example.changed_keys.empty()) covered.insert(command);
    }
  });
  for (const Command* command : all_commands()) EXPECT_TRUE(covered.contains(command)) << command->name;
}

TEST(EveryCommand, ChangesTheKeysThatItsExampleNames) {
  for_each_example([](const Example& example) {
    Trial trial(example);
    const auto before = trial.states();
    RawClient redis = trial.gateway.connect();
    EXPECT_THAT(trial.run(redis), testing::Not(is_error("")));
    for (const auto& [letter, state] : before)
      EXPECT_EQ(trial.state_of(letter) != state, example.changed_keys.find(letter) != std::string::npos)
          << letter;
  });
}

void abandon_and_write(const Example& example, char letter) {
  Trial trial(example);
  RawClient later = trial.gateway.connect();
  RawClient first = trial.gateway.connect();
  store::stall_writes_of(Trial::key(letter));
  trial.start(first);
  ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
  store::stall_writes_of(std::nullopt);
  first.close_own_side();
  later.send("SET " + Trial::key(letter) + " later\r\n");
  trial.let_the_threads_run();
  EXPECT_EQ(store::overtakings(), 0) << letter;
  store::release_writes();
  const std::string& line = example.lines.back();
  if (blocks(*find_command(line.substr(0, line.find(' '))))) {
    EXPECT_THAT(first.reply(), is_error("ERR not applied: a blocking pop"));
  } else {
    EXPECT_THAT(first.reply(), testing::Not(is_error("")));
  }
  EXPECT_EQ(later.reply(), kOk);
  EXPECT_EQ(trial.state_of(letter), bulk("later"));
}

TEST(EveryCommand, ThatIsAbandonedGoesBeforeALaterWriteOfEachOfItsKeys) {
  for_each_example([](const Example& example) {
    for (const char letter : example.changed_keys) abandon_and_write(example, letter);
  });
}

TEST(EveryCommand, ThatEndsAsUnknownIsSettledBeforeEachOfItsKeysIsRead) {
  for_each_example([](const Example& example) {
    std::map<char, std::string> applied;
    {
      Trial trial(example);
      RawClient redis = trial.gateway.connect();
      trial.run(redis);
      applied = trial.states();
    }
    Trial trial(example);
    RawClient redis = trial.gateway.connect();
    store::doubt_writes(true);
    EXPECT_EQ(trial.run(redis).starts_with("-UNKNOWN"), !example.changed_keys.empty());
    EXPECT_EQ(trial.states(), applied);
  });
}

bool is_confirmed(RawClient& redis) {
  const std::string reply = redis("WAITAOF 1 0 0");
  EXPECT_THAT(reply, testing::AnyOf("*2\r\n:1\r\n:0\r\n", is_error("UNKNOWN a loss")));
  return reply.starts_with('*');
}

TEST(EveryCommand, IsWhatTheNextWaitaofWaitsFor) {
  for_each_example([](const Example& example) {
    if (example.changed_keys.empty()) return;
    Trial trial(example);
    RawClient redis = trial.gateway.connect();
    EXPECT_EQ(redis("SET a-key-outside-the-archive 1"), kOk);
    EXPECT_EQ(redis("DEL a-key-outside-the-archive"), integer(1));  // A flush would write it too.
    EXPECT_THAT(redis("WAITAOF 1 0 0"), is_error("ERR WAITAOF cannot"));
    trial.run(redis);
    EXPECT_TRUE(is_confirmed(redis));
  });
}

TEST(EveryCommand, IsNotConfirmedAfterALossUnlessItHasBeenRepeated) {
  for_each_example([](const Example& example) {
    if (example.lines[0] == "QUIT") return;
    Trial trial(example);
    RawClient redis = trial.gateway.connect();
    trial.run(redis);
    store::accept_loss();
    EXPECT_EQ(redis("SET item:after-the-loss 1"), kOk);
    EXPECT_EQ(is_confirmed(redis), example.changed_keys.empty());
    // Another caller on the connection cannot stand in for any of its keys.
    for (const char letter : example.changed_keys) {
      EXPECT_EQ(redis("ONCE another SET " + Trial::key(letter) + " 5"), kOk);
      if (example.repeat == kRefused)
        EXPECT_THAT(redis("INCR " + Trial::key(letter)), is_error("ERR not applied"));
      EXPECT_FALSE(is_confirmed(redis)) << letter;
    }
    const auto before = trial.states();
    EXPECT_EQ(trial.run(redis).starts_with("-ERR not applied"), example.repeat == kRefused);
    EXPECT_EQ(is_confirmed(redis), example.repeat == kConfirmed);
    if (example.repeat == kRefused) EXPECT_EQ(trial.states(), before);
  });
}

}  // namespace
}  // namespace tessera::gateway
