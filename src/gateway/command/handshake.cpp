// The commands about the connection and the gateway, most of which clients send when they connect.
#include <sodium.h>

#include <algorithm>
#include <array>

#include "gateway/command/command.h"
#include "gateway/command/info.h"
#include "gateway/session.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxNameBytes = 256;

// Compares digests, so that the time taken tells neither the password's bytes nor its length.
bool same_secret(Bytes offered, Bytes expected) {
  const auto digest = [](Bytes text) {
    std::array<unsigned char, crypto_hash_sha256_BYTES> out{};
    crypto_hash_sha256(out.data(), reinterpret_cast<const unsigned char*>(text.data()), text.size());
    return out;
  };
  return crypto_verify_32(digest(offered).data(), digest(expected).data()) == 0;
}

void log_in(Session& session, Bytes name, Bytes password) {
  const Settings& settings = session.shared.settings;
  const auto listed = settings.users.find(name);
  const User user =
      listed != settings.users.end() ? listed->second : User{name == "default" ? settings.password : ""};
  const bool is_right = same_secret(password, user.password) && !user.password.empty();
  if (settings.needs_login() ? !is_right : name != "default") {
    ++session.shared.wrong_passwords;
    throw Refusal("WRONGPASS invalid username-password pair or user is disabled.");
  }
  session.authenticated = true;
  session.rights = user.rights;
}

void auth(Args args, Session& session, Reply& reply) {
  if (args.size() > 2) throw Refusal(kSyntaxError);
  if (args.size() == 1 && !session.shared.settings.needs_login()) {
    // Clients match this text, to carry on without the password.
    throw Refusal(
        "ERR AUTH <password> called without any password configured for the default user. "
        "Are you sure your configuration is correct?");
  }
  log_in(session, args.size() == 2 ? args[0] : "default", args[args.size() - 1]);
  reply.ok();
}

Bytes name_argument(Bytes name) {
  if (name.size() > kMaxNameBytes || std::ranges::any_of(name, [](char c) { return c <= ' ' || c > '~'; })) {
    throw Refusal(
        "ERR Client names cannot contain spaces, newlines or special characters, or exceed 256 bytes.");
  }
  return name;
}

void hello(Args args, Session& session, Reply& reply) {
  Protocol protocol = session.protocol;
  if (!args.empty()) {
    if (args[0] != "2" && args[0] != "3") throw Refusal("NOPROTO unsupported protocol version");
    protocol = args[0] == "3" ? Protocol::kResp3 : Protocol::kResp2;
  }
  std::optional<Args> credentials;
  std::optional<Bytes> name;
  for (size_t i = 1; i < args.size(); ++i) {
    if (is(args[i], "auth") && i + 2 < args.size()) {
      credentials = args.from(i + 1, 2);
      i += 2;
    } else if (is(args[i], "setname") && i + 1 < args.size()) {
      name = name_argument(args[++i]);
    } else {
      throw Refusal("ERR Syntax error in HELLO option '" + excerpt(args[i]) + "'");
    }
  }
  if (credentials) log_in(session, (*credentials)[0], (*credentials)[1]);
  if (!session.authenticated)
    throw Refusal(
        "NOAUTH HELLO must be called with the client already authenticated, or with its AUTH option");
  if (name) session.name = *name;
  session.protocol = protocol;

  reply.switch_to(protocol);
  reply.map(7);
  for (const Bytes word :
       {Bytes("server"), Bytes("tessera"), Bytes("version"), kRedisVersion, Bytes("proto")})
    reply.bulk(word);
  reply.integer(static_cast<int>(protocol));
  reply.bulk("id");
  reply.integer(static_cast<int64_t>(session.id));
  for (const Bytes word : {"mode", "standalone", "role", "master", "modules"}) reply.bulk(word);
  reply.array(0);
}

void echo(Args args, Session& /*session*/, Reply& reply) { reply.bulk(args[0]); }

void ping(Args args, Session& session, Reply& reply) {
  if (args.size() > 1) throw wrong_arity("ping");
  if (!session.only_listens()) return args.empty() ? reply.status("PONG") : echo(args, session, reply);
  reply.array(2);
  reply.bulk("pong");
  reply.bulk(args.empty() ? "" : args[0]);
}

void quit(Args /*args*/, Session& session, Reply& reply) {
  session.quitting = true;
  reply.ok();
}

void reset(Args /*args*/, Session& session, Reply& reply) {
  session.protocol = Protocol::kResp2;
  session.authenticated = !session.shared.settings.needs_login();
  session.name.clear();
  session.other_database = session.never_resends = false;
  session.multi.clear();
  session.subscriptions.clear();
  reply.status("RESET");
}

void note_database(Args args, Session& session) {
  session.other_database = args.size() != 1 || args[0] != "0";
}

void select(Args args, Session& session, Reply& reply) {
  if (integer_argument(args[0]) != 0) throw Refusal("ERR DB index is out of range");
  note_database(args, session);
  reply.ok();
}

void client(Args args, Session& session, Reply& reply) {
  if (args.size() == 1 && is(args[0], "id")) {
    reply.integer(static_cast<int64_t>(session.id));
  } else if (args.size() == 1 && is(args[0], "getname")) {
    session.name.empty() ? reply.null() : reply.bulk(session.name);
  } else if (args.size() == 2 && is(args[0], "setname")) {
    session.name = name_argument(args[1]);
    reply.ok();
  } else if (args.size() == 2 && is(args[0], "no-resend")) {
    if (!is(args[1], "on") && !is(args[1], "off")) throw Refusal(kSyntaxError);
    session.never_resends = is(args[1], "on");
    reply.ok();
  } else if (args.size() == 3 && is(args[0], "setinfo")) {
    reply.ok();  // Only CLIENT LIST would show it.
  } else {
    throw unknown_subcommand("client", args);
  }
}

void describe(const Command* command, Reply& reply) {
  if (command == nullptr) {
    reply.null();
    return;
  }
  const bool on_keys = command->on_keys();
  reply.array(10);
  reply.bulk(command->name);
  reply.integer(command->arity);
  reply.array(on_keys ? 1 : 0);
  if (on_keys) reply.status(command->has(Command::kWrites) ? "write" : "readonly");
  // The first key's position, the last's, and the step.
  const bool finds_keys = command->shared != nullptr && command->shared->find_keys != nullptr;
  const int first = on_keys && !finds_keys ? 1 : 0;
  reply.integer(first);
  const bool relates = first != 0 && !command->on_each_key();
  const bool has_pairs = command->join == Join::kOk || (relates && command->layout == Layout::kPairs);
  reply.integer(command->join != Join::kNone || has_pairs ? -1 : relates ? 2 : first);
  reply.integer(has_pairs ? 2 : first);
  // Access categories, tips, key specifications and subcommands.
  for (int i = 0; i < 4; ++i) reply.array(0);
}

void command(Args args, Session& /*session*/, Reply& reply) {
  if (args.empty() || (args.size() == 1 && is(args[0], "info"))) {
    reply.array(all_commands().size());
    for (const Command* each : all_commands()) describe(each, reply);
  } else if (is(args[0], "info")) {
    reply.array(args.size() - 1);
    for (size_t i = 1; i < args.size(); ++i) describe(find_command(args[i]), reply);
  } else if (args.size() == 1 && is(args[0], "count")) {
    reply.integer(static_cast<int64_t>(all_commands().size()));
  } else if (is(args[0], "docs")) {
    reply.map(0);
  } else {
    throw unknown_subcommand("command", args);
  }
}

void config(Args args, Session& session, Reply& reply) {
  if (args.size() < 2 || !is(args[0], "get")) throw unknown_subcommand("config", args);
  std::vector<std::pair<Bytes, std::string>> values = {
      {"appendonly", "no"},
      {"databases", "1"},
      {"maxclients", std::to_string(session.shared.settings.max_connections)},
      {"maxmemory-policy", "noeviction"},
      {"proto-max-bulk-len", std::to_string(TESSERA_MAX_VALUE_BYTES)},
      {"save", ""},
      {"timeout", "0"}};
  std::erase_if(values, [&](const auto& value) {
    for (size_t i = 1; i < args.size(); ++i) {
      if (is(args[i], value.first) || glob_matches(excerpt(args[i]), value.first)) return false;
    }
    return true;
  });
  reply.map(values.size());
  for (const auto& [name, value] : values) {
    reply.bulk(name);
    reply.bulk(value);
  }
}

// There are no functions, so there are none afterwards. Valkey's test runner stops without this.
void function(Args args, Session& /*session*/, Reply& reply) {
  if (args.size() > 2 || !is(args[0], "flush")) throw unknown_subcommand("function", args);
  reply.ok();
}

// These matter only to a replica in Redis Cluster. `valkey-cli --bigkeys` stops without the first.
void choose_replicas(Args /*args*/, Session& /*session*/, Reply& reply) { reply.ok(); }

void time(Args /*args*/, Session& session, Reply& reply) {
  const std::chrono::milliseconds now(session.now_ms());
  reply.array(2);
  reply.bulk(std::to_string(now / 1s));
  reply.bulk(std::to_string(now % 1s / 1us));
}

constexpr auto kCommands = std::to_array<Command>({
    {.name = "auth", .arity = -2, .run = auth, .flags = Command::kBeforeAuth},
    {.name = "hello", .arity = -1, .run = hello, .flags = Command::kBeforeAuth},
    {.name = "quit", .arity = -1, .run = quit, .flags = Command::kBeforeAuth | Command::kSteersMulti},
    {.name = "reset", .arity = 1, .run = reset, .flags = Command::kBeforeAuth | Command::kSteersMulti},
    {.name = "ping", .arity = -1, .run = ping, .flags = Command::kQueueable},
    {.name = "echo", .arity = 2, .run = echo, .flags = Command::kQueueable},
    {.name = "time", .arity = 1, .run = time, .flags = Command::kQueueable},
    {.name = "select", .arity = 2, .run = select, .on_refused = note_database},
    {.name = "client", .arity = -2, .run = client},
    {.name = "command", .arity = -1, .run = command},
    {.name = "config", .arity = -2, .run = config},
    {.name = "function", .arity = -2, .run = function},
    {.name = "readonly", .arity = 1, .run = choose_replicas},
    {.name = "readwrite", .arity = 1, .run = choose_replicas},
    {.name = "info", .arity = -1, .run = info},
});

}  // namespace

std::span<const Command> handshake_commands() { return kCommands; }

}  // namespace tessera::gateway
