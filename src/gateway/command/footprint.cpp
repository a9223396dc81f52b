#include "gateway/command/footprint.h"

#include <algorithm>

#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

bool builds_on_a_value(const Footprint::Part& part) {
  const auto& [command, args] = part.call;
  for (size_t i = 2; command->name == "set" && i < args.size(); ++i) {
    for (const Bytes option : {"ifeq", "ifne", "nx", "get"}) {
      if (is(args[i], option)) return true;
    }
  }
  return part.keys.first_written() > 0 || command->has(Command::kAccumulates) ||
         command->has(Command::kClaims);
}

}  // namespace

void Footprint::clear() {
  parts_.clear();
  watch({}, {});
  request_id_ = {};
  writes_ = is_blind_ = false;
}

void Footprint::watch(Args keys, std::span<const tessera_version> versions) {
  watched_keys_ = keys;
  watched_versions_ = versions;
}

// A write that builds on a value may come again in any words, because those can depend on the value that its
// client has read, or on whether the gateway knows its script.
Footprint::Repeat Footprint::repeat() const {
  if (!request_id_.empty()) return Repeat::kSameId;
  if (!watched_keys_.empty() || std::ranges::any_of(parts_, builds_on_a_value)) return Repeat::kNone;
  return is_blind_ ? Repeat::kAnyReplacement : Repeat::kSameCommands;
}

}  // namespace tessera::gateway
