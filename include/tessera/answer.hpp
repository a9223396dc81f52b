// Part of tessera.hpp: how requests end.
#ifndef TESSERA_ANSWER_HPP
#define TESSERA_ANSWER_HPP

#include <optional>

#include "tessera/request.hpp"

namespace tessera {
inline namespace v3 {

// How a write ended. There is no conversion to bool, which would hide the last two cases.
enum class [[nodiscard]] Outcome : std::uint8_t {
  kApplied,     // It took effect, once.
  kNotApplied,  // It did not take effect and never will.
  kUnknown,     // It may have taken effect, or may still. Repeat it only with a request id or a version.
  kSpent,  // A different write with its request id took effect, which may be an earlier try of its order.
};

constexpr Outcome outcome_of(std::uint32_t status) {
  if (status == TESSERA_OK) return Outcome::kApplied;
  if (status == TESSERA_SPENT) return Outcome::kSpent;
  return status == TESSERA_UNKNOWN ? Outcome::kUnknown : Outcome::kNotApplied;
}

// The results of one poll. They, and the bytes that they point at, last until the next poll or flush.
class Results {
 public:
  Results(const tessera_result* first, std::size_t count) : first_(first), count_(count) {}

  const tessera_result* begin() const { return first_; }
  const tessera_result* end() const { return first_ + count_; }
  const tessera_result& operator[](std::size_t index) const { return first_[index]; }
  std::size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }

 private:
  const tessera_result* first_;
  std::size_t count_;
};

struct ScanEntry {
  std::string key;
  std::string value;
  std::int64_t expires_at_ms = 0;
};

// The answer to a blocking call: a tessera_result that owns its bytes.
struct [[nodiscard]] Answer {
  tessera_status status = TESSERA_UNAVAILABLE;
  bool repeated = false;
  std::string value;
  tessera_version version{};
  std::int64_t expires_at_ms = 0;
  std::int64_t counter = 0;
  std::uint64_t cursor = 0;
  std::vector<ScanEntry> entries;
  std::string message;
  std::vector<Answer> steps;  // Of a transaction. See tessera_step_count.

  Answer() = default;
  explicit Answer(const tessera_result& result)
      : status(static_cast<tessera_status>(result.status)),
        repeated(result.repeated != 0),
        version(result.version),
        expires_at_ms(result.expires_at_ms),
        counter(result.counter),
        cursor(result.cursor),
        message(result.message) {
    if (const std::size_t count = result.entry_count != 0 ? tessera_step_count(&result) : 0; count != 0) {
      steps.reserve(count);
      while (steps.size() < count) steps.emplace_back(tessera_step_result(&result, steps.size()));
      return;
    }
    value = view_of(result.value);
    entries.reserve(result.entry_count);
    for (std::size_t i = 0; i < result.entry_count; ++i) {
      const tessera_entry& entry = result.entries[i];
      entries.push_back(
          {std::string(view_of(entry.key)), std::string(view_of(entry.value)), entry.expires_at_ms});
    }
  }

  Outcome outcome() const { return outcome_of(status); }
  // Of an increment. A repeat has none once the key has been written again.
  std::optional<std::int64_t> sum() const {
    if (status != TESSERA_OK || (repeated && version.slot == 0)) return std::nullopt;
    return counter;
  }
  // A get that is neither found nor absent has failed.
  bool found() const { return status == TESSERA_OK; }
  bool absent() const { return status == TESSERA_ABSENT; }
};

struct [[nodiscard]] TimeToLive {
  tessera_status status = TESSERA_UNAVAILABLE;
  // Empty unless the key is there and has an expiry.
  std::optional<std::chrono::milliseconds> left;
};

namespace internal {

// A result that outlives the poll that returned it. Moving it keeps its pointers valid.
class HeldResult {
 public:
  explicit HeldResult(const tessera_result& result)
      : raw_(result), entries_(result.entries, result.entries + result.entry_count) {
    copies_.reserve(2 + (2 * entries_.size()));
    const auto keep = [this](tessera_bytes& bytes) { bytes = c_bytes(copies_.emplace_back(view_of(bytes))); };
    for (tessera_entry& entry : entries_) {
      keep(entry.key);
      keep(entry.value);
    }
    keep(raw_.value);
    raw_.entries = entries_.data();
    raw_.message = copies_.emplace_back(result.message).c_str();
  }
  HeldResult(HeldResult&&) = default;

  const tessera_result& raw() const { return raw_; }

 private:
  tessera_result raw_;
  std::vector<tessera_entry> entries_;
  std::vector<std::string> copies_;
};

}  // namespace internal

}  // namespace v3
}  // namespace tessera

#endif
