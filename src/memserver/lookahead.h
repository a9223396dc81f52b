// Runs ahead of the verbs of a message and prefetches their bytes. They are scattered over far more memory
// than any cache holds, and this lets their misses overlap. It changes no result.
//
// It fetches one line for each that is moved. A burst would stall the processor until its misses had ended,
// and memory would then stand idle while the lines were copied. See journal/cpu-time.md.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "memserver/region.h"
#include "verbs/wire.h"

namespace tessera::memserver {

struct Variant { int lead, read, write, first; };
constexpr Variant kVariants[] = {{0,0,0,0},{64,2,2,0},{64,3,9,0},{64,2,9,0},{64,2,2,512},{64,3,9,512},{160,2,2,0},{24,3,9,0},{160,3,9,0},{32,2,2,0}};
inline thread_local int kLeadLines, kReadHint, kWriteHint, kFirst;
class Burst {
 public:
  Burst(Bytes verbs, const Region& region) : verbs_(verbs), region_(region) {
    // One line of each brings in its page's entry too, and leaves the caches room for the verbs in hand.
    wire::VerbHeader header;
    for (int i = 0; i < kFirstLines && take(verbs, header); ++i) {
      if (header.offset < region_.size()) __builtin_prefetch(region_.address(header.offset));
    }
    for (int i = 0; i < kLeadVerbs; ++i) advance();
  }

  void advance() {
    wire::VerbHeader header;
    if (!take(verbs_, header)) return;
    const uint64_t offset = header.offset;
    const uint64_t end = std::min(offset + std::min<uint64_t>(header.length, kMostBytes), region_.size());
    for (uint64_t at = offset - (offset % kLineBytes); at < end; at += kLineBytes)
      header.verb == wire::Verb::kRead ? __builtin_prefetch(region_.address(at)) : __builtin_prefetch(region_.address(at), 1);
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

class Lookahead {
 public:
  Lookahead() = default;
  // `verbs` follow the run, which may be empty.
  Lookahead(const Region& region, Run run, Bytes verbs) : region_(&region), verbs_(verbs) {
    wire::VerbHeader header;
    for (int i = 0; i < kFirst && take(verbs, header); ++i) {
      if (header.offset < region.size()) __builtin_prefetch(region.address(header.offset), 0, 2);
    }
    if (run.left > 0) aim_at(run);
    for (int i = 0; i < kLeadLines && (steps_ > 0 || !verbs_.empty()); ++i) step();
  }

  // Call it once for each verb, and once more for each whole line that the verb moves.
  [[gnu::always_inline]] void step() {
    if (steps_ == 0 && !aim_at_next()) return;
    fetch(at_);
    at_ += kLineBytes;
    --steps_;
  }

 private:
  [[gnu::always_inline]] void fetch(const char* at) const {
    if (hint_ == 2) __builtin_prefetch(at, 0, 2);
    else if (hint_ == 3) __builtin_prefetch(at, 0, 3);
    else __builtin_prefetch(at, 1);
  }
  void aim_at(Run run) {
    hint_ = run.writing ? kWriteHint : kReadHint;
    at_ = region_->address(run.offset);
    steps_ = (run.left / kLineBytes) + 1;
    if (run.left <= 4096) fetch(at_ + run.left - 1);
  }

  bool aim_at_next() {
    wire::VerbHeader header;
    if (!take(verbs_, header)) return false;
    if (header.length == 0 || header.offset + header.length > region_->size()) return false;
    aim_at({.writing = header.verb != wire::Verb::kRead, .offset = header.offset, .left = header.length});
    return true;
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
  const char* at_ = nullptr;
  uint64_t steps_ = 0;
  int hint_ = 0;
};

}  // namespace tessera::memserver
