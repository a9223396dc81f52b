#include "gateway/command/multi.h"

#include <array>

#include "gateway/execute/solo.h"
#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxQueuedCommands = 1024;
constexpr size_t kMaxQueuedBytes = 16 * kMiB;
// A mark takes a slot of the index for this long, and its end aborts the transactions that rest on it.
constexpr std::chrono::seconds kMarkLife{60};

constexpr const char* kOneKey =
    "ERR a transaction takes one key: Tessera cannot change several keys atomically";

Task<> execute(Multi multi, Session& session) {
  Batch batch;
  batch.reset(session, multi.footprint());
  Charge commands(session.memory);
  commands.set(multi.held_bytes());
  session.scripts.begin_exec();
  co_await Solo::run(batch, session);
  session.scripts.end_exec(failed(batch.status()) || batch.repeated());
  if (failed(batch.status())) session.multi.interrupt(multi.watch);
  batch.retire(session.output);
}

Task<> exec(Args /*args*/, Session& session, Reply& /*reply*/) {
  if (!session.multi.open) throw Refusal("ERR EXEC without MULTI");
  Multi multi = std::exchange(session.multi, {});
  if (!multi.spoiled && !multi.watch.failed) return execute(std::move(multi), session);
  if (multi.interrupted) session.multi.interrupt(multi.watch);
  throw Refusal("EXECABORT Transaction discarded because of previous errors.");
}

// A client that has pipelined its EXEC must not get it without the guard, whatever it watches afterwards.
void fail_watch(Args /*args*/, Session& session) {
  if (session.multi.open) return;  // The transaction is spoiled.
  if (session.multi.watch.left_over) session.multi.watch = {};
  session.multi.watch.failed = true;
}

// Without this, the commands that were meant to be queued would run one by one.
void open_refused(Args args, Session& session) {
  if (session.authenticated && args.empty()) session.multi.open = true;
}

void discard_refused(Args args, Session& session) {
  if (session.multi.open && args.empty()) session.multi.clear();
}

void exec_refused(Args /*args*/, Session& session) {
  if (session.multi.open) session.multi.interrupt(session.multi.watch);
}

Task<> note_version(std::string key, Session& session, Reply& reply) {
  if (!session.multi.watch.versions.empty()) co_return reply.ok();
  tessera_result result = co_await session.channel.ask(Request::get(key));
  // Without a mark, a key that is created and deleted again would leave no trace.
  if (result.status == TESSERA_ABSENT) result = co_await session.channel.ask(Request::mark(key, kMarkLife));
  if (result.status == TESSERA_UNKNOWN) {  // No command sees a mark.
    result.status = TESSERA_UNAVAILABLE;
    session.channel.shed();
  }
  if (failed(result.status)) {
    fail_watch({}, session);
    co_return reply.error(error_for(result));
  }
  session.multi.watch.keys.add(key);
  session.multi.watch.versions.push_back(result.version);
  reply.ok();
}

// As in Redis, neither this nor a nested MULTI spoils the transaction.
Task<> refuse_late_watch(Reply& reply) { co_return reply.error("ERR WATCH inside MULTI is not allowed"); }

Task<> watch(Args args, Session& session, Reply& reply) {
  if (session.multi.open) return refuse_late_watch(reply);
  Watch& watch = session.multi.watch;
  if (watch.left_over) watch = {};
  check_key(args[0]);
  for (size_t i = 0; i < args.size(); ++i) {
    if (args[i] != args[0] || (!watch.versions.empty() && watch.keys.view()[0] != args[i]))
      throw Refusal(kOneKey);
  }
  return note_version(std::string(args[0]), session, reply);
}

void unwatch(Args /*args*/, Session& session, Reply& reply) {
  session.multi.clear();
  reply.ok();
}

void multi(Args /*args*/, Session& session, Reply& reply) {
  if (session.multi.open) return reply.error("ERR MULTI calls can not be nested");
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
     .on_refused = fail_watch},
    {.name = "unwatch", .arity = 1, .run = unwatch, .flags = Command::kQueueable | Command::kNoScript},
    {.name = "multi", .arity = 1, .run = multi, .flags = Command::kSteersMulti, .on_refused = open_refused},
    {.name = "discard",
     .arity = 1,
     .run = discard,
     .flags = Command::kSteersMulti,
     .on_refused = discard_refused},
    {.name = "exec", .arity = 1, .run = exec, .flags = Command::kSteersMulti, .on_refused = exec_refused},
});

}  // namespace

void Multi::spoil(bool temporary) {
  spoiled |= open;
  interrupted |= open && temporary;
}

void Multi::interrupt(Watch guard) {
  clear();
  watch = std::move(guard);
  watch.left_over = true;
}

Footprint Multi::footprint() const {
  Footprint footprint;
  for (size_t i = 0; i < queued.size(); ++i) footprint.add(queued[i]);
  footprint.watch(watch.keys.view(), watch.versions);
  return footprint;
}

void Multi::queue(const Command& command, Args args) {
  if (!command.on_keys() && !command.is_script() && !command.has(Command::kQueueable)) {
    throw Refusal("ERR Command not allowed inside a transaction: '" + std::string(command.name) + "'");
  }
  if (const KeyList named = command.keys_in(args); !named.empty()) {
    if (command.stride(args) != args.size()) throw Refusal("ERR a command inside MULTI takes one key");
    const bool is_watching_another = !watch.versions.empty() && watch.keys.view()[0] != named[0];
    if (is_watching_another && watch.left_over) {
      watch = {};
    } else if (is_watching_another || (key && *key != named[0])) {
      throw Refusal(kOneKey);
    }
    key = named[0];
  }
  if (spoiled) return;
  queued.add(command, args);
  if (queued.size() > kMaxQueuedCommands || queued.bytes() > kMaxQueuedBytes) {
    std::exchange(queued, {});
    throw Refusal("ERR a transaction takes at most 1024 commands and 16 MiB");
  }
}

std::span<const Command> multi_commands() { return kCommands; }

}  // namespace tessera::gateway
