#include "gateway/users.h"

#include "config/toml.h"
#include "gateway/command/command.h"
#include "gateway/pubsub/commands.h"
#include "net/service.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

[[noreturn]] void reject(const toml::source_region& where, const char* why) {
  throw std::runtime_error("line " + std::to_string(where.begin.line) + " of --users-file: " + why);
}

User read_user(const toml::node& table) {
  if (!table.is_table()) reject(table.source(), "each user is a table, written [NAME]");
  User user;
  for (const auto& [key, node] : *table.as_table()) {
    if (key == "password" && node.is_string()) {
      user.password = node.as_string()->get();
    } else if (key == "prefix" && node.is_string()) {
      user.rights.prefix = node.as_string()->get();
    } else if (key == "read_only" && node.is_boolean()) {
      user.rights.read_only = node.as_boolean()->get();
    } else {
      reject(key.source(), "a user has only the strings password and prefix, and the boolean read_only");
    }
  }
  if (user.password.size() < net::kLeastSecretBytes)
    reject(table.source(), "a user needs a password of at least 16 bytes");
  if (user.rights.prefix.size() > TESSERA_MAX_KEY_BYTES)
    reject(table.source(), "the prefix is longer than any key");
  return user;
}

}  // namespace

const char* Rights::refusal(const Command& command, const Envelope& envelope) const {
  if (!read_only && prefix.empty()) return nullptr;
  // A request id is stored, and so is the mark of a watched key.
  if (read_only && (command.has(Command::kWrites) || envelope.id || command.name == "watch"))
    return "NOPERM this user is read-only";
  const Args args = envelope.words.from(1);
  if (command.name == "script" && (is(args[0], "flush") || is(args[0], "show")))
    return "NOPERM this user may not flush or see the scripts of others";
  // A MULTI must be spoiled as it is queued, or its other commands would be applied.
  if (const char* error = publishes(command) ? channel_refusal(args[0], true) : nullptr) return error;
  const KeyList keys = command.name == "watch" ? KeyList(args, 1, args.size()) : command.keys_in(args);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!keys[i].starts_with(prefix)) return "NOPERM a key lies outside this user's prefix";
  }
  return nullptr;
}

const char* Rights::channel_refusal(Bytes start, bool publishes) const {
  if (publishes && read_only) return "NOPERM this user is read-only";
  return start.starts_with(prefix) ? nullptr : "NOPERM a channel lies outside this user's prefix";
}

void Rights::check_channel(Bytes start, bool publishes) const {
  if (const char* error = channel_refusal(start, publishes)) throw Refusal(error);
}

Users parse_users(Bytes text) {
  Users users;
  try {
    const toml::table file = parse_toml(text);
    for (const auto& [name, table] : file) users.emplace(name.str(), read_user(table));
  } catch (const toml::parse_error& problem) {
    reject(problem.source(), "this is not TOML, or repeats a name; strings need quotes");
  }
  if (users.empty()) throw std::runtime_error("--users-file has no user");
  return users;
}

Users read_users(const std::string& path) { return parse_users(read_settings_file(path)); }

}  // namespace tessera::gateway
