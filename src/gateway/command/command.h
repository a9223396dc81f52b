// What a Redis command is, and the table of those that the gateway knows.
#pragma once

#include <span>
#include <variant>

#include "base/task.h"
#include "collection/command.h"
#include "gateway/command/cells.h"
#include "gateway/command/refusal.h"
#include "gateway/resp/reply.h"
#include "words/args.h"

namespace tessera::gateway {

struct Session;

// The kinds of command. None is given the command's name among its `args`. The first three run again after
// each conflict, so they must change nothing but the cells.
using OnCell = void (*)(Args args, Cell& cell, Reply& reply);
using OnCells = void (*)(Args args, Cells& cells, Reply& reply);
using Script = void (*)(Args args, Cells& cells, Session& session, Reply& reply);
// These start when all earlier commands have been answered, and hold back later ones. A job may throw only
// before it returns its task.
using Local = void (*)(Args args, Session& session, Reply& reply);
using Job = Task<> (*)(Args args, Session& session, Reply& reply);

// A command on several keys runs on each of them. This says how their replies become one.
enum class Join : uint8_t {
  kNone,   // It takes one key.
  kArray,  // Of the replies.
  kCount,  // Of the keys that were present.
  kOk,     // It takes pairs of a key and a value.
};

// Where a command that runs on all its keys at once has them.
enum class Layout : uint8_t {
  kFirstTwo,
  kSourceAndTarget,  // It only reads the first.
  kPairs,            // Of a key and a value.
};

// The keys among a command's arguments. Those that it only reads come first.
class KeyList {
 public:
  KeyList() = default;
  KeyList(Args words, size_t stride, size_t read_only)
      : words_(words),
        stride_(stride),
        size_(stride == 1 ? words.size() : words.size() / 2),
        first_written_(std::min(read_only, size_)) {}
  KeyList(Args sources, Bytes target)
      : words_(sources), size_(sources.size() + 1), first_written_(sources.size()), target_(target) {}

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Bytes operator[](size_t index) const { return index < words_.size() ? words_[index * stride_] : target_; }
  size_t first_written() const { return first_written_; }

 private:
  Args words_;
  size_t stride_ = 1;  // 1 or 2.
  size_t size_ = 0;
  size_t first_written_ = 0;
  Bytes target_;
};

struct Command {
  enum Flags : uint8_t {
    kWrites = 1,
    kBeforeAuth = 2,
    kSteersMulti = 4,    // It runs at once inside MULTI.
    kQueueable = 8,      // A local command that MULTI and scripts may hold. It may run more than once.
    kUsesDatabase = 16,  // A job or a script that works on keys.
    kAccumulates = 32,   // A write that changes its keys further if it is repeated.
    kNoScript = 64,      // Scripts may not call it, although MULTI may hold it.
    kClaims = 128,       // A write whose reply tells its caller that it was the one to get the key.
  };

  Bytes name;
  int arity;  // As COMMAND reports it: words with the name, and negative for "at least".
  std::variant<OnCell, OnCells, Script, Local, Job> run;
  unsigned flags = 0;
  Join join = Join::kNone;

  // Turns a write of one key into a put or a delete, which need not fetch the old value, if its arguments
  // allow.
  bool (*blind)(Args args, int64_t now_ms, tessera_request& request) = nullptr;
  // Called whenever the command is refused. Clients carry on after errors, so a command that later ones rely
  // on must make those fail.
  void (*on_refused)(Args args, Session& session) = nullptr;
  // Whether these arguments make it a claim, at that time, although it lacks kClaims.
  bool (*claims_with)(Args args, int64_t now_ms) = nullptr;
  Layout layout = Layout::kFirstTwo;  // Only of an OnCells.
  // The library's command that does its work. `run` is then null, and says only whether it has one key.
  const collection::Command* shared = nullptr;

  bool has(Flags flag) const { return (flags & flag) != 0; }
  bool accumulates(Args args) const {
    return has(kAccumulates) ||
           (shared != nullptr && shared->accumulates_with != nullptr && shared->accumulates_with(args));
  }
  bool takes(size_t words) const {
    return arity < 0 ? std::cmp_greater_equal(words, -arity) : std::cmp_equal(words, arity);
  }
  bool on_keys() const { return on_each_key() || std::holds_alternative<OnCells>(run); }
  bool on_each_key() const { return std::holds_alternative<OnCell>(run); }
  bool has_one_key() const { return on_each_key() && join == Join::kNone; }
  bool is_script() const { return std::holds_alternative<Script>(run); }
  // The number of arguments must be right. Throws a Refusal if they count their keys wrongly.
  KeyList keys_in(Args args) const {
    return has_one_key() ? KeyList(args.from(0, 1), 1, has(kWrites) ? 0 : 1) : find_keys(args);
  }
  KeyList find_keys(Args args) const;
  // How many of `args` belong to each key.
  size_t stride(Args args) const;
};

// A command with its arguments.
struct Call {
  const Command* command;
  Args args;
};

constexpr Command reads(Bytes name, int arity, OnCell run, Join join = Join::kNone) {
  return {name, arity, run, 0, join};
}
constexpr Command writes(Bytes name, int arity, OnCell run) { return {name, arity, run, Command::kWrites}; }
constexpr Command relates(Bytes name, int arity, OnCells run, Layout layout, unsigned flags) {
  return {.name = name, .arity = arity, .run = run, .flags = flags, .layout = layout};
}
constexpr Command claims(Command command) {
  command.flags |= Command::kClaims;
  return command;
}
constexpr Command claims_if(decltype(Command::claims_with) test, Command command) {
  command.claims_with = test;
  return command;
}
constexpr Command accumulates(Bytes name, int arity, OnCell run) {
  return {name, arity, run, Command::kWrites | Command::kAccumulates};
}

std::span<const Command> string_commands();
std::span<const Command> collection_commands();
std::span<const Command> move_commands();
std::span<const Command> expiry_commands();
std::span<const Command> keyspace_commands();
std::span<const Command> multi_commands();
std::span<const Command> script_commands();
std::span<const Command> once_commands();
std::span<const Command> handshake_commands();

const std::vector<const Command*>& all_commands();
const Command* find_command(Bytes name);

// A command as it was sent, with any ONCE around it taken off.
struct Envelope {
  Envelope() = default;
  explicit Envelope(Args sent);

  Args words;
  std::optional<Bytes> id;
};

// The KEYS among the arguments of an EVAL. Throws a Refusal if their number is wrong.
Args keys_of_script(Args args);
// Whether the command names a script by a SHA-1 that the gateway does not know.
bool lacks_script(const Command& command, Args args, const Session& session);

// Finds the command that `words` name, and checks their number, and the number and sizes of the keys.
const Command& resolve(Args words);
// It also checks the request id, and that the command can have one.
const Command& resolve(const Envelope& envelope, bool in_multi);
void check_key(Bytes key);
// For a command that cannot go key by key.
void check_key_count(const KeyList& keys);
Refusal unknown_subcommand(Bytes command, Args args);

// The cells are those of the command's KeyList.
void run_on_collections(const collection::Command& command, Args args, std::span<Cell* const> cells,
                        Reply& reply);
// Runs a command on one of its keys, and replies with a Refusal if it throws one.
void apply(const Command& command, Args args, Cell& cell, Reply& reply);
// The same for the whole of a command that MULTI may hold.
void apply_whole(const Call& call, Cells& cells, Session& session, Reply& reply);
// The same, but it lets the Refusal pass.
void run_whole(const Call& call, Cells& cells, Session& session, Reply& reply);

}  // namespace tessera::gateway
