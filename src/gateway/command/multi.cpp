#include "gateway/command/multi.h"

#include <array>

#include "gateway/execute/batch.h"
#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxQueuedCommands = 1024;
constexpr size_t kMaxQueuedBytes = 16 * kMiB;
// A mark takes a slot of the index for this long, and its end aborts the transactions that rest on it.
constexpr std::chrono::seconds kMarkLife{60};

Task<> execute(Multi multi, Session& session, Reply& reply) {
  Batch batch;
  batch.reset(session, Batch::Form::kExec);
  for (size_t i = 0; i < multi.queued.size(); ++i) batch.add(multi.queued[i]);
  if (multi.watched) batch.watch(*multi.key, *multi.watched);
  Charge commands(session.memory);
  commands.set(multi.held_bytes());
  co_await batch.execute();
  batch.retire(session.output);
}

Task<> exec(Args /*args*/, Session& session, Reply& reply) {
  if (!session.multi.open) throw Refusal("ERR EXEC without MULTI");
  Multi multi = std::exchange(session.multi, {});
  if (multi.spoiled) throw Refusal("EXECABORT Transaction discarded because of previous errors.");
  return execute(std::move(multi), session, reply);
}

// A client that has pipelined its EXEC must not get it without the guard, whatever it watches afterwards.
void spoil(Args /*args*/, Session& session) {
  session.multi.spoiled = true;
  if (!session.multi.watched) session.multi.key.reset();
}

// Without this, the commands that were meant to be queued would run one by one.
void open_spoiled(Args args, Session& session) {
  if (session.authenticated && args.empty()) session.multi.open = session.multi.spoiled = true;
}

void forget(Args args, Session& session) {
  if (session.multi.open && args.empty()) session.multi.clear();
}

Task<> note_version(Session& session, Reply& reply) {
  Multi& multi = session.multi;
  if (multi.watched) co_return reply.ok();
  tessera_result result = co_await session.channel.ask(Request::get(*multi.key));
  // Without a mark, a key that is created and deleted again would leave no trace.
  if (result.status == TESSERA_ABSENT)
    result = co_await session.channel.ask(Request::mark(*multi.key, kMarkLife));
  if (result.status == TESSERA_UNKNOWN) {  // No command sees a mark.
    result.status = TESSERA_UNAVAILABLE;
    session.channel.shed();
  }
  if (failed(result.status)) {
    spoil({}, session);
    co_return reply.error(error_for(result));
  }
  multi.watched = result.version;
  reply.ok();
}

Task<> watch(Args args, Session& session, Reply& reply) {
  if (session.multi.open) throw Refusal("ERR WATCH inside MULTI is not allowed");
  for (size_t i = 0; i < args.size(); ++i) session.multi.bind(args[i]);
  return note_version(session, reply);
}

void unwatch(Args /*args*/, Session& session, Reply& reply) {
  session.multi.clear();
  reply.ok();
}

void multi(Args /*args*/, Session& session, Reply& reply) {
  if (session.multi.open) throw Refusal("ERR MULTI calls can not be nested");
  session.multi.open = true;
  reply.ok();
}

void discard(Args args, Session& session, Reply& reply) {
  if (!session.multi.open) throw Refusal("ERR DISCARD without MULTI");
  unwatch(args, session, reply);
}

constexpr auto kCommands = std::to_array<Command>({
    {.name = "watch",
     .arity = -2,
     .run = watch,
     .flags = Command::kSteersMulti | Command::kUsesDatabase,
     .on_refused = spoil},
    {.name = "unwatch", .arity = 1, .run = unwatch, .flags = Command::kQueueable},
    {.name = "multi", .arity = 1, .run = multi, .flags = Command::kSteersMulti, .on_refused = open_spoiled},
    {.name = "discard", .arity = 1, .run = discard, .flags = Command::kSteersMulti, .on_refused = forget},
    {.name = "exec", .arity = 1, .run = exec, .flags = Command::kSteersMulti, .on_refused = forget},
});

}  // namespace

void Multi::bind(Bytes wanted) {
  check_key(wanted);
  if (key && *key != wanted)
    throw Refusal("ERR a transaction takes one key: Tessera cannot change several keys atomically");
  key = wanted;
}

void Multi::queue(const Command& command, Args args) {
  if (!command.on_keys() && !command.has(Command::kQueueable)) {
    throw Refusal("ERR Command not allowed inside a transaction: '" + std::string(command.name) + "'");
  }
  if (command.on_keys()) {
    if (command.stride(args) != args.size()) throw Refusal("ERR a command inside MULTI takes one key");
    bind(args[0]);
  }
  if (spoiled) return;
  queued.add(command, args);
  fingerprint.add({&command, args});
  if (queued.size() > kMaxQueuedCommands || queued.bytes() > kMaxQueuedBytes) {
    std::exchange(queued, {});
    throw Refusal("ERR a transaction takes at most 1024 commands and 16 MiB");
  }
}

std::span<const Command> multi_commands() { return kCommands; }

}  // namespace tessera::gateway
