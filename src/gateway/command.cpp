#include "gateway/command.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <unordered_map>

#include "gateway/text.h"

namespace tessera::gateway {

int64_t unix_ms() {
  const auto since_epoch = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(since_epoch).count();
}

void Cell::load(const tessera_item& item) {
  present_ = was_present_ = item.present != 0;
  changed_ = was_set_ = false;
  value_ = present_ ? view_of(item.value) : Bytes();
  expires_at_ms_ = present_ ? item.expires_at_ms : 0;
  now_ms_ = 0;
}

int64_t Cell::now_ms() {
  if (now_ms_ == 0) now_ms_ = unix_ms();
  return now_ms_;
}

void Cell::load(const tessera_result& of_get) {
  load(tessera_item{.present = of_get.status == TESSERA_OK ? 1 : 0,
                    .value = of_get.value,
                    .expires_at_ms = of_get.expires_at_ms});
}

tessera_action Cell::store(tessera_item& item) const {
  if (!changed_) return TESSERA_KEEP;
  if (!present_ && was_present_) return TESSERA_REMOVE;
  if (!present_ && !was_set_) return TESSERA_KEEP;
  item.value = c_bytes(value_);
  // A key that was created and removed again is written as expired, which ends others' watches of it.
  item.expires_at_ms = present_ ? expires_at_ms_ : 1;
  return TESSERA_WRITE;
}

void Cell::point_at(Bytes value) {
  value_ = value;
  present_ = changed_ = was_set_ = true;
}

void Cell::assign(std::string value) {
  owned_ = std::move(value);
  point_at(owned_);
}

void Cell::expire_at(int64_t when_ms) {
  expires_at_ms_ = when_ms;
  changed_ = true;
  if (when_ms <= now_ms()) remove();
}

void Cell::persist() {
  changed_ |= expires_at_ms_ != 0;
  expires_at_ms_ = 0;
}

void Cell::remove() {
  present_ = false;
  changed_ = true;
  value_ = {};
  expires_at_ms_ = 0;
}

size_t Command::stride(Args args) const {
  if (join == Join::kNone) return args.size();
  return join == Join::kOk ? 2 : 1;
}

const std::vector<const Command*>& all_commands() {
  static const auto all = [] {
    std::vector<const Command*> commands;
    for (const auto family : {string_commands(), expiry_commands(), keyspace_commands(),
                              transaction_commands(), handshake_commands()}) {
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
  const auto count = static_cast<int64_t>(words.size());
  if (command->arity < 0 ? count < -command->arity : count != command->arity)
    throw wrong_arity(command->name);
  if (command->on_cell() != nullptr) {
    const Args args = words.from(1);
    const size_t stride = command->stride(args);
    if (args.size() % stride != 0) throw wrong_arity(command->name);
    for (size_t i = 0; i < args.size(); i += stride) check_key(args[i]);
  }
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

int64_t integer_argument(Bytes word) {
  const std::optional<int64_t> value = parse_integer(word);
  if (!value) throw Refusal("ERR value is not an integer or out of range");
  return *value;
}

void apply(const Command& command, Args args, Cell& cell, Reply& reply) {
  try {
    command.on_cell()(args, cell, reply);
  } catch (const Refusal& refusal) {
    reply.error(refusal.what());
  }
}

}  // namespace tessera::gateway
