// The server's memory, and what the verbs do to it. Each connection has its own copy of this object, and any
// number of those may be used at once.
//
// This file keeps the first three guarantees of verbs/wire.h. Every access is an atomic one of a whole word,
// and fences stand between one call and the next.
#pragma once

#include <atomic>
#include <utility>

#include "base/bytes.h"

namespace tessera::memserver {

constexpr uint64_t kLineBytes = 64;

// The part of a READ or WRITE that is still to move.
struct Run {
  bool writing = false;
  uint64_t offset = 0;
  uint64_t left = 0;
};

class Region {
 public:
  // The bytes must be aligned to a word, and be whole words.
  explicit Region(MutableBytes bytes) : words_(reinterpret_cast<Bits*>(bytes.data())), size_(bytes.size()) {}

  uint64_t size() const { return size_; }
  // Into the second level of cache, which can wait for more lines at once than the first.
  void prefetch(uint64_t offset) const { __builtin_prefetch(reinterpret_cast<char*>(words_) + offset, 0, 2); }

  // These two call `on_line` for each line's worth of bytes. A read may overwrite the 15 bytes behind `into`.
  [[gnu::always_inline]] void read(uint64_t offset, MutableBytes into, auto on_line) {
    finish_writes();
    const Bits* word = &words_[offset / kWordBytes];
    char* to = into.data();
    char* const end = to + into.size();
    if (const size_t skip = offset % kWordBytes; skip != 0 && to < end) {
      store(to, get(word++) >> (8 * skip));
      to += kWordBytes - skip;
    }
    while (end - to >= ptrdiff_t{kLineBytes}) {
      on_line();
      for (size_t i = 0; i < kLineWords; ++i, to += kWordBytes) store(to, get(word++));
    }
    for (; to < end; to += kWordBytes) store(to, get(word++));
    std::atomic_thread_fence(std::memory_order_acquire);
  }

  [[gnu::always_inline]] void write(uint64_t offset, Bytes bytes, auto on_line) {
    std::atomic_thread_fence(std::memory_order_release);
    Bits* word = &words_[offset / kWordBytes];
    if (const size_t skip = offset % kWordBytes; skip != 0 && !bytes.empty()) {
      const Bytes part = bytes.substr(0, kWordBytes - skip);
      put_part(word++, skip, part);
      bytes.remove_prefix(part.size());
    }
    const auto put_word = [&] {
      __atomic_store_n(word++, load<Bits>(bytes.data()), __ATOMIC_RELAXED);
      bytes.remove_prefix(kWordBytes);
    };
    while (bytes.size() >= kLineBytes) {
      on_line();
      for (size_t i = 0; i < kLineWords; ++i) put_word();
    }
    while (bytes.size() >= kWordBytes) put_word();
    if (!bytes.empty()) put_part(word, 0, bytes);
    writes_unfinished_ = true;
  }

  // Waits until the stores of earlier WRITEs have left the processor's store buffer. Otherwise a later READ
  // could run ahead of them. A run of WRITEs waits only once, so that their cache misses overlap.
  void finish_writes() {
    if (!std::exchange(writes_unfinished_, false)) return;
#ifdef __x86_64__
    // Any locked instruction is a full fence. Clang 19 would use MFENCE, which takes longer.
    asm volatile("lock orl $0, -64(%%rsp)" ::: "memory", "cc");
#else
    std::atomic_thread_fence(std::memory_order_seq_cst);
#endif
  }

  // Returns the word before the swap. `offset` is aligned.
  Word compare_and_swap(uint64_t offset, Word expected, Word desired) {
    auto before = std::bit_cast<Bits>(expected);
    fence_around_swap();
    __atomic_compare_exchange_n(&words_[offset / kWordBytes], &before, std::bit_cast<Bits>(desired), false,
                                __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    fence_around_swap();
    return std::bit_cast<Word>(before);
  }

 private:
  using Bits [[gnu::may_alias]] = unsigned __int128;

  static constexpr size_t kLineWords = kLineBytes / kWordBytes;

  static Bits get(const Bits* word) { return __atomic_load_n(word, __ATOMIC_RELAXED); }

  void fence_around_swap() {
#ifndef __x86_64__  // There the instruction is a fence itself.
    std::atomic_thread_fence(std::memory_order_seq_cst);
#endif
    writes_unfinished_ = false;
  }

  // Another connection may be writing the rest of the word.
  static void put_part(Bits* word, size_t skip, Bytes part) {
    Bits bytes = 0;
    std::memcpy(&bytes, part.data(), part.size());
    const Bits mask = ((Bits{1} << (8 * part.size())) - 1) << (8 * skip);
    Bits before = get(word);
    while (!__atomic_compare_exchange_n(word, &before, (before & ~mask) | (bytes << (8 * skip)), true,
                                        __ATOMIC_RELAXED, __ATOMIC_RELAXED)) {
    }
  }

  Bits* words_;
  uint64_t size_;
  bool writes_unfinished_ = false;
};

}  // namespace tessera::memserver
