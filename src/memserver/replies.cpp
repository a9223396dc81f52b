#include "memserver/replies.h"

#include <algorithm>

namespace tessera::memserver {

// Below 8 KiB, a prefetched copy is cheaper than one more piece in the kernel.
Replies::Replies(size_t turn_bytes)
    : turn_bytes_(turn_bytes),
      lend_from_bytes_(std::min<size_t>(8 * kKiB, turn_bytes / 4)),
      buffer_(turn_bytes + kOverrunBytes) {}

StreamError Replies::send(Stream& stream, std::string& unsent) {
  if (used_ == 0) return StreamError::kNone;
  pieces_.clear();
  size_t from = 0;
  for (const Loan& loan : loans_) {
    if (loan.at > from) pieces_.emplace_back(&buffer_[from], loan.at - from);
    pieces_.push_back(loan.bytes);
    from = loan.at + loan.bytes.size();
  }
  if (used_ > from) pieces_.emplace_back(&buffer_[from], used_ - from);
  loans_.clear();
  used_ = 0;

  const Transfer sent = stream.send(pieces_);
  size_t taken = sent.bytes;
  for (const Bytes piece : pieces_) {
    const size_t skip = std::min(taken, piece.size());
    unsent.append(piece.substr(skip));
    taken -= skip;
  }
  return sent.error;
}

}  // namespace tessera::memserver
