// PUBLISH, SUBSCRIBE, PUBSUB and their kin.
#pragma once

#include "gateway/command/command.h"
#include "gateway/pubsub/posts.h"
#include "gateway/users.h"

namespace tessera::gateway {

std::span<const Command> pubsub_commands();

// Outside a batch such a command goes to the outbox, and is not run.
bool subscribes(const Command& command);
bool publishes(const Command& command);
// Throws a Refusal if it is past a limit.
Post post_of(const Command& command, Args args, const Rights& rights);
// With RESP2, a client that has subscriptions could not tell the replies to most commands from messages.
std::optional<std::string> refusal_while_subscribed(const Command& command);

}  // namespace tessera::gateway
