// The state of one connection that commands can see.
#pragma once

#include "gateway/command/multi.h"
#include "gateway/execute/channel.h"
#include "gateway/memory.h"
#include "gateway/resp/output.h"
#include "gateway/resp/reply.h"
#include "gateway/script/interpreter.h"

namespace tessera::gateway {

struct Session {
  Session(Backend& backend, Interpreter& of_thread, Shared& all, uint64_t number)
      : shared(all), channel(backend, all), interpreter(of_thread), id(number) {}

  // Whether the command may be the resend of a write that has begun.
  bool may_repeat(const Sending& sending) const {
    // A trail becomes doubtful before it stops being announced, so they are asked in the other order.
    return sending.fingerprint.writes && (sending.arrived_at < doubtful_until || follows_unseen() ||
                                          shared.doubtful.has(sending.fingerprint.hash, sending.arrived_at));
  }
  bool follows_unseen() const {
    return followed &&
           shared.open.has_any_unseen(followed->fingerprint.hash, followed->arrived_at, {}, false);
  }
  // The error to reply with. It never says that such a command was not applied.
  std::string error_of(const Sending& sending, Bytes error) const {
    return may_repeat(sending) ? perhaps_applied_before(error) : std::string(error);
  }

  Shared& shared;
  Channel channel;
  Interpreter& interpreter;
  Account memory{shared.memory};
  const uint64_t id;
  Protocol protocol = Protocol::kResp2;
  bool authenticated = shared.settings.password.empty();
  std::string name;
  Multi multi;
  Sending starting;                 // The command that is being started, or was last.
  Time doubtful_until;              // Any write that arrives before this may be a resend.
  std::optional<Sending> followed;  // A write that may start a resend, and has not waited to learn that.
  Output output;                    // A job may add its reply here, in place of a copy in its Reply.
  bool quitting = false;            // No further command runs.
  bool ending = false;              // The gateway is stopping, or the client has gone.
  bool other_database = false;      // The client has asked for a database that does not exist.
};

}  // namespace tessera::gateway
