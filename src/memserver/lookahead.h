// Runs ahead of the verbs of a message and prefetches their addresses. They are scattered over far more
// memory than any cache holds, and this lets their misses overlap. It changes no result.
#pragma once

#include <algorithm>

#include "memserver/region.h"
#include "verbs/wire.h"

namespace tessera::memserver {

class Lookahead {
 public:
  Lookahead(Bytes verbs, const Region& region) : verbs_(verbs), region_(region) {
    // One line of each brings in its page's entry too, and leaves the caches room for the verbs in hand.
    wire::VerbHeader header;
    for (int i = 0; i < kFirstLines && take(verbs, header); ++i) {
      if (header.offset < region_.size()) region_.prefetch(header.offset);
    }
    for (int i = 0; i < kLeadVerbs; ++i) advance();
  }

  void advance() {
    wire::VerbHeader header;
    if (!take(verbs_, header)) return;
    const uint64_t offset = header.offset;
    const uint64_t end = std::min(offset + std::min<uint64_t>(header.length, kMostBytes), region_.size());
    for (uint64_t at = offset - (offset % kLineBytes); at < end; at += kLineBytes)
      header.verb == wire::Verb::kRead ? region_.prefetch(at) : region_.prefetch_to_change(at);
  }

 private:
  static constexpr int kFirstLines = 512;
  static constexpr int kLeadVerbs = 16;
  static constexpr uint64_t kLineBytes = 64;
  static constexpr uint64_t kMostBytes = 2 * kKiB;  // The processor follows a longer run by itself.

  static bool take(Bytes& verbs, wire::VerbHeader& header) {
    if (verbs.size() < sizeof header) return false;
    header = load<wire::VerbHeader>(verbs.data());
    size_t body_bytes = 0;
    if (header.verb == wire::Verb::kWrite) body_bytes = header.length;
    if (header.verb == wire::Verb::kCas) body_bytes = 2 * kWordBytes;
    verbs.remove_prefix(std::min(verbs.size(), sizeof header + body_bytes));
    return true;
  }

  Bytes verbs_;
  Region region_;
};

}  // namespace tessera::memserver
