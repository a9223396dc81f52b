// EVAL, EVALSHA and SCRIPT.
#include <array>

#include "gateway/session.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

std::string sha1_argument(Bytes word) {
  std::string sha1 = excerpt(word);
  std::ranges::transform(sha1, sha1.begin(), to_lower);
  return sha1;
}

std::string load(Bytes source, Session& session, bool keeps) {
  std::string sha1 = sha1_of(source);
  session.interpreter.compile(sha1, source);
  session.scripts.add(sha1, source, keeps);
  return sha1;
}

template <bool BySha1, bool ReadOnly>
void eval(Args args, Cells& cells, Session& session, Reply& reply) {
  const std::string sha1 = BySha1 ? sha1_argument(args[0]) : load(args[0], session, false);
  const auto cached = BySha1 ? session.scripts.find(sha1) : nullptr;
  // Anybody's scripts can push one out of the cache, so the rest of a transaction must not do without it.
  if (BySha1 && !cached) {
    throw NotYet(session.scripts.in_exec()
                     ? "NOSCRIPT No matching script, so the transaction was discarded. Please use EVAL."
                     : "NOSCRIPT No matching script. Please use EVAL.");
  }
  const Args keys = keys_of_script(args);
  session.interpreter.run({.sha1 = sha1,
                           .source = cached ? Bytes(*cached) : args[0],
                           .keys = keys,
                           .arguments = args.from(2 + keys.size()),
                           .read_only = ReadOnly,
                           .cells = cells,
                           .session = session},
                          reply);
}

void script(Args args, Session& session, Reply& reply) {
  if (is(args[0], "load") && args.size() == 2) {
    reply.bulk(load(args[1], session, true));
  } else if (is(args[0], "show") && args.size() == 2) {
    const auto source = session.scripts.find(sha1_argument(args[1]));
    if (!source) throw Refusal("NOSCRIPT No matching script.");
    reply.bulk(*source);
  } else if (is(args[0], "exists") && args.size() > 1) {
    reply.array(args.size() - 1);
    for (size_t i = 1; i < args.size(); ++i)
      reply.integer(session.scripts.find(sha1_argument(args[i])) ? 1 : 0);
  } else if (is(args[0], "flush") &&
             (args.size() == 1 || (args.size() == 2 && (is(args[1], "sync") || is(args[1], "async"))))) {
    session.scripts.clear();
    reply.ok();
  } else if (is(args[0], "kill") && args.size() == 1) {
    // A script ends by itself within its budget.
    throw Refusal("NOTBUSY No scripts in execution right now.");
  } else {
    throw unknown_subcommand("script", args);
  }
}

template <bool BySha1, bool ReadOnly>
constexpr Command evaluates(Bytes name) {
  return {name, -3, eval<BySha1, ReadOnly>,
          Command::kUsesDatabase | (ReadOnly ? 0U : Command::kWrites | Command::kAccumulates)};
}

constexpr auto kCommands = std::to_array<Command>({
    evaluates<false, false>("eval"),
    evaluates<true, false>("evalsha"),
    evaluates<false, true>("eval_ro"),
    evaluates<true, true>("evalsha_ro"),
    {.name = "script", .arity = -2, .run = script, .flags = Command::kQueueable | Command::kNoScript},
});

}  // namespace

bool lacks_script(const Command& command, Args args, const Session& session) {
  return command.name.starts_with("evalsha") && !session.scripts.find(sha1_argument(args[0]));
}

std::span<const Command> script_commands() { return kCommands; }

}  // namespace tessera::gateway
