// The bytes that wait to be sent on a stream.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "verbs/env.h"

namespace tessera {

class Outbox {
 public:
  bool empty() const { return size_ == 0; }

  // Room for so many more bytes, which the caller fills.
  char* extend(size_t bytes) {
    if (size_ + bytes > buffer_.size()) grow(bytes);
    return buffer_.data() + std::exchange(size_, size_ + bytes);
  }
  void copy(Bytes bytes) { append(extend(bytes.size()), bytes); }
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
  void grow(size_t more);

  Buffer buffer_;
  size_t size_ = 0;
  size_t sent_ = 0;
  PooledVector<Borrowed> borrowed_;
  size_t next_borrowed_ = 0;
};

}  // namespace tessera
