// Seeded commands on collections get the replies that a real Redis gives, in both protocols.
#include <sstream>

#include "gateway/in_process.h"
#include "gateway/on_cluster.h"
#include "gateway/real_redis.h"

namespace tessera::gateway {
namespace {

using Words = std::vector<std::string>;

// In a form, ? makes the rest optional, * repeats it, | separates choices and a comma stands for a space.
// A letter stands for an argument: the key of a (h)ash, (s)et, (z)set, zset with one score (e) or (l)ist, or
// any (k)ey; a (m)ember, (v)alue, (i)nteger, (c)ount, (f)loat, score's (b)ound or name's bound (x).
constexpr auto kForms = std::to_array<const char*>({
    "HSET h m v * m v",
    "HMSET h m v * m v",
    "HSETNX h m v",
    "HINCRBY h m i",
    "HINCRBYFLOAT h m f",
    "HDEL h m * m",
    "HGET h m",
    "HMGET h m * m",
    "HEXISTS h m",
    "HSTRLEN h m",
    "HLEN h",
    "HKEYS h",
    "HVALS h",
    "HGETALL h",
    "HRANDFIELD h 0|9999",
    "HSCAN h 0 ? MATCH m1*|*2",
    "SADD s m * m",
    "SADD s m m m m",
    "SREM s m * m",
    "SPOP s 0|9999|-1",
    "SMOVE s s m",
    "SISMEMBER s m",
    "SMISMEMBER s m * m",
    "SCARD s",
    "SMEMBERS s",
    "SRANDMEMBER s 0|9999",
    "SSCAN s 0 COUNT 9999 ? MATCH m1*",
    "SUNION s * s",
    "SINTER s * s",
    "SDIFF s * s",
    "SINTERCARD 2 s s ? LIMIT c",
    "SUNIONSTORE s s * s",
    "SINTERSTORE s s * s",
    "SDIFFSTORE s s * s",
    "ZADD z f m * f m",
    "ZADD z f m f m f m",
    "ZADD z NX|XX|GT|LT|CH|INCR f m * f m",
    "ZADD z NX|XX|GT|LT NX|XX|GT|LT|CH|INCR f m",
    "ZADD e 0 m * 0 m",
    "ZINCRBY z f m",
    "ZREM z m * m",
    "ZREMRANGEBYRANK z i i",
    "ZREMRANGEBYSCORE z b b",
    "ZREMRANGEBYLEX e x x",
    "ZPOPMIN z ? c",
    "ZPOPMAX z ? c",
    "ZMPOP 2 z z MIN|MAX ? COUNT c",
    "ZCARD z",
    "ZSCORE z m",
    "ZMSCORE z m * m",
    "ZRANK z m",
    "ZREVRANK z m",
    "ZCOUNT z b b",
    "ZLEXCOUNT e x x",
    "ZRANGE z i i * REV|WITHSCORES",
    "ZRANGE z b b BYSCORE * REV|WITHSCORES|LIMIT,i,i",
    "ZRANGE e x x BYLEX * REV|WITHSCORES|LIMIT,i,i",
    "ZREVRANGE z i i ? WITHSCORES",
    "ZRANGEBYSCORE z b b * WITHSCORES|LIMIT,i,i",
    "ZREVRANGEBYSCORE z b b * WITHSCORES|LIMIT,i,i",
    "ZRANGEBYLEX e x x ? LIMIT i i",
    "ZREVRANGEBYLEX e x x ? LIMIT i i",
    "ZRANGESTORE z z i i ? REV",
    "ZRANGESTORE z z b b BYSCORE * REV|LIMIT,i,i",
    "ZRANDMEMBER z 0|9999",
    "ZSCAN z 0 ? MATCH m1*",
    "ZUNION 2 z z|s * WITHSCORES|WEIGHTS,i,i|AGGREGATE,MIN|AGGREGATE,MAX",
    "ZINTER 2 z z|s * WITHSCORES|WEIGHTS,1,2|AGGREGATE,MIN|AGGREGATE,MAX",
    "ZDIFF 2 z z|s ? WITHSCORES",
    "ZUNIONSTORE z 2 z z|s ? AGGREGATE MIN|MAX|SUM",
    "ZINTERSTORE z 2 z z|s",
    "ZDIFFSTORE z 2 z z|s",
    "ZINTERCARD 2 z z|s ? LIMIT c",
    "LPUSH l v * v",
    "RPUSH l v v * v",
    "LPUSHX l v * v",
    "RPUSHX l v * v",
    "LPOP l ? c",
    "RPOP l ? c",
    "LMPOP 2 l l LEFT|RIGHT ? COUNT c",
    "LMOVE l l LEFT|RIGHT LEFT|RIGHT",
    "RPOPLPUSH l l",
    "LSET l i v",
    "LTRIM l i i",
    "LREM l i v",
    "LINSERT l BEFORE|AFTER v v",
    "LLEN l",
    "LINDEX l i",
    "LRANGE l i i",
    "LPOS l v * RANK,i|COUNT,c|MAXLEN,c",
    "TYPE k",
    "GET k",
    "MGET k k",
    "STRLEN k",
    "EXISTS k k",
    "EXPIREAT k 9999999999",
    "EXPIRETIME k",
    "PERSIST k",
});
// These leave keys of the wrong type, so they are rare.
constexpr auto kRareForms = std::to_array<const char*>({
    "SET k v ? GET|NX|XX|KEEPTTL",
    "APPEND k v",
    "INCR k",
    "GETDEL k",
    "RENAME k k",
    "COPY k k ? REPLACE",
    "DEL k k k k k k",
    "DEL k * k",
    "EXPIRE k 0",
});
constexpr auto kUnordered =
    std::to_array<Bytes>({"HKEYS", "HVALS", "HGETALL", "HRANDFIELD", "HSCAN", "SPOP", "SMEMBERS",
                          "SRANDMEMBER", "SSCAN", "SUNION", "SINTER", "SDIFF", "ZRANDMEMBER", "ZSCAN"});

Words split(const std::string& text, char separator) {
  Words parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, separator);) parts.push_back(part);
  return parts;
}

class Maker {
 public:
  Maker(uint64_t seed, int members) : random_(seed), members_(members) {}

  Words command() {
    const bool is_rare = random_.below(60) == 0;
    const Words form = split(
        is_rare ? kRareForms[random_.below(kRareForms.size())] : kForms[random_.below(kForms.size())], ' ');
    const auto tail =
        std::ranges::find_if(form, [](const std::string& part) { return part == "?" || part == "*"; });
    Words words;
    add({form.begin(), tail}, words);
    for (uint64_t left = tail == form.end() ? 0 : random_.below(*tail == "?" ? 2 : 4); left > 0; --left)
      add({tail + 1, form.end()}, words);
    if (random_.below(100) == 0 && words.size() > 3) words.pop_back();
    return words;
  }

  // It adds many entries at once.
  Words filling() {
    const Words form =
        split(pick({"HSET h m,v", "SADD s m", "ZADD z 3,m|c,m", "ZADD e 0,m", "RPUSH l v"}), ' ');
    Words words;
    add({form[0], form[1]}, words);
    for (int i = 0; i < members_ / 2; ++i) add({form[2]}, words);
    return words;
  }

 private:
  std::string pick(const Words& choices) { return choices[random_.below(choices.size())]; }
  std::string number(int least, int most) {
    return std::to_string(least + static_cast<int>(random_.below(most - least + 1)));
  }
  // Fractions are quarters, which Redis prints alike in every version.
  std::string real() {
    return random_.below(20) == 0 ? pick({"inf", "-inf", "+inf", "nan", "1e2", "x"})
                                  : number(1, 6) + pick({"", "", ".5", ".25"});
  }

  std::string argument(char letter) {
    const bool is_odd = random_.below(30) == 0;
    switch (letter) {
      case 'm':
        return is_odd ? pick({"", std::string("m\0\xff", 3)}) : "m" + number(0, members_ - 1);
      case 'v':
        return is_odd ? pick({"", "text", "9223372036854775807"}) : number(0, 5);
      case 'i':
        return is_odd ? pick({"x", "1.5", "1000", "-1000"}) : number(-7, 7);
      case 'c':
        return is_odd ? pick({"x", "-1", "1000"}) : number(0, 3);
      case 'f':
        return real();
      case 'b':
        return pick({"", "", "("}) + real();
      case 'x':
        return random_.below(4) == 0 ? pick({"-", "+", "-", "+", "m"}) : pick({"[", "("}) + argument('m');
      case 'e':
        return "e";
      default:
        return (letter == 'k' || is_odd ? pick({"h", "s", "z", "l"}) : std::string(1, letter)) + number(0, 2);
    }
  }

  void add(const Words& parts, Words& words) {
    for (const std::string& part : parts) {
      for (const std::string& word : split(pick(split(part, '|')), ','))
        words.push_back(word.size() == 1 && std::islower(word[0]) != 0 ? argument(word[0]) : word);
    }
  }

  Random random_;
  int members_;
};

// Redis leaves the order of these replies open. A field stays with its value.
std::string in_order(const Words& command, const std::string& reply) {
  if (std::ranges::count(kUnordered, command[0]) == 0) return reply;
  const Words lines = split(reply, '\n');
  const size_t heading = command[0].ends_with("SCAN") && lines.size() > 1 ? 4 : 1;
  const size_t each = command[0] == "HGETALL" || command[0] == "HSCAN" || command[0] == "ZSCAN" ? 4 : 2;
  Words parts;
  for (size_t i = 0; i < lines.size(); ++i) {
    if (i == 0 || (i >= heading && (i - heading) % each == 0)) parts.emplace_back();
    parts.back() += lines[i];
  }
  std::sort(parts.begin() + 1, parts.end());
  return testing::PrintToString(parts);
}

// Long pipelines keep this quick, and the gateway overlaps their commands.
void compare(const std::vector<Words>& commands, RawClient& ours, RawClient& theirs) {
  for (const Words& command : commands) {
    for (const RawClient* server : {&ours, &theirs}) server->send(encode(command));
  }
  for (const Words& command : commands) {
    EXPECT_EQ(in_order(command, ours.reply()), in_order(command, theirs.reply()))
        << testing::PrintToString(command);
  }
}

class CollectionsAgainstRedis : public testing::Test {
 protected:
  void compare(uint64_t seed) {
    Maker maker(seed, 16);
    for (int round = 0; round < 100 && !HasFailure(); ++round) {
      std::vector<Words> commands(100);
      for (Words& command : commands) command = maker.command();
      gateway::compare(commands, ours, theirs);
    }
  }

  RealRedis redis;
  RawClient theirs = redis.connect();
  InProcess gateway{{.timeout_ms = 60'000}};
  RawClient ours = gateway.connect();
};

TEST_F(CollectionsAgainstRedis, InResp2) { compare(2); }

TEST_F(CollectionsAgainstRedis, InResp3) {
  for (RawClient* server : {&ours, &theirs}) (*server)("HELLO 3");
  compare(3);
}

// On a real cluster whose pages hold a few entries each, so collections keep crossing the size at which they
// begin.
class PagesAgainstRedis : public GatewayOnCluster {
 protected:
  PagesAgainstRedis() : GatewayOnCluster("page_bytes = 48") {}
};

TEST_F(PagesAgainstRedis, GiveTheSameReplies) {
  const RealRedis redis;
  RawClient theirs = redis.connect();
  // Each has a thread, and so a cache, of its own.
  std::array ours{connect(), connect()};
  const int seed = testing::GTEST_FLAG(random_seed);
  Maker maker(4 + seed, 100);
  for (int round = 0; round < 80 && !HasFailure(); ++round) {
    std::vector<Words> commands{maker.filling(), maker.filling(), maker.filling()};
    while (commands.size() < 40) commands.push_back(maker.command());
    compare(commands, ours[round % 2], theirs);
  }
}

TEST_F(CollectionsAgainstRedis, InScriptsAndTransactions) {
  const std::string script =
      "redis.call('zadd', KEYS[1], 1.5, 'a', 2, 'b') redis.call('rpush', KEYS[2], redis.call('zpopmin', "
      "KEYS[1])[2])\n"
      "return {redis.pcall('hget', KEYS[1], 'a').err ~= nil, redis.call('lrange', KEYS[2], 0, -1), "
      "redis.call('type', KEYS[1])}";
  for (const Words& command : std::vector<Words>{{"EVAL", script, "2", "z", "l"},
                                                 {"WATCH", "z"},
                                                 {"MULTI"},
                                                 {"HSET", "h", "f", "1"},
                                                 {"SADD", "h", "f"},
                                                 {"RENAME", "h", "z"},
                                                 {"HINCRBY", "z", "f", "2"},
                                                 {"LPOP", "l"},
                                                 {"EXISTS", "l", "h"},
                                                 {"EXEC"},
                                                 {"HGETALL", "z"},
                                                 {"SET", "s", "1"},
                                                 {"SCAN", "0", "TYPE", "hash"},
                                                 {"SCAN", "0", "TYPE", "string"}})
    EXPECT_EQ(ours.call(command), theirs.call(command)) << command[0];
}

}  // namespace
}  // namespace tessera::gateway
