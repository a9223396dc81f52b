#include "collection/parking.h"

namespace tessera::collection {

void lay_over(Order order, Run lower, const Key& key, Bytes marked, RunWriter& writer) {
  const auto key_at = [&](size_t at) { return key_of(order, entry_of(lower[at])); };
  const size_t place = count_leading(lower.size(), [&](size_t at) { return key_at(at) < key; });
  const bool is_there = place < lower.size() && key_at(place) == key;
  if (is_there) writer.drop({place, place + 1});
  if (const auto mark = mark_for(marked, weight_of(marked) + (is_there ? weight_of(lower[place]) : 0)))
    writer.insert(place, {bytes_of(*mark), entry_of(marked)});
}

std::string Parking::park(tessera_type type, Bytes head) {
  std::string whole = unpark(type, head);
  stored_ = std::move(whole);
  PagedHead rest(stored_);
  changes_ = std::exchange(rest.changes, {});
  return rest.encode();
}

std::string Parking::unpark(tessera_type type, Bytes head) {
  if (empty()) return std::string(head);
  PagedHead joined(head);
  const std::array upper = std::exchange(joined.changes, changes_);
  std::string whole = joined.encode(head.size(), [&](size_t index, RunWriter& writer) {
    const Order order = order_of(type, index);
    for (size_t at = 0; at < upper[index].size(); ++at)
      lay_over(order, changes_[index], key_of(order, entry_of(upper[index][at])), upper[index][at], writer);
  });
  clear();
  return whole;
}

}  // namespace tessera::collection
