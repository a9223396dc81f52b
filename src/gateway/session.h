// The state of one connection that commands can see.
#pragma once

#include "gateway/channel.h"
#include "gateway/transaction.h"

namespace tessera::gateway {

struct Session {
  Session(Backend& backend, Shared& all, uint64_t number) : shared(all), channel(backend, all), id(number) {}

  Shared& shared;
  Channel channel;
  const uint64_t id;
  Protocol protocol = Protocol::kResp2;
  bool authenticated = shared.settings.password.empty();
  std::string name;
  Transaction transaction;
  bool quitting = false;      // No further command runs.
  bool end_of_input = false;  // The client has closed its side, and may have gone.
};

}  // namespace tessera::gateway
