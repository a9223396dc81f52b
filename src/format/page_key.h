// How the pages of large collections are stored. See "Collections" in docs/formats.md.
#pragma once

#include <optional>

#include "format/hidden_key.h"

namespace tessera {

inline std::string key_of_page(Bytes name, Word level, uint32_t number) {
  return hidden_key(Hidden::kPage, name, level, number);
}
constexpr bool is_page(Bytes key) { return is_hidden(key) && !is_ring(key); }
inline HiddenKeyTail tail_of(Bytes hidden) {
  HiddenKeyTail tail;
  hidden.copy(mutable_bytes_of(tail).data(), kHiddenKeyTailBytes, TESSERA_MAX_KEY_BYTES);
  return tail;
}

// It never comes. But its slot then says that the record has one, so keepers look at it now and then.
constexpr int64_t kPageExpiry = INT64_MAX;

// A restore writes the pages of a lost key under their former ids. A sweep from before the loss may still be
// deleting those, and the head may come from another machine. So they are spared for a day. Their expiry,
// which never comes either, says until when.
constexpr int64_t kSparedFromMs = int64_t{1} << 62;
constexpr int64_t expiry_of_restored_page(int64_t now_ms) {
  return kSparedFromMs + now_ms + (int64_t{24} * 3600 * 1000);
}
// The pages that a RENAME or a restore copies to new levels have no head to be claimed in. That is written
// within the first of these times or not at all, and they are spared for the second, unless a head is known
// to have dropped them.
constexpr int64_t kCommitCopiesWithinMs = 120'000;
constexpr int64_t kCopiesSparedMs = 300'000;
constexpr int64_t kCopiedFromMs = int64_t{1} << 61;
constexpr int64_t expiry_of_copied_page(int64_t now_ms) { return kCopiedFromMs + now_ms + kCopiesSparedMs; }

// `now_ms` is from before the head was read. `dropped` is set if a head is known to have named the page's
// level, to when the restore began that wrote that head. Neither that restore nor an earlier one will write
// it again.
constexpr bool is_spared(int64_t expires_at_ms, int64_t now_ms, std::optional<int64_t> dropped) {
  if (expires_at_ms < kSparedFromMs) return !dropped && expires_at_ms > kCopiedFromMs + now_ms;
  if (dropped && expires_at_ms <= expiry_of_restored_page(*dropped)) return false;
  return expires_at_ms != kPageExpiry && expires_at_ms > kSparedFromMs + now_ms;
}

}  // namespace tessera
