// The set-up of a connection to a memory server, as the peer that dialled performs it.
#pragma once

#include <memory>
#include <optional>

#include "verbs/env.h"
#include "verbs/fault.h"
#include "verbs/secret.h"
#include "verbs/wire.h"

namespace tessera {

class Handshake {
 public:
  // The server must be at `incarnation`, unless that is 0. The secret must outlast the handshake.
  Handshake(Env& env, const Secret& secret, uint64_t incarnation, bool is_application)
      : env_(env),
        secret_(secret),
        incarnation_(incarnation),
        proof_{.is_application = is_application ? 1U : 0U} {}

  // Call this whenever the stream is readable, until it gives an outcome. LinkFault::kNone means that verbs
  // may follow.
  std::optional<LinkFault> advance(std::unique_ptr<Stream>& stream);

  // Valid once the handshake has succeeded.
  const wire::Welcome& welcome() const { return welcome_; }
  // No later than the message left that the welcome answers.
  Time asked_at() const { return asked_at_; }

 private:
  std::optional<LinkFault> answer_greeting(Stream& stream);
  LinkFault accept_welcome(Stream& stream);

  Env& env_;
  const Secret& secret_;
  std::string proved_;  // The secret may change before the welcome comes.
  uint64_t incarnation_;
  bool greeted_ = false;
  Time asked_at_;
  size_t received_ = 0;  // Of the message that is awaited.
  wire::Greeting greeting_;
  wire::Proof proof_;
  wire::Welcome welcome_;
};

}  // namespace tessera
