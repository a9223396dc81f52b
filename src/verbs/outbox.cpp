#include "verbs/outbox.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace tessera {
namespace {

// From this size on, a copy costs more than a piece of its own in a system call.
constexpr size_t kBorrowBytes = kKiB;
constexpr size_t kPiecesPerSend = 512;
constexpr size_t kKeptBytes = 512 * kKiB;

}  // namespace

void Outbox::copy_or_borrow(Bytes bytes, const Buffer& owner) {
  if (bytes.size() < kBorrowBytes) return copy(bytes);
  prefetch_beyond(&borrowed_.emplace_back(copied_.size(), bytes, owner));
  borrowed_bytes_ += bytes.size();
}

void Outbox::clear() {
  copied_.clear(kKeptBytes);
  borrowed_.clear();
  sent_ = next_borrowed_ = borrowed_bytes_ = 0;
}

Transfer Outbox::send_some(Stream& stream, bool& blocked) {
  if (!borrowed_.empty()) return send_pieces(stream, blocked);
  const Bytes rest(copied_.data() + sent_, copied_.size() - sent_);
  const Transfer sent = stream.send({&rest, 1});
  sent_ += sent.bytes;
  blocked = sent.bytes < rest.size();
  if (!blocked) clear();
  return sent;
}

// Apart, because its list takes two pages of the stack.
[[gnu::noinline]] Transfer Outbox::send_pieces(Stream& stream, bool& blocked) {
  const auto copied_up_to = [&](size_t next) {
    return next < borrowed_.size() ? borrowed_[next].position : copied_.size();
  };
  boost::container::static_vector<Bytes, kPiecesPerSend> pieces;
  for (size_t next = next_borrowed_, from = sent_; pieces.size() + 2 <= kPiecesPerSend;
       from = copied_up_to(next++)) {
    if (copied_up_to(next) > from) pieces.emplace_back(copied_.data() + from, copied_up_to(next) - from);
    if (next == borrowed_.size()) break;
    pieces.push_back(borrowed_[next].bytes);
  }
  size_t offered = 0;
  for (const Bytes piece : pieces) offered += piece.size();
  const Transfer sent = stream.send({pieces.data(), pieces.size()});
  blocked = sent.bytes < offered;

  for (size_t left = sent.bytes; left > 0;) {
    const size_t own = std::min(left, copied_up_to(next_borrowed_) - sent_);
    sent_ += own;
    left -= own;
    if (left == 0) break;
    Bytes& bytes = borrowed_[next_borrowed_].bytes;
    const size_t taken = std::min(left, bytes.size());
    bytes.remove_prefix(taken);
    left -= taken;
    if (bytes.empty()) ++next_borrowed_;
  }
  if (sent_ == copied_.size() && next_borrowed_ == borrowed_.size()) clear();
  return sent;
}

}  // namespace tessera
