// The bytes that wait to be sent on a stream.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "verbs/env.h"

namespace tessera {

// For an array that is being appended to. A store that misses the cache holds up all that follow it.
inline void prefetch_beyond(const void* end) { __builtin_prefetch(static_cast<const char*>(end) + 256, 1); }

class Outbox {
 public:
  bool empty() const { return copied_.size() == 0; }
  // With any that have been sent since it was last empty.
  size_t size() const { return copied_.size() + borrowed_bytes_; }

  // Copied bytes keep their positions until all have been sent.
  size_t position() const { return copied_.size(); }
  char* at(size_t position) { return copied_.extend(0) - (copied_.size() - position); }

  char* extend(size_t bytes) { return copied_.extend(bytes); }
  void copy(Bytes bytes) { copied_.append(bytes); }
  // Long runs are sent from where they lie, and so must last until then, or lie in `owner`. They must follow
  // copied bytes.
  void copy_or_borrow(Bytes bytes, const Buffer& owner = {});

  // One call on the stream. Sets `blocked` if that took less than it was given.
  Transfer send_some(Stream& stream, bool& blocked);
  void clear();

 private:
  struct Borrowed {
    size_t position;  // In the copied bytes.
    Bytes bytes;
    Buffer owner;
  };

  Transfer send_pieces(Stream& stream, bool& blocked);

  ByteRun copied_;
  size_t sent_ = 0;
  PooledVector<Borrowed> borrowed_;
  size_t next_borrowed_ = 0;
  size_t borrowed_bytes_ = 0;
};

}  // namespace tessera
