// The entries of each type, and the orders in which a paged collection keeps them. Widths are in bytes.
//
//   hash        the field's length 4 | field | value
//   set         member
//   sorted set  score 8 | member
//   list        element. In pages a label comes first: number 8 | the fraction's length 2 | fraction
#pragma once

#include <compare>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "tessera/tessera.h"

namespace tessera::collection {

// ---- Entries ----

inline Bytes behind(Bytes bytes, size_t count) { return bytes.substr(std::min(count, bytes.size())); }

using FieldLength = uint32_t;
inline Bytes field_of(Bytes entry) {
  return entry.size() < sizeof(FieldLength)
             ? entry
             : entry.substr(sizeof(FieldLength), load<FieldLength>(entry.data()));
}
inline Bytes value_of(Bytes entry) { return {field_of(entry).end(), entry.end()}; }

struct Scored {
  double score = 0;
  Bytes member;

  friend auto operator<=>(const Scored&, const Scored&) = default;
};
inline Scored scored(Bytes entry) {
  if (entry.size() < sizeof(double)) return {};
  return {load<double>(entry.data()), entry.substr(sizeof(double))};
}

// Its field or its member.
inline Bytes name_of(tessera_type type, Bytes entry) {
  return type == TESSERA_HASH ? field_of(entry) : type == TESSERA_SORTED_SET ? scored(entry).member : entry;
}

// ---- Orders ----

// Pages are sorted by these. The numbers decide nearly all comparisons.
struct Key {
  uint64_t number = 0;
  Bytes rest;

  friend auto operator<=>(const Key&, const Key&) = default;
};

// Its values are stored.
enum class Order : uint8_t {
  // The number is a hash of the name. So a scan's cursor can name a place, whatever is added or removed.
  kField,
  kMember,
  kScoredMember,
  kScore,
  kLabel,
  kBranch,  // Of a page above the leaves. See Branch.
};

// Some Redis clients keep a cursor in a double.
constexpr uint64_t kNameNumbers = uint64_t{1} << 53;
uint64_t number_of_name(Bytes name);

inline uint64_t number_of_score(double score) {
  const auto bits = std::bit_cast<uint64_t>(score == 0 ? 0.0 : score);
  return (bits >> 63) != 0 ? ~bits : bits | (uint64_t{1} << 63);
}

// A collection has one index, whose positions are its ranks. A sorted set has a second, to find its members.
constexpr size_t kMostIndexes = 2;
constexpr size_t indexes_of(tessera_type type) { return type == TESSERA_SORTED_SET ? 2 : 1; }
constexpr Order order_of(tessera_type type, size_t index) {
  if (type == TESSERA_SORTED_SET) return index == 0 ? Order::kScore : Order::kScoredMember;
  return type == TESSERA_HASH ? Order::kField : type == TESSERA_SET ? Order::kMember : Order::kLabel;
}

// A child of a page. The rest of its first key follows.
struct Branch {
  uint64_t number;    // Of that key.
  uint64_t position;  // Of that entry in its tree.
  uint64_t page;
};

using FractionLength = uint16_t;
constexpr size_t kLabelBytes = sizeof(uint64_t) + sizeof(FractionLength);
// A list can grow from here in both directions for centuries.
constexpr uint64_t kMiddleLabel = uint64_t{1} << 63;
std::string label_of(Key key);
// Throws an Overrun if it would be too long.
std::string label_between(Key before, Key after);

inline Bytes rest_of(Order order, Bytes entry) {
  if (order == Order::kField) return field_of(entry);
  if (order == Order::kMember) return entry;
  if (order != Order::kLabel) return behind(entry, order == Order::kBranch ? sizeof(Branch) : sizeof(double));
  return entry.size() < kLabelBytes
             ? entry
             : entry.substr(kLabelBytes, load<FractionLength>(&entry[sizeof(uint64_t)]));
}

inline Key key_of(Order order, Bytes entry) {
  const Bytes rest = rest_of(order, entry);
  if (order < Order::kScore) return {number_of_name(rest), rest};
  if (order == Order::kScore) return {number_of_score(scored(entry).score), rest};
  return {entry.size() < sizeof(uint64_t) ? 0 : load<uint64_t>(entry.data()), rest};
}

// ---- Marks ----

// An index has layers: the head's changes, and then the levels from the newest to the oldest. In a layer an
// entry lies behind a byte that says what it does to those below. The newest layer that has a key decides,
// and the marks of all the layers' entries before a key add up to its rank.
enum class Mark : int8_t { kRemoves = -1, kReplaces = 0, kAdds = 1 };

inline Mark mark_of(Bytes marked) { return marked.empty() ? Mark::kReplaces : static_cast<Mark>(marked[0]); }
inline int weight_of(Bytes marked) { return static_cast<int>(mark_of(marked)); }
inline bool is_removal(Bytes marked) { return mark_of(marked) == Mark::kRemoves; }
inline Bytes entry_of(Bytes marked) { return behind(marked, sizeof(Mark)); }

// The mark with which the newest entry of a key stands for all, whose marks have that sum. There is none if
// they have added the key and removed it again.
inline std::optional<Mark> mark_for(Bytes newest, int weight) {
  if (is_removal(newest) && weight == 0) return std::nullopt;
  return static_cast<Mark>(weight);
}

// What a removal keeps of the entry.
inline Bytes stub_of(Order order, Bytes entry) { return {entry.begin(), rest_of(order, entry).end()}; }

}  // namespace tessera::collection
