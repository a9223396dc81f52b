#include "gateway/command/collections.h"

#include <numeric>
#include <random>

#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

constexpr int64_t kMostRepeats = 1 << 20;

}  // namespace

Collection set_of(Args members) {
  Collection::Entries entries(members.size());
  for (size_t i = 0; i < members.size(); ++i) entries[i].first = members[i];
  return Collection::of(ValueType::kSet, entries);
}

Picks pick_at_random(const Collection& from, int64_t count) {
  thread_local std::mt19937_64 random(std::random_device{}());
  if (count < -INT64_MAX / 2) throw Refusal("ERR value is out of range");
  if (count >= 0 || from.size() == 0) {
    Picks all(from.size());
    std::iota(all.begin(), all.end(), 0);
    const size_t wanted = std::min<size_t>(std::max<int64_t>(count, 0), all.size());
    for (size_t i = 0; i < wanted; ++i) std::swap(all[i], all[i + random() % (all.size() - i)]);
    all.resize(wanted);
    return all;
  }
  if (-count > kMostRepeats) throw Refusal("ERR value is out of range: at most 1048576 picks may repeat");
  Picks picks(-count);
  for (uint32_t& pick : picks) pick = static_cast<uint32_t>(random() % from.size());
  return picks;
}

void scan_entries(Args args, Cell& cell, Reply& reply, ValueType type) {
  const ScanOptions options(type == ValueType::kHash ? ScanOptions::Of::kHash : ScanOptions::Of::kSet,
                            args.from(1));
  const Collection& all = cell.collection(type);
  Picks matches;
  for (uint32_t i = 0; i < all.size(); ++i) {
    if (glob_matches(options.pattern, all[i].first)) matches.push_back(i);
  }
  const bool with_values = type == ValueType::kHash && options.with_values;
  reply.array(2);
  reply.bulk("0");
  reply.array(matches.size() * (with_values ? 2 : 1));
  for (const uint32_t match : matches) {
    reply.bulk(all[match].first);
    if (with_values) reply.bulk(all[match].second);
  }
}

}  // namespace tessera::gateway
