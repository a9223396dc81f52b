#include "collection/entries.h"

namespace tessera::collection {

Entries::Entries(tessera_type type, Bytes head, Shelf shelf) : type_(type), shelf_(shelf) {
  if (is_paged(head)) {
    paged_.emplace(head);
  } else if (!head.empty()) {
    whole_ = run_in(head);
  }
}

EntryList Entries::without_labels(EntryList entries) const {
  if (type_ != TESSERA_LIST) return entries;
  for (Bytes& entry : entries) entry.remove_prefix(stub_of(Order::kLabel, entry).size());
  return entries;
}

const EntryList& Entries::paged_slice(Span span) const {
  if (span.first != sliced_from_ || span.size() != sliced_.size()) sliced_ = index(0).slice(span);
  sliced_from_ = span.first;
  return sliced_;
}

EntryList Entries::slice(Span span) const {
  if (paged_) return without_labels(paged_slice(span));
  EntryList entries(span.size());
  for (size_t i = 0; i < span.size(); ++i) entries[i] = whole_[span.first + i];
  return entries;
}

EntryList Entries::pick(std::span<const size_t> positions) const {
  if (paged_) return without_labels(index(0).pick(positions));
  EntryList entries;
  for (const size_t position : positions) entries.push_back(whole_[position]);
  return entries;
}

size_t Entries::place_of_name(Bytes name) const {
  return count_leading(whole_.size(), [&](size_t at) { return name_of(type_, whole_[at]) < name; });
}

size_t Entries::place_of(Bytes entry) const {
  return type_ == TESSERA_SORTED_SET ? count_before(key_of(Order::kScore, entry))
                                     : place_of_name(name_of(type_, entry));
}

size_t Entries::count_before(const Key& key, bool through) const {
  if (paged_) return index(0).count_before(key, through);
  return count_leading(whole_.size(), [&](size_t at) {
    const Key other = key_of(Order::kScore, whole_[at]);
    return through ? other <= key : other < key;
  });
}

Findings Entries::find(const EntryList& names) const {
  if (paged_) return by_name().find(names);
  if (type_ == TESSERA_SORTED_SET) return find_members(names);
  Findings findings;
  for (const Bytes name : names) {
    const size_t place = place_of_name(name);
    const bool is_there = place < whole_.size() && name_of(type_, whole_[place]) == name;
    findings.push_back(is_there ? std::optional(whole_[place]) : std::nullopt);
  }
  return findings;
}

// A whole sorted set has no order by member. It takes one pass, however many they are.
Findings Entries::find_members(const EntryList& members) const {
  Findings findings(members.size());
  if (members.size() == 1) {
    // Members tend to share their first bytes, so the last spares most comparisons.
    const Bytes wanted = members.front();
    for (size_t rank = 0; rank < whole_.size(); ++rank) {
      const Bytes member = scored(whole_[rank]).member;
      if (member.size() == wanted.size() && (wanted.empty() || member.back() == wanted.back()) &&
          member == wanted)
        return {whole_[rank]};
    }
    return findings;
  }
  using Asked = std::pair<Bytes, size_t>;
  std::vector<Asked> asked;
  asked.reserve(members.size());
  for (const Bytes member : members) asked.emplace_back(member, asked.size());
  std::ranges::sort(asked);
  for (size_t rank = 0; rank < whole_.size(); ++rank) {
    for (const Asked& each : std::ranges::equal_range(asked, scored(whole_[rank]).member, {}, &Asked::first))
      findings[each.second] = whole_[rank];
  }
  return findings;
}

EntryList Entries::scan(uint64_t& cursor, size_t count) const {
  const uint64_t first = std::min(std::exchange(cursor, 0), kNameNumbers);
  if (!paged_) return all();
  const uint64_t end = count >= size() ? kNameNumbers : first + ((kNameNumbers / size() + 1) * count);
  if (end < kNameNumbers) cursor = end;
  return by_name().between(first, end);
}

std::string Entries::copy_to(Bytes target) const {
  PagedHead paged = paged_.value_or(PagedHead());
  uint64_t bytes = paged.change_bytes();
  for (const Level& level : paged.levels) bytes += level.bytes;
  if (LevelCopies* copies = shelf_.cache->copies(); copies != nullptr && bytes > kMaxHeadBytes) {
    bool has_all = true;
    for (Level& level : paged.levels) {
      auto copy = std::ranges::find_if(
          *copies, [&](const LevelCopy& each) { return each.level.id == level.id && each.target == target; });
      if (copy == copies->end())
        copy = copies->insert(copy, {std::string(shelf_.name), std::string(target), level});
      has_all = has_all && copy->id;
      level.id = copy->id.value_or(Word{});
    }
    paged.claims.clear();
    // The refusal stands only if the target may have no pages.
    if (!has_all) refuse_size();
    return paged.encode();
  }
  EntryList entries = all();
  if (type_ == TESSERA_HASH || type_ == TESSERA_SET)
    std::ranges::sort(entries, {}, [this](Bytes entry) { return name_of(type_, entry); });
  WholeHead head;
  for (const Bytes entry : entries) head.add({entry});
  return std::move(head).finish();
}

}  // namespace tessera::collection
