#include "backup/counters.h"

#include "backup/restore.h"
#include "backup/session.h"
#include "client/counter.h"
#include "client/request.h"
#include "format/counter_part.h"

namespace tessera::backup {
namespace {

bool is_a_part(const Entry& entry) {
  return !entry.absent && entry.type == TESSERA_STRING && counter_of(entry.key) &&
         CounterPart::decode(entry.value);
}

}  // namespace

std::optional<Bytes> counter_of(Bytes key) {
  return is_named_like_a_part(key) ? std::optional(key.substr(0, key.rfind('#'))) : std::nullopt;
}

bool OverwrittenCounters::Watch::next(Block& block) {
  const auto is_left_out = [&](const Entry& entry) {
    if (!is_a_part(entry)) return only_as_a_part_ && only_as_a_part_(entry.key);
    const std::scoped_lock held(counters_.mutex_);
    counters_.names_.emplace(counter_of(entry.key).value());
    counters_.parts_.emplace(entry.key);
    return false;
  };
  while (all_.next(block)) {
    std::erase_if(block.entries, is_left_out);
    if (!block.entries.empty()) return true;
  }
  return false;
}

void OverwrittenCounters::spare(Source& all) {
  for (Block block; all.next(block); check_interruption()) {
    for (const Entry& entry : block.entries) {
      if (is_a_part(entry)) parts_.emplace(entry.key);
    }
  }
}

uint64_t OverwrittenCounters::delete_other_parts(ClientSettings settings) const {
  if (empty()) return 0;
  std::vector<std::string> keys;
  sweep(settings, "", Sweep::kAllKeys, [&](Bytes key) {
    if (const auto counter = counter_of(key); counter && names_.contains(*counter)) keys.emplace_back(key);
    return false;
  });
  return delete_parts_among(std::move(settings), std::move(keys));
}

uint64_t OverwrittenCounters::delete_other_parts(ClientSettings settings, Bytes counter) const {
  return delete_parts_among(std::move(settings), Counters::parts_of(counter));
}

uint64_t OverwrittenCounters::delete_parts_among(ClientSettings settings,
                                                 std::vector<std::string> keys) const {
  std::erase_if(keys,
                [&](const std::string& key) { return key.size() > kMaxKeyBytes || parts_.contains(key); });
  std::vector<std::string> parts;
  const auto take = [&](size_t index, const tessera_result& found) {
    if (found.status == TESSERA_OK && CounterPart::decode(bytes(found.value))) parts.push_back(keys[index]);
  };
  settings.restores = true;
  Session(settings).get_all(keys, take);
  return parts.empty() ? 0 : delete_keys(settings, std::move(parts));
}

}  // namespace tessera::backup
