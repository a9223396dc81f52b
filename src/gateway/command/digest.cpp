#include "gateway/command/digest.h"

#include <map>

#include "format/hash.h"
#include "format/own_request.h"
#include "gateway/script/cache.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

uint64_t chain(uint64_t digest, Bytes word) { return mix(digest + checksum(word)); }

uint64_t chain(uint64_t digest, Args words) {
  for (size_t i = 0; i < words.size(); ++i) digest = chain(digest, words[i]);
  return digest;
}

std::string name_of_script(const Call& call) {
  if (!call.command->name.starts_with("evalsha")) return sha1_of(call.args[0]);
  std::string sha1(call.args[0]);
  std::ranges::transform(sha1, sha1.begin(), to_lower);
  return sha1;
}

}  // namespace

uint64_t digest_of(const Footprint& footprint) {
  std::map<Bytes, uint64_t> by_key;
  for (const auto& [call, keys] : footprint.parts()) {
    const auto& [command, args] = call;
    if (!command->has(Command::kWrites) && !command->name.ends_with("publish")) continue;
    if (command->is_script()) {
      uint64_t& digest = by_key[keys.empty() ? Bytes() : keys[0]];
      digest = chain(chain(digest, name_of_script(call)), args.from(1));
      continue;
    }
    // A command that does the same to each of its keys counts as one for each.
    const bool is_on_each = command->join != Join::kNone || command->layout == Layout::kPairs;
    const size_t stride = is_on_each ? args.size() / keys.size() : args.size();
    for (size_t i = 0; i * stride < args.size(); ++i) {
      uint64_t& digest = by_key[keys.empty() ? args[0] : keys[i]];
      digest = chain(chain(digest, command->name), args.from(i * stride, stride));
    }
  }
  uint64_t sum = 0;
  for (const auto& [key, digest] : by_key) sum += digest;
  return std::max(sum, kStandsForAFunction + 1);
}

}  // namespace tessera::gateway
