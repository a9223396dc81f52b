// Runs ahead of the verbs of a message and prefetches their bytes. They are scattered over far more memory
// than any cache holds, and this lets their misses overlap. It changes no result.
//
// It fetches one line for each that is moved. A burst would stall the processor until its misses had ended,
// and memory would then stand idle while the lines were copied. See journal/cpu-time.md.
#pragma once

#include <algorithm>

#include "memserver/region.h"
#include "verbs/wire.h"

namespace tessera::memserver {

class Lookahead {
 public:
  Lookahead() = default;
  // `verbs` follow the run, which may be empty.
  Lookahead(const Region& region, Run run, Bytes verbs) : region_(&region), verbs_(verbs) {
    // One line of each brings in its page's entry too, and leaves the caches room for the verbs in hand.
    wire::VerbHeader header;
    for (int i = 0; i < kFirstLines && take(verbs, header); ++i) {
      if (header.offset < region.size()) region.prefetch(header.offset);
    }
    aim_at(run.offset, run.left);
    for (int i = 0; i < kLeadLines && (steps_ > 0 || !verbs_.empty()); ++i) step();
  }

  // Call it once for each verb, and once more for each line's worth of bytes that the verb moves.
  [[gnu::always_inline]] void step() {
    if (steps_ == 0) aim_at_next();
    if (steps_ == 0) return;
    region_->prefetch(at_);
    at_ += kLineBytes;
    --steps_;
  }

 private:
  static constexpr int kFirstLines = 512;
  static constexpr int kLeadLines = 64;

  void aim_at(uint64_t offset, uint64_t length) {
    if (length == 0 || offset + length > region_->size()) return;
    at_ = offset;
    steps_ = (length / kLineBytes) + 1;
    region_->prefetch(offset + length - 1);  // The steps may fall one line short.
  }

  void aim_at_next() {
    if (wire::VerbHeader header; take(verbs_, header)) aim_at(header.offset, header.length);
  }

  static bool take(Bytes& verbs, wire::VerbHeader& header) {
    if (verbs.size() < sizeof header) return false;
    header = load<wire::VerbHeader>(verbs.data());
    size_t body_bytes = 0;
    if (header.verb == wire::Verb::kWrite) body_bytes = header.length;
    if (header.verb == wire::Verb::kCas) body_bytes = 2 * kWordBytes;
    verbs.remove_prefix(std::min(verbs.size(), sizeof header + body_bytes));
    return true;
  }

  const Region* region_ = nullptr;
  Bytes verbs_;
  uint64_t at_ = 0;
  uint64_t steps_ = 0;
};

}  // namespace tessera::memserver
