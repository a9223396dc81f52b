#include "gateway/command/command.h"

#include <array>
#include <unordered_map>

#include "gateway/blocking/commands.h"
#include "gateway/pubsub/commands.h"
#include "words/text.h"

namespace tessera::gateway {

size_t Command::stride(Args args) const {
  if (join == Join::kNone) return args.size();
  return join == Join::kOk ? 2 : 1;
}

KeyList Command::find_keys(Args args) const {
  const size_t read_only = has(kWrites) ? 0 : SIZE_MAX;
  if (is_script()) return {keys_of_script(args), 1, read_only};
  if (!on_keys()) return {};
  if (shared != nullptr) {
    const auto [first, count, has_target] = shared->find_keys(args);
    const Args keys = args.from(first, count);
    return has_target ? KeyList(keys, args[0]) : KeyList(keys, 1, read_only);
  }
  if (join == Join::kOk || (!on_each_key() && layout == Layout::kPairs)) {
    if (args.size() % 2 != 0) throw wrong_arity(name);
    return {args, 2, read_only};
  }
  if (on_each_key()) return {args, 1, read_only};
  return {args.from(0, 2), 1, layout == Layout::kSourceAndTarget ? 1 : read_only};
}

Args keys_of_script(Args args) {
  const int64_t count = integer_argument(args[1]);
  if (count < 0) throw Refusal("ERR Number of keys can't be negative");
  if (std::cmp_greater(count, args.size() - 2))
    throw Refusal("ERR Number of keys can't be greater than number of args");
  return args.from(2, count);
}

const std::vector<const Command*>& all_commands() {
  static const auto all = [] {
    std::vector<const Command*> commands;
    for (const auto family : {string_commands(), collection_commands(), move_commands(), expiry_commands(),
                              keyspace_commands(), multi_commands(), script_commands(), once_commands(),
                              handshake_commands(), pubsub_commands(), blocking_commands()}) {
      for (const Command& command : family) commands.push_back(&command);
    }
    return commands;
  }();
  return all;
}

const Command* find_command(Bytes name) {
  static const auto by_name = [] {
    std::unordered_map<Bytes, const Command*> commands;
    for (const Command* command : all_commands()) commands.emplace(command->name, command);
    return commands;
  }();
  std::array<char, 16> lower{};
  if (name.size() > lower.size()) return nullptr;
  std::ranges::transform(name, lower.begin(), to_lower);
  const auto found = by_name.find(Bytes(lower.data(), name.size()));
  return found == by_name.end() ? nullptr : found->second;
}

const Command& resolve(Args words) {
  const Command* command = find_command(words[0]);
  if (command == nullptr) throw Refusal("ERR unknown command '" + excerpt(words[0]) + "'");
  if (!command->takes(words.size())) throw wrong_arity(command->name);
  const KeyList keys = command->keys_in(words.from(1));
  for (size_t i = 0; i < keys.size(); ++i) check_key(keys[i]);
  if (command->join == Join::kNone) check_key_count(keys);
  return *command;
}

void check_key(Bytes key) {
  if (key.size() > TESSERA_MAX_KEY_BYTES) {
    throw Overrun("ERR a key may have at most " + std::to_string(TESSERA_MAX_KEY_BYTES) + " bytes");
  }
}

void check_key_count(const KeyList& keys) {
  if (keys.size() > TESSERA_MAX_TRANSACTION_KEYS) throw Overrun(kTooManyKeys);
}

Refusal unknown_subcommand(Bytes command, Args args) {
  return Refusal{"ERR unknown subcommand or wrong number of arguments for '" + std::string(command) + "|" +
                 excerpt(args[0]) + "'"};
}

void apply(const Command& command, Args args, Cell& cell, Reply& reply) {
  try {
    if (command.shared != nullptr) return run_on_collections(*command.shared, args, std::array{&cell}, reply);
    std::get<OnCell>(command.run)(args, cell, reply);
  } catch (const Refusal& refusal) {
    reply.error(refusal.what());
  }
}

void apply_whole(const Call& call, Cells& cells, Session& session, Reply& reply) {
  try {
    run_whole(call, cells, session, reply);
  } catch (const Refusal& refusal) {
    reply.error(refusal.what());
  }
}

// A command that joins its replies refuses none of its keys.
void run_whole(const Call& call, Cells& cells, Session& session, Reply& reply) {
  const auto& [command, args] = call;
  if (command->shared != nullptr) {
    const KeyList keys = command->keys_in(args);
    boost::container::small_vector<Cell*, 2> named;
    for (size_t i = 0; i < keys.size(); ++i) named.push_back(&cells[keys[i]]);
    return run_on_collections(*command->shared, args, {named.data(), named.size()}, reply);
  }
  if (const Script* run = std::get_if<Script>(&command->run)) return (*run)(args, cells, session, reply);
  if (const OnCells* run = std::get_if<OnCells>(&command->run)) return (*run)(args, cells, reply);
  if (const Local* run = std::get_if<Local>(&command->run)) return (*run)(args, session, reply);
  const Join join = command->join;
  const size_t stride = command->stride(args);
  std::string nothing;
  Reply dropped(nothing, reply.protocol(), 0);
  int64_t present = 0;
  if (join == Join::kArray) reply.array(args.size());
  for (size_t i = 0; i < args.size(); i += stride) {
    Cell& cell = cells[args[i]];
    present += cell.present() ? 1 : 0;
    std::get<OnCell>(command->run)(args.from(i, stride), cell,
                                   join == Join::kNone || join == Join::kArray ? reply : dropped);
  }
  if (join == Join::kCount) reply.integer(present);
  if (join == Join::kOk) reply.ok();
}

}  // namespace tessera::gateway
