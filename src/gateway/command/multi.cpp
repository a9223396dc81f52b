#include "gateway/command/multi.h"

#include <array>

#include "gateway/execute/batch.h"
#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxQueuedBytes = 16 * kMiB;
// A mark takes a slot of the index for this long, and its end aborts the transactions that rest on it.
constexpr std::chrono::seconds kMarkLife{60};

Task<> execute(Multi multi, Session& session, Reply& reply) {
  Batch batch;
  batch.reset(session, Batch::Form::kExec);
  bool fits = true;
  for (size_t i = 0; i < multi.queued.size() && fits; ++i) fits = batch.add(multi.queued[i]);
  for (const auto& [key, version] : multi.watched) fits = fits && batch.watch(key, version);
  if (!fits) {
    reply.error(std::string("EXECABORT ") + kTooManyKeys);
    co_return;
  }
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
void spoil(Args /*args*/, Session& session) { session.multi.spoiled = true; }

// Without this, the commands that were meant to be queued would run one by one.
void open_spoiled(Args args, Session& session) {
  if (session.authenticated && args.empty()) session.multi.open = session.multi.spoiled = true;
}

void forget(Args args, Session& session) {
  if (session.multi.open && args.empty()) session.multi.clear();
}

Task<> note_version(std::string key, Session& session, std::string& error) {
  tessera_result result = co_await session.channel.ask(Request::get(key));
  // Without a mark, a key that is created and deleted again would leave no trace.
  if (result.status == TESSERA_ABSENT) result = co_await session.channel.ask(Request::mark(key, kMarkLife));
  if (result.status == TESSERA_UNKNOWN) {  // No command sees a mark.
    result.status = TESSERA_UNAVAILABLE;
    session.channel.shed();
  }
  if (failed(result.status)) {
    error = error_for(result);
  } else {
    session.multi.watched.emplace(std::move(key), result.version);
  }
}

Task<> note_versions(OwnedArgs keys, Session& session, Reply& reply) {
  std::string error;
  TaskGroup reads(session.channel.env());
  for (size_t i = 0; i < keys.view().size(); ++i) {
    const Bytes key = keys.view()[i];
    if (!session.multi.watched.contains(key)) reads.spawn(note_version(std::string(key), session, error));
  }
  co_await reads.join();
  if (!error.empty()) spoil({}, session);
  error.empty() ? reply.ok() : reply.error(error);
}

Task<> watch(Args args, Session& session, Reply& reply) {
  if (session.multi.open) throw Refusal("ERR WATCH inside MULTI is not allowed");
  if (session.multi.watched.size() + args.size() > TESSERA_MAX_TRANSACTION_KEYS) {
    throw Refusal(std::string("ERR ") + kTooManyKeys);
  }
  for (size_t i = 0; i < args.size(); ++i) check_key(args[i]);
  return note_versions(OwnedArgs(args), session, reply);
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
    {.name = "unwatch", .arity = 1, .run = unwatch, .flags = Command::kQueueable | Command::kNoScript},
    {.name = "multi", .arity = 1, .run = multi, .flags = Command::kSteersMulti, .on_refused = open_spoiled},
    {.name = "discard", .arity = 1, .run = discard, .flags = Command::kSteersMulti, .on_refused = forget},
    {.name = "exec", .arity = 1, .run = exec, .flags = Command::kSteersMulti, .on_refused = forget},
});

}  // namespace

void Multi::queue(const Command& command, Args args) {
  if (!command.on_cells() && !command.has(Command::kQueueable)) {
    throw Refusal("ERR Command not allowed inside a transaction: '" + std::string(command.name) + "'");
  }
  if (spoiled) return;
  queued.add(command, args);
  fingerprint.add({&command, args});
  if (queued.bytes() > kMaxQueuedBytes) {
    std::exchange(queued, {});
    throw Refusal("ERR the commands of a transaction may take at most 16 MiB");
  }
}

std::span<const Command> multi_commands() { return kCommands; }

}  // namespace tessera::gateway
