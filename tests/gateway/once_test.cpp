// ONCE and CLIENT NO-RESEND, by which a client says what the guard can only guess.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

constexpr const char* kRepeated = "+REPEATED\r\n";

class Once : public testing::Test {
 protected:
  std::string transact(const std::vector<std::string>& lines) {
    std::string reply;
    for (const std::string& line : lines) reply = redis(line);
    return reply;
  }

  InProcess gateway;
  RawClient redis = gateway.connect();
};

TEST_F(Once, ARepeatOfAnyKindOfWriteChangesNothing) {
  int id = 0;
  for (const std::string write : {"INCRBY k 5", "SET k 7", "SET k 7 GET", "MSET k 7", "DEL k", "GETDEL k",
                                  "EXPIRE k 100", "EVAL \"return redis.call('incr', KEYS[1])\" 1 k"}) {
    const std::string once = "ONCE " + std::to_string(++id) + " " + write;
    redis("SET k 1");
    const std::string bare_reply = redis(write);
    redis("SET k 1");
    EXPECT_EQ(redis(once), bare_reply) << write;
    redis("SET k 2");
    EXPECT_EQ(gateway.connect()(once), kRepeated) << write;
    EXPECT_EQ(redis("GET k"), bulk("2")) << write;
    EXPECT_EQ(redis("TTL k"), integer(-1)) << write;
  }
}

TEST_F(Once, GoesAroundExecAndOutranksItsWatch) {
  const std::vector<std::string> purchase = {"WATCH k", "MULTI", "INCR k", "INCR k", "ONCE a EXEC"};
  EXPECT_EQ(transact(purchase), "*2\r\n:1\r\n:2\r\n");
  EXPECT_EQ(transact(purchase), kRepeated);
  EXPECT_EQ(transact({"WATCH k", "INCR k", "MULTI", "INCR k", "ONCE a EXEC"}), kRepeated);
  EXPECT_EQ(transact({"MULTI", "INCR k", "EXEC"}), "*1\r\n:4\r\n") << "the id or the watch has stayed";
}

// REPEATED would say that the write has been applied.
TEST_F(Once, AWriteThatChangedNothingNeverWill) {
  redis("SET k 1");
  EXPECT_EQ(redis("ONCE a SET k 5 IFEQ 0"), kNull);
  EXPECT_EQ(redis("ONCE a SET k 5 IFEQ 0"), kNull);
  EXPECT_EQ(transact({"MULTI", "SETNX k 5", "ONCE b EXEC"}), "*1\r\n:0\r\n");
  redis("SET k 0");
  EXPECT_THAT(redis("ONCE a SET k 5 IFEQ 0"), is_error("DECLINED"));
  redis("DEL k");
  EXPECT_THAT(transact({"MULTI", "SETNX k 5", "ONCE b EXEC"}), is_error("DECLINED"));
  EXPECT_EQ(redis("GET k"), kNull);
}

// Clients send these again as a matter of course.
TEST_F(Once, AReadAMissingScriptAndAnAbortedTransactionSpendNoId) {
  const std::string script = "return redis.call('incr', KEYS[1])";
  redis("SET k 1");
  EXPECT_EQ(redis("ONCE a GET k"), bulk("1"));
  EXPECT_THAT(redis("ONCE a EVALSHA " + sha1_of(script) + " 1 k"), is_error("NOSCRIPT"));
  EXPECT_EQ(transact({"WATCH k", "INCR k", "MULTI", "INCR k", "ONCE a EXEC"}), "*-1\r\n");
  EXPECT_EQ(redis.call({"ONCE", "a", "EVAL", script, "1", "k"}), integer(3));
  EXPECT_EQ(redis("ONCE a EVALSHA " + sha1_of(script) + " 1 k"), kRepeated);
  EXPECT_EQ(redis("ONCE a GET k"), bulk("3"));
}

TEST_F(Once, EachCommandOfAPipelineHasItsOwnId) {
  redis.send(
      "ONCE a INCR n\r\nINCR n\r\nONCE a INCR n\r\nONCE b INCR n\r\nONCE a INCR m\r\nINCR n\r\nGET n\r\n");
  for (const std::string reply : {":1", ":2", "+REPEATED", ":3", ":1", ":4", "$1\r\n4"})
    EXPECT_EQ(redis.reply(), reply + "\r\n");
}

TEST_F(Once, WhatCannotKeepThePromiseIsRefused) {
  redis("MSET a 1 b 1");
  for (const std::string line : {"ONCE", "ONCE x", "ONCE x INCR", "ONCE x NONSENSE a", "ONCE '' INCR a",
                                 "ONCE x FLUSHALL", "ONCE x PING", "ONCE x ONCE y INCR a", "ONCE x EXEC",
                                 "EVAL \"redis.call('once', 'x', 'incr', 'a')\" 1 a"}) {
    EXPECT_THAT(redis(line), is_error("ERR")) << line;
  }
  EXPECT_THAT(redis("ONCE " + std::string(257, 'i') + " INCR a"), is_error("ERR a request id has 1 to 256"));
  EXPECT_EQ(redis("ONCE " + std::string(256, 'i') + " INCR c"), integer(1));
  EXPECT_THAT(transact({"MULTI", "ONCE x INCR a", "EXEC"}), is_error("EXECABORT"));
  EXPECT_THAT(transact({"ONCE x MULTI", "INCR a", "EXEC"}), is_error("EXECABORT"));
  EXPECT_THAT(transact({"ONCE x WATCH a", "MULTI", "INCR a", "EXEC"}), is_error("EXECABORT"));
  EXPECT_THAT(transact({"MULTI", "INCR a", "ONCE '' EXEC"}), is_error("ERR a request id"));
  EXPECT_EQ(redis("MGET a b"), encode({"1", "1"}));
}

TEST(OnceWithAPassword, NeedsIt) {
  const InProcess gateway({.password = "open-sesame-open-barley"});
  EXPECT_THAT(gateway.connect()("ONCE a INCR n"), is_error("NOAUTH"));
}

class Exempt : public testing::Test {
 protected:
  // The client waits for a write that the store holds, for long enough to have timed out, and closes its
  // side.
  RawClient wait_and_close(const std::string& first, const std::string& pipeline) {
    RawClient slow = gateway.connect();
    slow(first);
    const double before = gateway.metric("commands_total");
    slow.send(pipeline);
    wait_for_commands(gateway, before + 1);
    std::this_thread::sleep_for(3 * kShortestTimeout);
    slow.close_own_side();
    std::this_thread::sleep_for(kShortestTimeout);
    EXPECT_EQ(other("SET release 1"), kOk);
    return slow;
  }

  const InProcess gateway{{.timeout_ms = 60'000}};
  RawClient other = gateway.connect();
};

TEST_F(Exempt, WritesAreNotTakenForAnotherClientsResend) {
  EXPECT_EQ(wait_and_close("PING", "INCR held:n\r\n").reply(), integer(1));
  EXPECT_EQ(other("ONCE a INCR held:n"), integer(2));
  EXPECT_EQ(other("CLIENT NO-RESEND ON"), kOk);
  EXPECT_EQ(other("INCR held:n"), integer(3));
  EXPECT_THAT(other("CLIENT NO-RESEND MAYBE"), is_error("ERR"));
  EXPECT_EQ(other("INCR held:n"), integer(4));
  EXPECT_EQ(other("CLIENT NO-RESEND OFF"), kOk);
  EXPECT_THAT(other("INCR held:n"), is_error("UNKNOWN"));
}

TEST_F(Exempt, AResetEndsTheDeclaration) {
  EXPECT_EQ(wait_and_close("PING", "INCR held:n\r\n").reply(), integer(1));
  other("CLIENT NO-RESEND ON");
  other("RESET");
  EXPECT_THAT(other("INCR held:n"), is_error("UNKNOWN"));
}

TEST_F(Exempt, AClientThatNeverResendsMayCloseItsSideLateAndFailsNoOther) {
  RawClient slow = wait_and_close("CLIENT NO-RESEND ON", "INCR held:n\r\nINCR m\r\n");
  EXPECT_EQ(slow.reply(), integer(1));
  EXPECT_EQ(slow.reply(), integer(1));
  EXPECT_EQ(other("INCR held:n"), integer(2));
}

TEST_F(Exempt, OnceRunsAfterALateCloseAndFailsNoOther) {
  RawClient slow = wait_and_close("PING", "ONCE a INCR held:n\r\nINCR m\r\nONCE a INCR m\r\n");
  EXPECT_EQ(slow.reply(), integer(1));
  EXPECT_THAT(slow.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(slow.reply(), integer(1));
  EXPECT_EQ(other("INCR held:n"), integer(2));
}

TEST_F(Exempt, ATransactionWithAnIdRunsAfterALateClose) {
  RawClient slow = wait_and_close("PING",
                                  "INCR held:n\r\nWATCH m\r\nMULTI\r\nINCR m\r\nONCE a EXEC\r\n"
                                  "MULTI\r\nINCR m\r\nEXEC\r\n");
  for (const std::string reply : {":1", "+OK", "+OK", "+QUEUED", "*1\r\n:1", "+OK", "+QUEUED"})
    EXPECT_EQ(slow.reply(), reply + "\r\n");
  EXPECT_THAT(slow.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(other("GET m"), bulk("1"));
}

TEST_F(Exempt, TheDeclarationItselfRunsAfterALateClose) {
  RawClient slow = wait_and_close("PING", "INCR held:n\r\nCLIENT NO-RESEND ON\r\nINCR m\r\n");
  for (const std::string reply : {":1", "+OK", ":1"}) EXPECT_EQ(slow.reply(), reply + "\r\n");
}

}  // namespace
}  // namespace tessera::gateway
