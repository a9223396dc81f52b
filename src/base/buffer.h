// A run of bytes, shared by counting references on one thread. It starts uninitialised.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/pool.h"

namespace tessera {

class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(size_t size)
      : head_(new(pool::allocate(sizeof(Head) + size)) Head{.references = 1, .size = size}) {}
  Buffer(const Buffer& other) : head_(other.head_) {
    if (head_ != nullptr) ++head_->references;
  }
  Buffer(Buffer&& other) noexcept : head_(std::exchange(other.head_, nullptr)) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(head_, other.head_);
    return *this;
  }
  ~Buffer() {
    if (head_ != nullptr && --head_->references == 0) free();
  }

  explicit operator bool() const { return head_ != nullptr; }
  bool shared() const { return head_->references > 1; }
  char* data() const { return reinterpret_cast<char*>(head_ + 1); }
  size_t size() const { return head_ == nullptr ? 0 : head_->size; }
  Bytes bytes() const { return {data(), head_->size}; }
  MutableBytes writable() const { return {data(), head_->size}; }

 private:
  struct Head {
    size_t references;
    size_t size;
  };
  [[gnu::noinline]] void free() const { pool::release(head_, sizeof(Head) + head_->size); }

  Head* head_ = nullptr;
};

// Bytes that grow at the end. Unlike a vector it is not cleared, and an append is one copy.
class ByteRun {
 public:
  const char* data() const { return buffer_.data(); }
  size_t size() const { return size_; }

  void reserve(size_t bytes) {
    if (bytes > capacity_) grow(bytes);
  }
  // Room for so many more bytes, which the caller fills.
  char* extend(size_t bytes) {
    reserve(size_ + bytes);
    return buffer_.data() + std::exchange(size_, size_ + bytes);
  }
  void append(Bytes bytes) { tessera::append(extend(bytes.size()), bytes); }
  // Keeps the memory, unless there is more than `kept_bytes` of it.
  void clear(size_t kept_bytes) {
    if (capacity_ > kept_bytes) *this = {};
    size_ = 0;
  }

 private:
  [[gnu::noinline]] void grow(size_t bytes) {
    Buffer larger(std::max(bytes, 2 * capacity_));
    capacity_ = larger.size();
    if (size_ > 0) std::memcpy(larger.data(), buffer_.data(), size_);
    buffer_ = std::move(larger);
  }

  Buffer buffer_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// Working memory that is reused from one job to the next, and so is neither cleared nor paged in again.
class Scratch {
 public:
  MutableBytes resize(size_t size) {
    if (buffer_.size() < size || !buffer_) {
      buffer_ = Buffer(size + (size / 4));
      pool::prefer_huge_pages(buffer_.data(), buffer_.size());
    }
    return {buffer_.data(), size};
  }

 private:
  Buffer buffer_;
};

}  // namespace tessera
