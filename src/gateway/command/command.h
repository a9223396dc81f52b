// What a Redis command is, and the table of those that the gateway knows.
#pragma once

#include <span>
#include <variant>

#include "base/task.h"
#include "gateway/command/cells.h"
#include "gateway/resp/args.h"
#include "gateway/resp/reply.h"

namespace tessera::gateway {

struct Session;

// The kinds of command. None is given the command's name among its `args`. The first three work on cells,
// and run again after each conflict, so they must change nothing else.
using OnCell = void (*)(Args args, Cell& cell, Reply& reply);
using OnCells = void (*)(Args args, Cells& cells, Reply& reply);
using Script = void (*)(Args args, Cells& cells, Session& session, Reply& reply);
// These start when all earlier commands have been answered, and hold back later ones. A job may throw only
// before it returns its task.
using Local = void (*)(Args args, Session& session, Reply& reply);
using Job = Task<> (*)(Args args, Session& session, Reply& reply);

// Where a command's keys are among its arguments.
enum class Keys : uint8_t {
  kNone,
  kFirst,
  kFirstTwo,
  kAll,
  kPairs,        // Keys and values take turns.
  kCounted,      // A number, and then that many keys.
  kAfterScript,  // A script, a number, and then that many keys.
};

struct Command {
  enum Flags : uint8_t {
    kWrites = 1,
    kBeforeAuth = 2,
    kSteersMulti = 4,    // It runs at once inside MULTI.
    kQueueable = 8,      // A local command that MULTI and scripts may hold. It may run more than once.
    kNoScript = 16,      // Scripts may not call it.
    kUsesDatabase = 32,  // A job that works on keys.
    kAccumulates = 64    // A write that changes its keys further if it is repeated.
  };

  Bytes name;
  int arity;  // As COMMAND reports it: words with the name, and negative for "at least".
  std::variant<OnCell, OnCells, Script, Local, Job> run;
  unsigned flags = 0;
  std::optional<tessera_type> type;  // What each of its keys must hold, unless it is absent.
  Keys keys = std::holds_alternative<OnCell>(run) ? Keys::kFirst : Keys::kNone;

  // Turns a write of one key into a put or a delete, which need not fetch the old value, if its arguments
  // allow.
  bool (*blind)(Args args, int64_t now_ms, tessera_request& request) = nullptr;
  // Called whenever the command is refused. Clients carry on after errors, so a command that later ones rely
  // on must make those fail.
  void (*on_refused)(Args args, Session& session) = nullptr;

  bool has(Flags flag) const { return (flags & flag) != 0; }
  bool takes(size_t words) const {
    return arity < 0 ? std::cmp_greater_equal(words, -arity) : std::cmp_equal(words, arity);
  }
  bool on_cells() const { return keys != Keys::kNone; }
};

constexpr Command reads(Bytes name, int arity, OnCell run, std::optional<tessera_type> type = {}) {
  return {name, arity, run, 0, type};
}
constexpr Command writes(Bytes name, int arity, OnCell run, std::optional<tessera_type> type = {}) {
  return {name, arity, run, Command::kWrites, type};
}
constexpr Command accumulates(Bytes name, int arity, OnCell run, tessera_type type) {
  return {name, arity, run, Command::kWrites | Command::kAccumulates, type};
}

// The keys of one call: every `step`th word of `words`.
struct KeyList {
  Args words;
  size_t step = 1;

  size_t size() const { return (words.size() + step - 1) / step; }
  Bytes operator[](size_t index) const { return words[index * step]; }
};

// Throws a Refusal if the arguments give a wrong number of keys.
KeyList keys_of(const Command& command, Args args);

std::span<const Command> string_commands();
std::span<const Command> hash_commands();
std::span<const Command> set_commands();
std::span<const Command> generic_commands();
std::span<const Command> expiry_commands();
std::span<const Command> keyspace_commands();
std::span<const Command> multi_commands();
std::span<const Command> script_commands();
std::span<const Command> handshake_commands();

const std::vector<const Command*>& all_commands();
const Command* find_command(Bytes name);

// Finds the command that `words` name, and checks their number and the size of each key.
const Command& resolve(Args words);
void check_key(Bytes key);
Refusal wrong_arity(Bytes name);
Refusal unknown_subcommand(Bytes command, Args args);
int64_t integer_argument(Bytes word);

// Runs any command but a job, on cells that hold its keys, and replies with its refusal if it throws one.
// Commands that are neither local nor scripts need no session.
void apply(const Command& command, Args args, Cells& cells, Session* session, Reply& reply);

}  // namespace tessera::gateway
