// The state of one connection that commands can see.
#pragma once

#include "gateway/command/multi.h"
#include "gateway/execute/channel.h"
#include "gateway/memory.h"
#include "gateway/resp/output.h"

namespace tessera::gateway {

struct Session {
  Session(Backend& backend, Shared& all, uint64_t number) : shared(all), channel(backend, all), id(number) {}

  Shared& shared;
  Channel channel;
  Account memory{shared.memory};
  const uint64_t id;
  Protocol protocol = Protocol::kResp2;
  bool authenticated = shared.settings.password.empty();
  std::string name;
  Multi multi;
  Output output;                // A job may add its reply here, in place of a copy in its Reply.
  bool quitting = false;        // No further command runs.
  bool ending = false;          // The gateway is stopping, or the client has gone.
  bool other_database = false;  // The client has asked for a database that does not exist.
};

}  // namespace tessera::gateway
