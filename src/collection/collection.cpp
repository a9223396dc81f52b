#include "collection/collection.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tessera {
namespace {

using Length = uint32_t;

std::optional<Bytes> take_string(Bytes& rest) {
  if (rest.size() < sizeof(Length)) return std::nullopt;
  const size_t size = load<Length>(rest.data());
  rest.remove_prefix(sizeof(Length));
  if (rest.size() < size) return std::nullopt;
  const Bytes string = rest.substr(0, size);
  rest.remove_prefix(size);
  return string;
}

void add_string(std::string& out, Bytes string) {
  out.append(bytes_of(static_cast<Length>(string.size()))).append(string);
}

std::optional<Collection::Entry> take_entry(ValueType type, Bytes& rest) {
  const std::optional<Bytes> name = take_string(rest);
  const std::optional<Bytes> content = type == ValueType::kHash ? take_string(rest) : Bytes();
  if (!name || !content) return std::nullopt;
  return Collection::Entry{*name, *content};
}

}  // namespace

Collection Collection::of(ValueType type, const Entries& entries) {
  std::vector<uint32_t> order(entries.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](uint32_t index) { return std::pair(entries[index].first, index); });
  Collection collection(type);
  for (size_t i = 0; i < entries.size(); ++i) {
    const auto& [name, value] = entries[order[i]];
    if (i + 1 < entries.size() && entries[order[i + 1]].first == name) continue;
    collection.starts_.push_back(static_cast<uint32_t>(collection.owned_.size()));
    add_string(collection.owned_, name);
    if (type == ValueType::kHash) add_string(collection.owned_, value);
  }
  return collection;
}

std::optional<Collection> Collection::decode(ValueType type, Bytes value) {
  Collection collection(type);
  collection.borrowed_ = value;
  bool sorted = true;
  std::optional<Bytes> previous;
  for (Bytes rest = value; !rest.empty();) {
    collection.starts_.push_back(static_cast<uint32_t>(value.size() - rest.size()));
    const std::optional<Entry> entry = take_entry(type, rest);
    if (!entry) return std::nullopt;
    sorted = sorted && previous < entry->first;
    previous = entry->first;
  }
  if (sorted) return collection;
  Entries entries;
  entries.reserve(collection.size());
  for (const Entry entry : collection) entries.push_back(entry);
  return of(type, entries);
}

size_t Collection::encoded_bytes_with(const Collection& more) const {
  size_t bytes = encoded().size() + more.encoded().size();
  for (const auto& [name, value] : more) {
    if (const size_t index = place_of(name); has_at(index, name)) bytes -= bytes_of_entry(index).size();
  }
  return bytes;
}

Collection::Entry Collection::operator[](size_t index) const {
  Bytes rest = encoded().substr(starts_[index]);
  return take_entry(type_, rest).value_or(Entry());
}

std::optional<Bytes> Collection::find(Bytes name) const {
  const size_t index = place_of(name);
  return has_at(index, name) ? std::optional((*this)[index].second) : std::nullopt;
}

size_t Collection::keep_only(const Collection& names) {
  Collection result(type_);
  for (size_t i = 0; i < size(); ++i) {
    if (names.find((*this)[i].first)) result.append(*this, i, i + 1);
  }
  const size_t before = size();
  *this = std::move(result);
  return before - size();
}

size_t Collection::combine(const Collection& other, Combination how) {
  const size_t before = size();
  // A pipeline often changes one large collection many times, an entry at a time.
  if (other.size() == 1) {
    const size_t index = place_of(other[0].first);
    replace(index, has_at(index, other[0].first) ? 1 : 0,
            how == Combination::kPut ? other.encoded() : Bytes());
  } else {
    Collection result(type_);
    result.owned_.reserve(encoded().size() + (how == Combination::kPut ? other.encoded().size() : 0));
    size_t next = 0;
    for (size_t i = 0; i < other.size(); ++i) {
      const size_t index = place_of(other[i].first);
      result.append(*this, next, index);
      next = index + (has_at(index, other[i].first) ? 1 : 0);
      if (how == Combination::kPut) result.append(other, i, i + 1);
    }
    result.append(*this, next, size());
    *this = std::move(result);
  }
  return std::max(before, size()) - std::min(before, size());
}

void Collection::replace(size_t index, size_t count, Bytes with) {
  const size_t start = start_of(index);
  const size_t old_bytes = start_of(index + count) - start;
  if (!borrowed_.empty()) {
    owned_.reserve(borrowed_.size() + with.size());
    owned_ = std::exchange(borrowed_, {});
  }
  owned_.replace(start, old_bytes, with);
  const auto place = starts_.begin() + static_cast<ptrdiff_t>(index);
  const auto behind = place + static_cast<ptrdiff_t>(count);
  const auto shift = static_cast<uint32_t>(with.size() - old_bytes);
  std::for_each(behind, starts_.end(), [shift](uint32_t& later) { later += shift; });
  if (with.empty()) {
    starts_.erase(place, behind);
  } else if (count == 0) {
    starts_.insert(place, static_cast<uint32_t>(start));
  }
}

void Collection::append(const Collection& from, size_t first, size_t last) {
  const size_t start = from.start_of(first);
  for (size_t i = first; i < last; ++i)
    starts_.push_back(static_cast<uint32_t>(owned_.size() + from.starts_[i] - start));
  owned_.append(from.encoded().substr(start, from.start_of(last) - start));
}

size_t Collection::place_of(Bytes name) const {
  const auto name_at = [bytes = encoded()](uint32_t start) {
    return bytes.substr(start + sizeof(Length), load<Length>(bytes.data() + start));
  };
  return std::ranges::lower_bound(starts_, name, {}, name_at) - starts_.begin();
}

Bytes Collection::bytes_of_entry(size_t index) const {
  return encoded().substr(starts_[index], start_of(index + 1) - starts_[index]);
}

}  // namespace tessera
