#include "gateway/pubsub/commands.h"

#include <array>

#include "gateway/session.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

constexpr size_t kCountsAtOnce = 64;

void check_names(Args names) {
  for (size_t i = 0; i < names.size(); ++i) {
    if (names[i].size() > TESSERA_MAX_KEY_BYTES)
      throw Overrun("ERR a channel or a pattern may have at most 1024 bytes");
  }
}

void check_rights(Args names, bool are_patterns, const Rights& rights) {
  for (size_t i = 0; i < names.size(); ++i)
    rights.check_channel(are_patterns ? glob_prefix(names[i]) : names[i], false);
}

Post checked_post(uint32_t kind, Args args, const Rights& rights) {
  check_names(args.from(0, 1));
  rights.check_channel(args[0], true);
  if (args[1].size() > TESSERA_MAX_MESSAGE_BYTES)
    throw Overrun("ERR a message may have at most 4000000 bytes");
  return {kind, std::string(args[0]), std::string(args[1])};
}

// Inside a batch.
template <uint32_t Kind>
void publish(Args args, Session& session, Reply& reply) {
  session.batch_posts->add(checked_post(Kind, args, session.rights), session.memory);
  reply.integer(session.shared.audience.of(Kind, args[0]));
}

template <uint32_t Kind>
Task<> subscribe(Args args, Session& session, Reply& /*reply*/) {
  check_names(args);
  check_rights(args, Kind == TESSERA_PATTERN, session.rights);
  return session.subscriptions.subscribe(Kind, OwnedArgs(args));
}

template <uint32_t Kind>
Task<> unsubscribe(Args args, Session& session, Reply& /*reply*/) {
  return session.subscriptions.unsubscribe(Kind, OwnedArgs(args));
}

Task<tessera_result> ask_for_subscribers(Bytes name, uint32_t flags, Session& session) {
  tessera_request request = Request::subscribers(name);
  request.count = flags;
  return session.channel.ask(request);
}

Task<> list_names(uint32_t kind, std::string pattern, Session& session, Reply& reply) {
  const tessera_result result = co_await ask_for_subscribers(pattern, kind | TESSERA_MATCHING, session);
  if (failed(result.status)) co_return reply.error(error_for(result));
  if (kind == TESSERA_PATTERN) co_return reply.integer(static_cast<int64_t>(result.entry_count));
  reply.array(result.entry_count);
  for (const tessera_entry& each : std::span(result.entries, result.entry_count))
    reply.bulk(view_of(each.key));
}

Task<> count_one(uint32_t kind, Bytes name, Session& session, int64_t& count, std::string& error) {
  const tessera_result result = co_await ask_for_subscribers(name, kind, session);
  if (failed(result.status)) error = error_for(result);
  count = result.counter;
}

Task<> count_each(uint32_t kind, OwnedArgs owned, Session& session, Reply& reply) {
  const Args names = owned.view();
  std::vector<int64_t> counts(names.size());
  std::string error;
  for (size_t i = 0; i < names.size() && error.empty();) {
    TaskGroup some(session.channel.env());
    for (const size_t end = std::min(names.size(), i + kCountsAtOnce); i < end; ++i)
      some.spawn(count_one(kind, names[i], session, counts[i], error));
    co_await some.join();
  }
  if (!error.empty()) co_return reply.error(error);
  reply.array(2 * names.size());
  for (size_t i = 0; i < names.size(); ++i) {
    reply.bulk(names[i]);
    reply.integer(counts[i]);
  }
}

Task<> pubsub(Args args, Session& session, Reply& reply) {
  const Args names = args.from(1);
  check_names(names);
  const bool lists = is(args[0], "channels") || is(args[0], "shardchannels");
  if (names.empty()) session.rights.check_channel("", false);
  check_rights(names, lists, session.rights);
  const uint32_t kind = is(args[0], "shardchannels") || is(args[0], "shardnumsub") ? TESSERA_SHARDED : 0;
  if (lists && names.size() <= 1)
    return list_names(kind, std::string(names.empty() ? "*" : names[0]), session, reply);
  if (is(args[0], "numsub") || is(args[0], "shardnumsub"))
    return count_each(kind, OwnedArgs(names), session, reply);
  if (is(args[0], "numpat") && names.empty()) return list_names(TESSERA_PATTERN, "*", session, reply);
  throw unknown_subcommand("pubsub", args);
}

constexpr auto kCommands = std::to_array<Command>({
    {.name = "publish", .arity = 3, .run = publish<0>, .flags = Command::kQueueable},
    {.name = "spublish", .arity = 3, .run = publish<TESSERA_SHARDED>, .flags = Command::kQueueable},
    {.name = "subscribe", .arity = -2, .run = subscribe<0>},
    {.name = "psubscribe", .arity = -2, .run = subscribe<TESSERA_PATTERN>},
    {.name = "ssubscribe", .arity = -2, .run = subscribe<TESSERA_SHARDED>},
    {.name = "unsubscribe", .arity = -1, .run = unsubscribe<0>},
    {.name = "punsubscribe", .arity = -1, .run = unsubscribe<TESSERA_PATTERN>},
    {.name = "sunsubscribe", .arity = -1, .run = unsubscribe<TESSERA_SHARDED>},
    {.name = "pubsub", .arity = -2, .run = pubsub},
});

}  // namespace

std::span<const Command> pubsub_commands() { return kCommands; }

bool publishes(const Command& command) { return &command == kCommands.data() || &command == &kCommands[1]; }

Post post_of(const Command& command, Args args, const Rights& rights) {
  return checked_post(&command == kCommands.data() ? 0 : TESSERA_SHARDED, args, rights);
}

bool subscribes(const Command& command) {
  return command.name.ends_with("subscribe") && !command.name.ends_with("unsubscribe");
}

std::optional<std::string> refusal_while_subscribed(const Command& command) {
  const Bytes name = command.name;
  if (name.ends_with("subscribe") || name == "ping" || name == "quit" || name == "reset") return std::nullopt;
  return "ERR Can't execute '" + std::string(name) +
         "': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context";
}

}  // namespace tessera::gateway
