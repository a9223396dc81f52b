// What a Redis command is, and the table of those that the gateway knows.
#pragma once

#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/task.h"
#include "gateway/args.h"
#include "gateway/reply.h"
#include "tessera/tessera.hpp"

namespace tessera::gateway {

struct Session;

// Ends a command that has changed nothing and replied nothing. what() is the error reply.
class Refusal : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

constexpr const char* kSyntaxError = "ERR syntax error";
constexpr size_t kMaxReplyBytes = 64 * kMiB;
constexpr const char* kReplyTooLarge = "ERR the reply would exceed 64 MiB";

int64_t unix_ms();

// One key, as commands see and change it. The same code therefore serves a read, an atomic update and a
// transaction.
class Cell {
 public:
  void load(const tessera_item& item);
  void load(const tessera_result& of_get);
  // The item points into this cell, or at what it was given, until the next load().
  tessera_action store(tessera_item& item) const;

  bool present() const { return present_; }
  Bytes value() const { return value_; }
  int64_t expires_at_ms() const { return expires_at_ms_; }  // 0 is never.
  int64_t now_ms();                                         // The same until the next load().
  size_t owned_bytes() const { return owned_.capacity(); }

  // These keep the expiry.
  void point_at(Bytes value);
  void assign(std::string value);

  // A time that has passed removes the key.
  void expire_at(int64_t when_ms);
  void persist();
  void remove();

 private:
  bool present_ = false;
  bool was_present_ = false;
  bool was_set_ = false;
  bool changed_ = false;
  Bytes value_;
  int64_t expires_at_ms_ = 0;
  int64_t now_ms_ = 0;
  std::string owned_;
};

// How the replies for each key of a command become one.
enum class Join : uint8_t {
  kNone,   // It takes one key.
  kArray,  // Of the replies.
  kCount,  // Of the keys that were present.
  kOk,     // It takes pairs of a key and a value.
};

// No function below is given the command's name among its `args`. Exactly one of `read`, `write`, `local`
// and `job` is set.
struct Command {
  using OnCell = void (*)(Args args, Cell& cell, Reply& reply);

  Bytes name;
  int arity;  // As COMMAND reports it: words with the name, and negative for "at least".

  OnCell read = nullptr;
  OnCell write = nullptr;  // Runs again after each conflict.
  // Turns a write into a put or a delete, which need not fetch the old value, if its arguments allow.
  bool (*blind)(Args args, tessera_request& request) = nullptr;
  Join join = Join::kNone;

  // These start when all earlier commands have been answered, and hold back later ones. A job may throw
  // only before it returns its task.
  void (*local)(Args args, Session& session, Reply& reply) = nullptr;
  Task<> (*job)(Args args, Session& session, Reply& reply) = nullptr;

  bool before_auth = false;
  bool steers_transaction = false;  // Runs at once inside MULTI.
  bool queueable = false;           // A local command that MULTI may hold.

  OnCell on_cell() const { return read != nullptr ? read : write; }
  // Of `args`, how many belong to each key.
  size_t stride(Args args) const;
};

std::span<const Command> string_commands();
std::span<const Command> expiry_commands();
std::span<const Command> keyspace_commands();
std::span<const Command> transaction_commands();
std::span<const Command> handshake_commands();

const std::vector<const Command*>& all_commands();
const Command* find_command(Bytes name);

// Finds the command that `words` name, and checks their number and the size of each key.
const Command& resolve(Args words);
void check_key(Bytes key);
Refusal wrong_arity(Bytes name);
int64_t integer_argument(Bytes word);

// Runs a command on a cell, and replies with its refusal if it throws one.
void apply(const Command& command, Args args, Cell& cell, Reply& reply);

}  // namespace tessera::gateway
