// What the commands on hashes and sets mean.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

using testing::AnyOf;

class Collections : public testing::Test {
 protected:
  InProcess gateway;
  RawClient redis = gateway.connect();
};

TEST_F(Collections, AHashKeepsItsFieldsAndItsExpiryUntilItIsEmpty) {
  EXPECT_EQ(redis("HSET bag sword 1 gold 5 gold 100"), integer(2));
  redis("EXPIREAT bag 99999999999");
  EXPECT_EQ(redis("HINCRBY bag gold -60"), integer(40));
  EXPECT_EQ(redis("HINCRBYFLOAT bag luck 0.5"), bulk("0.5"));
  EXPECT_THAT(redis("HINCRBY bag luck 1"), is_error("ERR"));
  EXPECT_EQ(redis("HSETNX bag sword 2"), integer(0));
  EXPECT_EQ(redis("HMGET bag sword axe"), "*2\r\n" + bulk("1") + kNull);
  EXPECT_EQ(redis("HGETALL bag"), encode({"gold", "40", "luck", "0.5", "sword", "1"}));
  EXPECT_EQ(redis("HSCAN bag 0 MATCH s* NOVALUES"), "*2\r\n" + bulk("0") + encode({"sword"}));
  EXPECT_EQ(redis("EXPIRETIME bag"), integer(99999999999));
  EXPECT_EQ(redis("HDEL bag gold luck axe sword"), integer(3));
  EXPECT_EQ(redis("TYPE bag"), "+none\r\n");
  redis("HSET bag axe 1");
  EXPECT_EQ(redis("TTL bag"), integer(-1));
}

TEST_F(Collections, SetsCombineAndMove) {
  redis("SADD a 1 2 3");
  redis("SADD b 2 3 4");
  EXPECT_EQ(redis("SINTER a b"), encode({"2", "3"}));
  EXPECT_EQ(redis("SDIFF a none b"), encode({"1"}));
  EXPECT_EQ(redis("SINTERCARD 2 a b LIMIT 1"), integer(1));
  redis("SET c text EX 100");
  EXPECT_EQ(redis("SUNIONSTORE c a b"), integer(4));
  EXPECT_EQ(redis("TTL c"), integer(-1));
  EXPECT_EQ(redis("SMOVE a b 1"), integer(1));
  EXPECT_EQ(redis("SMEMBERS b"), redis("SMEMBERS c"));
  EXPECT_EQ(redis("SINTERSTORE c a none"), integer(0));
  EXPECT_EQ(redis("EXISTS c"), integer(0));
  const std::string first = redis("SPOP a");
  EXPECT_THAT(first, AnyOf(bulk("2"), bulk("3")));
  EXPECT_EQ(redis("SRANDMEMBER a -2"), first == bulk("2") ? encode({"3", "3"}) : encode({"2", "2"}));
  EXPECT_THAT(redis("SRANDMEMBER a -1000000000000"), is_error("ERR"));
}

TEST_F(Collections, AWrongTypeIsRefusedAndChangesNothing) {
  for (const std::string line : {"SET string 1", "HSET hash f 1", "SADD set m"}) redis(line);
  for (const std::string line :
       {"GET hash", "INCR set", "APPEND hash x", "GETDEL set", "GETEX hash EX 1", "SET hash 1 GET",
        "SET set 1 IFNE x", "DELIFEQ hash x", "HGET string f", "HSET set f 1", "SADD hash m",
        "SMOVE set hash m", "SUNIONSTORE set set string", "SCARD string"}) {
    EXPECT_THAT(redis(line), is_error("WRONGTYPE")) << line;
  }
  EXPECT_EQ(redis("MGET string hash set"), "*3\r\n" + bulk("1") + kNull + kNull);
  EXPECT_EQ(redis("SMEMBERS set"), encode({"m"}));
  EXPECT_EQ(redis("RENAME hash bag"), kOk);
  EXPECT_EQ(redis("SCAN 0 TYPE hash"), "*2\r\n" + bulk("0") + encode({"bag"}));
  EXPECT_EQ(redis("HGETALL bag"), encode({"f", "1"}));
  EXPECT_EQ(redis("SET bag text"), kOk);
  EXPECT_EQ(redis("GET bag"), bulk("text"));
}

TEST_F(Collections, AStringWithTheBytesOfAHashStaysAString) {
  const std::string bytes =
      stored_form("k", ValueType::kHash, Collection::of(ValueType::kHash, {{"admin", "1"}}).encoded());
  using Script = std::vector<std::vector<std::string>>;
  for (const Script& script : {Script{{"SET", "k", bytes}}, Script{{"MSET", "j", "1", "k", bytes}},
                               Script{{"SET", "j", bytes}, {"RENAME", "j", "k"}},
                               Script{{"SET", "k", bytes.substr(0, 9)}, {"APPEND", "k", bytes.substr(9)}}}) {
    for (const std::vector<std::string>& words : script) redis.call(words);
    redis("EXPIRE k 100");
    EXPECT_THAT(redis("HGET k admin"), is_error("WRONGTYPE"));
    EXPECT_EQ(redis("GETDEL k"), bulk(bytes));
  }
}

TEST_F(Collections, OneThatWouldOutgrowAValueStaysAsItWas) {
  const std::string half(TESSERA_MAX_VALUE_BYTES / 2, 'v');
  EXPECT_EQ(redis.call({"HSET", "h", "a", half}), integer(1));
  EXPECT_THAT(redis.call({"HSET", "h", "small", "1", "b", half}), is_error("ERR"));
  EXPECT_EQ(redis("HKEYS h"), encode({"a"}));
  EXPECT_EQ(redis.call({"HSET", "h", "b", half, "a", ""}), integer(1));
  redis.call({"SADD", "from", half});
  redis.call({"SADD", "to", half + "!"});
  EXPECT_THAT(redis.call({"SMOVE", "from", "to", half}), is_error("ERR"));
  EXPECT_EQ(redis("SCARD from"), integer(1));
}

}  // namespace
}  // namespace tessera::gateway
