// Who may log in to the gateway, and what each may do.
#pragma once

#include <map>
#include <string>

#include "base/bytes.h"

namespace tessera::gateway {

struct Command;
struct Envelope;

struct Rights {
  bool read_only = false;
  std::string prefix;  // Of every key that the user may name, list or erase, and of every channel.

  // The error reply if the resolved command is forbidden, or else null. A transaction holds only commands
  // that have passed this, and a script reaches only the keys that it names.
  const char* refusal(const Command& command, const Envelope& envelope) const;
  // The same for all channels that start so.
  const char* channel_refusal(Bytes start, bool publishes) const;
  // Throws that as a Refusal. A script names its channels only as it runs.
  void check_channel(Bytes start, bool publishes) const;
  // The prefix to scan for keys that start with `wanted`. The caller must still match each key.
  Bytes narrow(Bytes wanted) const { return wanted.starts_with(prefix) ? wanted : Bytes(prefix); }
};

struct User {
  std::string password;
  Rights rights;
};
using Users = std::map<std::string, User, std::less<>>;

// These throw std::runtime_error, whose text has no part of a password.
Users parse_users(Bytes text);
Users read_users(const std::string& path);

}  // namespace tessera::gateway
