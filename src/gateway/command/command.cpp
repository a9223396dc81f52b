#include "gateway/command/command.h"

#include <array>
#include <unordered_map>

#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

// The keys behind their number.
Args counted_keys(Args args) {
  const int64_t count = integer_argument(args[0]);
  if (count < 0) throw Refusal("ERR Number of keys can't be negative");
  if (std::cmp_greater(count, args.size() - 1))
    throw Refusal("ERR Number of keys can't be greater than number of args");
  return args.from(1, count);
}

// Commands that join their replies refuse no key.
void apply_to_each(const Command& command, Args args, Cells& cells, Reply& reply) {
  const size_t stride = command.stride(args);
  std::string nothing;
  Reply dropped(nothing, reply.protocol(), 0);
  int64_t present = 0;
  if (command.join == Join::kArray) reply.array(args.size());
  for (size_t i = 0; i < args.size(); i += stride) {
    Cell& cell = cells[args[i]];
    present += cell.present() ? 1 : 0;
    apply(command, args.from(i, stride), cell, command.join <= Join::kArray ? reply : dropped);
  }
  if (command.join == Join::kCount) reply.integer(present);
  if (command.join == Join::kOk) reply.ok();
}

}  // namespace

size_t Command::stride(Args args) const {
  if (join == Join::kNone) return args.size();
  return join == Join::kOk ? 2 : 1;
}

KeyList keys_of(const Command& command, Args args) {
  switch (command.keys) {
    case Keys::kNone:
      break;
    case Keys::kFirst:
      return {args.from(0, 1)};
    case Keys::kFirstTwo:
      return {args.from(0, 2)};
    case Keys::kAll:
      return {args};
    case Keys::kPairs:
      if (args.size() % 2 != 0) throw wrong_arity(command.name);
      return {args, 2};
    case Keys::kCounted:
      if (parse_integer(args[0]).value_or(0) <= 0) throw Refusal("ERR numkeys should be greater than 0");
      return {counted_keys(args)};
    case Keys::kAfterScript:
      return {counted_keys(args.from(1))};
  }
  return {};
}

const std::vector<const Command*>& all_commands() {
  static const auto all = [] {
    std::vector<const Command*> commands;
    for (const auto family :
         {string_commands(), hash_commands(), set_commands(), generic_commands(), expiry_commands(),
          keyspace_commands(), multi_commands(), script_commands(), once_commands(), handshake_commands()}) {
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
  const KeyList keys = keys_of(*command, words.from(1));
  for (size_t i = 0; i < keys.size(); ++i) check_key(keys[i]);
  if (keys.size() > kMaxAtomicKeys && command->join == Join::kNone) throw Refusal(kTooManyKeys);
  return *command;
}

void check_key(Bytes key) {
  if (key.size() > TESSERA_MAX_KEY_BYTES) {
    throw Refusal("ERR a key may have at most " + std::to_string(TESSERA_MAX_KEY_BYTES) + " bytes");
  }
}

Refusal wrong_arity(Bytes name) {
  return Refusal{"ERR wrong number of arguments for '" + std::string(name) + "' command"};
}

Refusal unknown_subcommand(Bytes command, Args args) {
  return Refusal{"ERR unknown subcommand or wrong number of arguments for '" + std::string(command) + "|" +
                 excerpt(args[0]) + "'"};
}

int64_t integer_argument(Bytes word) {
  const std::optional<int64_t> value = parse_integer(word);
  if (!value) throw Refusal("ERR value is not an integer or out of range");
  return *value;
}

void apply(const Command& command, Args args, Cell& cell, Reply& reply) {
  try {
    std::get<OnCell>(command.run)(args, cell, reply);
  } catch (const Refusal& refusal) {
    reply.error(refusal.what());
  }
}

void apply_whole(const Command& command, Args args, Cells& cells, Session& session, Reply& reply) {
  if (std::holds_alternative<OnCell>(command.run)) return apply_to_each(command, args, cells, reply);
  try {
    if (const OnCells* run = std::get_if<OnCells>(&command.run)) return (*run)(args, cells, reply);
    if (command.is_script()) return std::get<Script>(command.run)(args, cells, session, reply);
    std::get<Local>(command.run)(args, session, reply);
  } catch (const Refusal& refusal) {
    if (command.is_script()) cells.leave_undecided();
    reply.error(refusal.what());
  }
}

}  // namespace tessera::gateway
