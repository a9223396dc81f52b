// The state of one connection that commands can see.
#pragma once

#include "gateway/blocking/blocker.h"
#include "gateway/command/multi.h"
#include "gateway/execute/channel.h"
#include "gateway/execute/rivalry.h"
#include "gateway/memory.h"
#include "gateway/pubsub/outbox.h"
#include "gateway/pubsub/subscriptions.h"
#include "gateway/resp/output.h"
#include "gateway/resp/reply.h"
#include "gateway/script/interpreter.h"

namespace tessera::gateway {

struct Session {
  Session(Backend& backend, Interpreter& of_thread, Guard& own_guard, Shared& all, uint64_t number,
          Timer& wake, Writer::Socket& socket)
      : shared(all),
        ledger(backend, all, number, memory, &socket),
        channel(backend, all, ledger),
        interpreter(of_thread),
        guard(own_guard),
        id(number),
        outbox(*this, backend, wake),
        subscriptions(*this, backend, wake),
        blocker(*this, backend, wake) {}

  // The time that commands go by. It stands still during a batch. The client's may lag by a millisecond,
  // which must not show as a longer life than a key was given.
  int64_t now_ms() { return batch_time_ms ? *batch_time_ms : channel.time_ms() + 1; }

  Shared& shared;
  Account memory{shared.memory};
  Ledger ledger;
  Channel channel;
  Interpreter& interpreter;
  Guard& guard;
  const uint64_t id;
  Rivalry rivalry{shared, id};
  Protocol protocol = Protocol::kResp2;
  bool authenticated = !shared.settings.needs_login();
  Rights rights;
  std::string name;
  Multi multi;
  std::optional<int64_t> batch_time_ms;  // Of the batch whose commands are running.
  Posts* batch_posts = nullptr;          // Of the same.
  SessionScripts scripts{shared.scripts};
  Sending starting;             // The command that is being started, or was last.
  std::string request_id;       // Of that command, if it came with ONCE.
  Output output;                // A job may add its reply here, in place of a copy in its Reply.
  bool never_resends = false;   // The client has declared that.
  bool quitting = false;        // No further command runs.
  bool ending = false;          // The gateway has waited long to stop, or the client has gone.
  bool other_database = false;  // The client has asked for a database that does not exist.
  Outbox outbox;
  Subscriptions subscriptions;
  Blocker blocker;

  // Its client takes most replies for messages.
  bool only_listens() const { return protocol == Protocol::kResp2 && !subscriptions.empty(); }
};

}  // namespace tessera::gateway
