#include "gateway/command/footprint.h"

#include <algorithm>

namespace tessera::gateway {

void Footprint::clear() {
  parts_.clear();
  watch({}, {});
  request_id_ = {};
  writes_ = is_blind_ = is_independent_ = false;
}

Footprint Footprint::alone(Call call, int64_t now_ms) {
  const auto& [command, args] = call;
  Footprint footprint(call);
  tessera_request unused{};
  try {
    footprint.is_blind_ =
        command->blind != nullptr && command->blind(args.from(0, command->stride(args)), now_ms, unused);
  } catch (const CommandError&) {
    footprint.is_blind_ = false;
  }
  return footprint;
}

void Footprint::watch(Args keys, std::span<const tessera_version> versions) {
  watched_keys_ = keys;
  watched_versions_ = versions;
}

// A write that builds on a value may come again in any words, because those can depend on the value that its
// client has read, or on whether the gateway knows its script.
Footprint::Repeat Footprint::repeat(int64_t now_ms) const {
  const auto builds_on_a_value = [now_ms](const Part& part) {
    const auto& [command, args] = part.call;
    return part.keys.first_written() > 0 || command->has(Command::kAccumulates) ||
           command->has(Command::kClaims) ||
           (command->claims_with != nullptr && command->claims_with(args, now_ms));
  };
  if (!request_id_.empty()) return Repeat::kSameId;
  if (!watched_keys_.empty() || std::ranges::any_of(parts_, builds_on_a_value)) return Repeat::kNone;
  return is_blind_ ? Repeat::kAnyReplacement : Repeat::kSameCommands;
}

}  // namespace tessera::gateway
