// The replies of one turn, which leave in one send.
//
// A long run of the region is not copied but lent: its place in the buffer stays a hole, and the send takes
// the bytes from the region. Whoever changes the region calls settle() first, which fills the holes.
#pragma once

#include <string>
#include <vector>

#include "verbs/env.h"

namespace tessera::memserver {

class Replies {
 public:
  // How far the last reply of a turn may run over.
  static constexpr size_t kOverrunBytes = 128;

  explicit Replies(size_t turn_bytes);

  size_t room() const { return used_ < turn_bytes_ ? turn_bytes_ - used_ : 0; }

  void copy(Bytes bytes) {
    std::memcpy(&buffer_[used_], bytes.data(), bytes.size());
    used_ += bytes.size();
  }

  void copy_or_lend(Bytes bytes) {
    if (bytes.size() < lend_from_bytes_) return copy(bytes);
    loans_.push_back({.at = used_, .bytes = bytes});
    used_ += bytes.size();
  }

  void settle() {
    for (const Loan& loan : loans_) std::memcpy(&buffer_[loan.at], loan.bytes.data(), loan.bytes.size());
    loans_.clear();
  }

  // Sends and forgets the replies. What the stream does not take is copied to `unsent`.
  StreamError send(Stream& stream, std::string& unsent);

 private:
  struct Loan {
    size_t at;
    Bytes bytes;
  };

  size_t turn_bytes_;
  size_t lend_from_bytes_;
  std::vector<char> buffer_;
  size_t used_ = 0;
  std::vector<Loan> loans_;
  std::vector<Bytes> pieces_;
};

}  // namespace tessera::memserver
