// Numbers that mean different things have different types, so that passing one for another does not compile.
//
// Each is an enum without values. It is stored, passed and printed as its integer, and it can be used as one,
// for instance to index an array. The other direction must be written out, as in `ShardId{3}`.
#pragma once

#include <concepts>
#include <cstdint>
#include <type_traits>

namespace tessera {

// A period in which a shard has the same copies and the same index. It rises with each change to them.
enum Epoch : uint32_t {};
// As much of an epoch as a record or an empty slot has room for. See `in_record`.
enum RecordEpoch : uint32_t {};
// One of the parts into which keys are divided by their hash.
enum ShardId : uint32_t {};
// Orders the states of one slot. Each write publishes a higher one.
enum SlotVersion : uint64_t {};
// Which slot of a shard's index.
enum SlotIndex : uint32_t {};

// The three kinds of address, from the outermost in. Each counts bytes.
//
// Where a slot says that its record is: in the shard's log, or in one of its segments. See format/segment.h.
enum RecordAddress : uint64_t {};
// A place in one copy of a shard, as if the copy were contiguous. See format/layout.h.
enum CopyOffset : uint64_t {};
// A place in one server's memory. Verbs take only this kind.
enum RegionOffset : uint64_t {};

template <class T, class... Kinds>
concept OneOf = (std::same_as<T, Kinds> || ...);
template <class T>
concept TypedNumber =
    OneOf<T, Epoch, RecordEpoch, ShardId, SlotVersion, SlotIndex, RecordAddress, CopyOffset, RegionOffset>;
// A count that can be added to a T without being cut short.
template <class Count, class T>
concept CountOf = std::integral<Count> && sizeof(Count) <= sizeof(T);

// Adding or subtracting a count keeps the type. The difference of two numbers of one type is a plain count.
template <TypedNumber T, CountOf<T> Count>
constexpr T operator+(T number, Count count) {
  return static_cast<T>(+number + count);
}
template <TypedNumber T, CountOf<T> Count>
constexpr T operator-(T number, Count count) {
  return static_cast<T>(+number - count);
}
template <TypedNumber T, CountOf<T> Count>
constexpr T& operator+=(T& number, Count count) {
  return number = number + count;
}
template <TypedNumber T>
constexpr T& operator++(T& number) {
  return number += 1;
}

// Numbers of two types cannot be compared or combined.
template <class A, class B>
concept Mismatched = TypedNumber<A> && TypedNumber<B> && !std::same_as<A, B>;
template <class A, Mismatched<A> B>
bool operator==(A, B) = delete;
template <class A, Mismatched<A> B>
void operator<=>(A, B) = delete;
template <class A, Mismatched<A> B>
void operator+(A, B) = delete;
template <class A, Mismatched<A> B>
void operator-(A, B) = delete;

// Tells the fmt library how to print them.
template <TypedNumber T>
constexpr std::underlying_type_t<T> format_as(T number) {
  return number;
}

}  // namespace tessera
