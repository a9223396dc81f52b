// The bytes that wait to be sent on a stream.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "verbs/env.h"

namespace tessera {

class Outbox {
 public:
  bool empty() const { return size_ == 0; }

  void copy(Bytes bytes) {
    if (size_ + bytes.size() > buffer_.size()) grow(bytes.size());
    std::memcpy(buffer_.data() + size_, bytes.data(), bytes.size());
    size_ += bytes.size();
  }
  // Long runs are sent from where they lie, and so must last until then. They must follow copied bytes.
  void copy_or_borrow(Bytes bytes);

  // One call on the stream. Sets `blocked` if that took less than it was given.
  Transfer send_some(Stream& stream, bool& blocked);
  void clear();

 private:
  struct Borrowed {
    size_t position;  // In the copied bytes.
    Bytes bytes;
  };
  void grow(size_t more);

  Buffer buffer_;
  size_t size_ = 0;
  size_t sent_ = 0;
  std::vector<Borrowed> borrowed_;
  size_t next_borrowed_ = 0;
};

}  // namespace tessera
