#include "gateway/transaction.h"

#include <array>

#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxQueuedCommands = 1024;
constexpr size_t kMaxQueuedBytes = 16 * kMiB;
// A mark takes a slot of the index for this long, and its end aborts the transactions that rest on it.
constexpr std::chrono::seconds kMarkLife{60};

// One EXEC.
struct Execution {
  Transaction transaction;
  Session& session;
  Cell cell;
  std::string replies;

  bool watch_holds(const tessera_item& item) const {
    return !transaction.watched ||
           (item.version == *transaction.watched && item.version != tessera_version{});
  }

  tessera_action run(tessera_item& item) {
    replies.clear();
    Reply reply(replies, session.protocol);
    if (!watch_holds(item)) {
      reply.null_array();
      return TESSERA_KEEP;
    }
    cell.load(item);
    reply.array(transaction.queued.size());
    for (const auto& [command, args] : transaction.queued) {
      if (command->local != nullptr) {
        command->local(args.view(), session, reply);
        continue;
      }
      if (command->join == Join::kArray) reply.array(1);
      apply(*command, args.view(), cell, reply);
      if (replies.size() > kMaxReplyBytes) {
        replies.clear();
        reply.error(kReplyTooLarge);
        return TESSERA_KEEP;
      }
    }
    return cell.store(item);
  }

  static tessera_action update(void* self, tessera_item* item) {
    return static_cast<Execution*>(self)->run(*item);
  }
};

Task<> execute(Transaction transaction, Session& session, Reply& reply) {
  Execution execution{std::move(transaction), session};
  if (!execution.transaction.key) {
    tessera_item nothing{};
    execution.run(nothing);
  } else {
    const tessera_result result = co_await session.channel.ask(
        Request::update(*execution.transaction.key, &Execution::update, &execution));
    if (failed(result.status)) {
      reply.error(error_for(result));
      co_return;
    }
  }
  reply.raw(execution.replies);
}

Task<> exec(Args /*args*/, Session& session, Reply& reply) {
  if (!session.transaction.open) throw Refusal("ERR EXEC without MULTI");
  Transaction transaction = std::exchange(session.transaction, {});
  if (transaction.spoiled) throw Refusal("EXECABORT Transaction discarded because of previous errors.");
  return execute(std::move(transaction), session, reply);
}

// A client that has pipelined its EXEC must not get it without the guard. One that starts again with another
// WATCH, as a pooled connection does, is not held to the failed one.
void spoil_watch(Transaction& transaction) {
  transaction.spoiled = true;
  if (!transaction.watched) transaction.key.reset();
}

Task<> note_version(Session& session, Reply& reply) {
  Transaction& transaction = session.transaction;
  if (!transaction.watched) {
    tessera_result result = co_await session.channel.ask(Request::get(*transaction.key));
    // Without a mark, a key that is created and deleted again would leave no trace.
    if (result.status == TESSERA_ABSENT)
      result = co_await session.channel.ask(Request::mark(*transaction.key, kMarkLife));
    if (failed(result.status)) {
      spoil_watch(transaction);
      if (result.status == TESSERA_UNKNOWN) result.status = TESSERA_UNAVAILABLE;  // No command sees a mark.
      reply.error(error_for(result));
      co_return;
    }
    transaction.watched = result.version;
    transaction.spoiled = false;
  }
  reply.ok();
}

Task<> watch(Args args, Session& session, Reply& reply) {
  Transaction& transaction = session.transaction;
  if (transaction.open) throw Refusal("ERR WATCH inside MULTI is not allowed");
  try {
    for (size_t i = 0; i < args.size(); ++i) transaction.bind(args[i]);
  } catch (const Refusal&) {
    spoil_watch(transaction);
    throw;
  }
  return note_version(session, reply);
}

void unwatch(Args /*args*/, Session& session, Reply& reply) {
  session.transaction = {};
  reply.ok();
}

void multi(Args /*args*/, Session& session, Reply& reply) {
  if (session.transaction.open) throw Refusal("ERR MULTI calls can not be nested");
  session.transaction.open = true;
  reply.ok();
}

void discard(Args args, Session& session, Reply& reply) {
  if (!session.transaction.open) throw Refusal("ERR DISCARD without MULTI");
  unwatch(args, session, reply);
}

constexpr auto kCommands = std::to_array<Command>({
    {.name = "watch", .arity = -2, .job = watch, .steers_transaction = true},
    {.name = "unwatch", .arity = 1, .local = unwatch, .queueable = true},
    {.name = "multi", .arity = 1, .local = multi, .steers_transaction = true},
    {.name = "discard", .arity = 1, .local = discard, .steers_transaction = true},
    {.name = "exec", .arity = 1, .job = exec, .steers_transaction = true},
});

}  // namespace

void Transaction::bind(Bytes wanted) {
  check_key(wanted);
  if (key && *key != wanted) {
    throw Refusal("ERR a transaction takes one key: Tessera cannot change several keys atomically");
  }
  key = wanted;
}

void Transaction::queue(const Command& command, Args args) {
  if (command.on_cell() == nullptr && !command.queueable) {
    throw Refusal("ERR '" + std::string(command.name) + "' is not supported inside MULTI");
  }
  if (command.on_cell() != nullptr) {
    if (command.stride(args) != args.size()) throw Refusal("ERR a command inside MULTI takes one key");
    bind(args[0]);
  }
  OwnedArgs copy(args);
  if (queued.size() == kMaxQueuedCommands || queued_bytes + copy.bytes() > kMaxQueuedBytes) {
    throw Refusal("ERR a transaction takes at most 1024 commands and 16 MiB");
  }
  queued_bytes += copy.bytes();
  queued.push_back({&command, std::move(copy)});
}

std::span<const Command> transaction_commands() { return kCommands; }

}  // namespace tessera::gateway
