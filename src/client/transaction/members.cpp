#include "client/transaction/members.h"

#include <algorithm>

namespace tessera {

Cause plan_join(Submission& request, Bytes members, uint64_t max_value_bytes, std::string& next) {
  constexpr size_t kLeastWorthPruning = 256;
  std::vector<Bytes> names = split_keys(members);
  std::ranges::sort(names);
  next = members;
  size_t count = names.size();
  for (const Bytes name : split_keys(request.value())) {
    if (std::ranges::binary_search(names, name)) continue;
    append_key(next, name);
    ++count;
  }
  if (count == names.size()) return kAbsent;
  request.result.counter =
      count >= kLeastWorthPruning && std::bit_width(count) > std::bit_width(names.size()) ? 1 : 0;
  if (next.size() > std::min<uint64_t>(TESSERA_MAX_GROUP_LIST_BYTES, max_value_bytes))
    return {TESSERA_INVALID, "the names of the group's keys would be over the limit of 1048576 bytes"};
  return {};
}

}  // namespace tessera
