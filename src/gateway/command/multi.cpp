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
  bool fits = batch.add_all(multi.queued);
  for (const auto& [key, version] : multi.watch.versions) fits = fits && batch.watch(key, version);
  if (!fits) co_return reply.error("EXECABORT Transaction discarded because it uses more than 128 keys.");
  Charge commands(session.memory);
  commands.set(multi.held_bytes());
  session.scripts.begin_exec();
  co_await batch.execute();
  session.scripts.end_exec(failed(batch.status()) || batch.repeated());
  if (failed(batch.status())) session.multi.interrupt(multi.watch);
  batch.retire(session.output);
}

Task<> exec(Args /*args*/, Session& session, Reply& reply) {
  if (!session.multi.open) throw Refusal("ERR EXEC without MULTI");
  Multi multi = std::exchange(session.multi, {});
  if (multi.watch.left_over && multi.watch.is_foreign_to(multi.queued)) multi.watch = {};
  if (!multi.spoiled && !multi.watch.failed) return execute(std::move(multi), session, reply);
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

Task<> note_version(std::string key, Session& session, std::string& error) {
  tessera_result result = co_await session.channel.ask(Request::get(key));
  // Without a mark, a key that is created and deleted again would leave no trace.
  if (result.status == TESSERA_ABSENT) result = co_await session.channel.ask(Request::mark(key, kMarkLife));
  if (result.status == TESSERA_UNKNOWN) {  // No command sees a mark.
    result.status = TESSERA_UNAVAILABLE;
    session.channel.shed();
  }
  if (!failed(result.status)) {
    session.multi.watch.versions.emplace(std::move(key), result.version);
  } else if (error.empty()) {
    error = error_for(result);
  }
}

Task<> note_versions(std::set<std::string> keys, Session& session, Reply& reply) {
  std::string error;
  TaskGroup reads(session.channel.env());
  for (const std::string& key : keys) reads.spawn(note_version(key, session, error));
  co_await reads.join();
  if (error.empty()) co_return reply.ok();
  fail_watch({}, session);
  reply.error(error);
}

Task<> watch(Args args, Session& session, Reply& reply) {
  if (session.multi.open) throw Refusal("ERR Command 'watch' not allowed inside a transaction");
  Watch& watch = session.multi.watch;
  if (watch.left_over) watch = {};
  std::set<std::string> keys;
  for (size_t i = 0; i < args.size(); ++i) {
    if (!watch.versions.contains(args[i])) keys.emplace(args[i]);
  }
  if (watch.versions.size() + keys.size() > kMaxAtomicKeys) throw Refusal(kTooManyKeys);
  return note_versions(std::move(keys), session, reply);
}

void unwatch(Args /*args*/, Session& session, Reply& reply) {
  session.multi.clear();
  reply.ok();
}

void multi(Args /*args*/, Session& session, Reply& reply) {
  if (session.multi.open) throw Refusal("ERR Command 'multi' not allowed inside a transaction");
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
     .on_refused = fail_watch,
     .keys = Keys::kAll},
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

void Watch::cover(KeyList keys) {
  if (versions.empty() || left_over) return;
  for (size_t i = 0; i < keys.size() && covered.size() < kMaxAtomicKeys; ++i)
    covered.insert(std::hash<Bytes>()(keys[i]));
}

bool Watch::is_foreign_to(const CommandList& commands) const {
  if (versions.empty() || covers_all) return false;
  bool has_keys = false;
  for (size_t index = 0; index < commands.size(); ++index) {
    const KeyList keys = keys_of(*commands[index].command, commands[index].args);
    for (size_t i = 0; i < keys.size(); ++i) {
      if (versions.contains(keys[i]) || covered.contains(std::hash<Bytes>()(keys[i]))) return false;
      has_keys = true;
    }
  }
  return has_keys;
}

void Multi::spoil(Args words, bool temporary) {
  spoiled |= open;
  if (!open || !temporary) return;
  interrupted = true;
  watch.covers_all |= words.empty() && !watch.left_over;
  try {
    if (!words.empty()) watch.cover(keys_of(resolve(words), words.from(1)));
  } catch (const Refusal&) {
    return;  // It would be refused again, and its transaction with it.
  }
}

void Multi::interrupt(Watch guard) {
  clear();
  watch = std::move(guard);
  watch.left_over = true;
}

void Multi::queue(const Command& command, Args args) {
  if (!command.on_keys() && !command.is_script() && !command.has(Command::kQueueable)) {
    throw Refusal("ERR Command not allowed inside a transaction: '" + std::string(command.name) + "'");
  }
  watch.cover(keys_of(command, args));
  if (spoiled) return;
  queued.add(command, args);
  if (queued.size() > kMaxQueuedCommands || queued.bytes() > kMaxQueuedBytes) {
    std::exchange(queued, {});
    throw Refusal("ERR a transaction takes at most 1024 commands and 16 MiB");
  }
}

std::span<const Command> multi_commands() { return kCommands; }

}  // namespace tessera::gateway
