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

Task<> execute(Multi multi, Session& session) {
  Batch batch;
  batch.reset(session, multi.footprint());
  Charge commands(session.memory);
  commands.set(multi.held_bytes());
  session.scripts.begin_exec();
  co_await Solo::run(batch, session);
  session.scripts.end_exec(failed(batch.status()) || batch.repeated());
  batch.retire(session.output);
  // One that is past a limit or spent would fail again, and with it any that came to inherit its watch.
  if (failed(batch.status()) && batch.status() != TESSERA_INVALID && batch.status() != TESSERA_SPENT)
    session.multi.keep_watch_of(std::move(multi));
}

Task<> exec(Args /*args*/, Session& session, Reply& /*reply*/) {
  if (!session.multi.open) throw Refusal("ERR EXEC without MULTI");
  Multi multi = std::exchange(session.multi, {});
  if (multi.watch.left_over && !multi.watch.versions.empty() &&
      !multi.watch.left_over->may_equal(multi.named)) {
    session.multi.watch = multi.watch;
    session.multi.watch.is_passed_over = true;
    // It may still be the same transaction, with a new key for its receipt or the like.
    KeySet related = *multi.watch.left_over;
    related.add({multi.watch.keys.view(), 1, 0});
    if (multi.watch.is_passed_over || !related.meets(multi.named)) multi.watch = {};
  }
  if (!multi.spoiled && !multi.watch.failed) return execute(std::move(multi), session);
  if (multi.interrupted) session.multi.keep_watch_of(std::move(multi));
  throw Refusal("EXECABORT Transaction discarded because of previous errors.");
}

// A client that has pipelined its EXEC must not get it without the guard, whatever it watches afterwards.
void fail_watch(Args /*args*/, Session& session) {
  session.multi.leave_if_refused();
  if (session.multi.open) return;  // The transaction is spoiled.
  if (session.multi.watch.left_over) session.multi.watch = {};
  session.multi.watch.failed = true;
}

// Without this, the commands that were meant to be queued would run one by one. Those of a stranger or a
// subscriber are refused anyway.
void open_refused(Args args, Session& session) {
  Multi& multi = session.multi;
  if (session.authenticated && !session.only_listens() && args.empty() && !multi.open)
    multi.open = multi.refused = multi.spoiled = true;
}

void discard_refused(Args args, Session& session) {
  if (session.multi.open && args.empty()) session.multi.clear();
}

void exec_refused(Args /*args*/, Session& session) {
  if (session.multi.open) session.multi.keep_watch_of(std::exchange(session.multi, {}));
}

Task<> note_version(Bytes key, Session& session, std::string& error) {
  tessera_result result = co_await session.channel.ask(Request::get(key));
  // Without a mark, a key that is created and deleted again would leave no trace.
  if (result.status == TESSERA_ABSENT) result = co_await session.channel.ask(Request::mark(key, kMarkLife));
  if (result.status == TESSERA_UNKNOWN) {  // No command sees a mark.
    result.status = TESSERA_UNAVAILABLE;
    session.channel.shed();
  }
  if (failed(result.status)) {
    if (error.empty()) error = error_for(result);
    co_return;
  }
  session.multi.watch.keys.add(key);
  session.multi.watch.versions.push_back(result.version);
}

Task<> note_versions(OwnedArgs keys, Session& session, Reply& reply) {
  std::string error;
  TaskGroup readers(session.channel.env());
  for (size_t i = 0; i < keys.view().size(); ++i) readers.spawn(note_version(keys.view()[i], session, error));
  co_await readers.join();
  if (error.empty()) co_return reply.ok();
  fail_watch({}, session);
  reply.error(error);
}

// As in Redis, neither this nor a nested MULTI spoils the transaction.
Task<> refuse_late_watch(Reply& reply) { co_return reply.error("ERR WATCH inside MULTI is not allowed"); }

Task<> watch(Args args, Session& session, Reply& reply) {
  session.multi.leave_if_refused();
  if (session.multi.open) return refuse_late_watch(reply);
  Watch& watch = session.multi.watch;
  if (watch.left_over) watch = {};
  for (size_t i = 0; i < args.size(); ++i) check_key(args[i]);
  if (!session.multi.keys.add({args, 1, args.size()})) throw Overrun(kTooManyKeys);
  OwnedArgs fresh;
  for (size_t i = 0; i < args.size(); ++i) {
    if (!watch.keys.view().contains(args[i]) && !fresh.view().contains(args[i])) fresh.add(args[i]);
  }
  return note_versions(std::move(fresh), session, reply);
}

void unwatch(Args /*args*/, Session& session, Reply& reply) {
  session.multi.clear();
  reply.ok();
}

void multi(Args /*args*/, Session& session, Reply& reply) {
  session.multi.leave_if_refused();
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

bool KeySet::add(const KeyList& keys) {
  bool fits = keys.size() <= TESSERA_MAX_TRANSACTION_KEYS;
  for (size_t i = 0; fits && i < keys.size(); ++i) {
    const size_t hash = std::hash<Bytes>()(keys[i]);
    fits = hashes_.size() < TESSERA_MAX_TRANSACTION_KEYS || hashes_.contains(hash);
    if (fits) hashes_.insert(hash);
  }
  is_open_ |= !fits;
  return fits;
}

bool KeySet::meets(const KeySet& other) const {
  return std::ranges::any_of(other.hashes_, [this](size_t hash) { return hashes_.contains(hash); });
}

void Multi::spoil(Args words, bool temporary) {
  spoiled |= open;
  if (!open || !temporary) return;
  interrupted = true;
  if (words.empty()) return named.leave_open();
  try {
    named.add(resolve(words).keys_in(words.from(1)));
  } catch (const CommandError&) {
    named.leave_open();
  }
}

void Multi::leave_if_refused() {
  if (!refused) return;
  Watch kept = std::move(watch);
  clear();
  watch = std::move(kept);
  if (!watch.left_over) keys.add({watch.keys.view(), 1, 0});
}

void Multi::keep_watch_of(Multi ended) {
  if (ended.watch.versions.empty() && !ended.watch.failed) return;  // It may have passed an earlier one over.
  clear();
  watch = std::move(ended.watch);
  if (!watch.left_over) watch.left_over = std::move(ended.named);
}

Footprint Multi::footprint() const {
  Footprint footprint;
  for (size_t i = 0; i < queued.size(); ++i) footprint.add(queued[i]);
  footprint.watch(watch.keys.view(), watch.versions);
  return footprint;
}

void Multi::queue(const Command& command, Args args, Reply& reply) {
  if (!command.on_keys() && !command.is_script() && !command.has(Command::kQueueable)) {
    throw Overrun("ERR Command not allowed inside a transaction: '" + std::string(command.name) + "'");
  }
  named.add(command.keys_in(args));
  if (!keys.add(command.keys_in(args))) throw Overrun(kTooManyKeys);
  if (refused)
    return reply.error("ERR not applied: the MULTI before it was refused; send MULTI again, or DISCARD");
  if (!spoiled) queued.add(command, args);
  if (queued.size() > kMaxQueuedCommands || queued.bytes() > kMaxQueuedBytes) {
    std::exchange(queued, {});
    throw Overrun("ERR a transaction takes at most 1024 commands and 16 MiB");
  }
  reply.status("QUEUED");
}

std::span<const Command> multi_commands() { return kCommands; }

}  // namespace tessera::gateway
