// Replies that have not been sent. A large one keeps the string in which it was made, so it is never copied.
#pragma once

#include <array>
#include <boost/container/deque.hpp>
#include <string>

#include "verbs/env.h"

namespace tessera::gateway {

// No further command starts, and no further reply joins the output, while this much is unsent.
constexpr size_t kOutputBytes = 8 * kMiB;

class Output {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  size_t held_bytes() const { return held_bytes_; }

  void append(Bytes reply) {
    if (reply.empty()) return;
    if (pieces_.empty() || pieces_.back().size() + reply.size() > kPieceBytes) add_piece({});
    std::string& last = pieces_.back();
    held_bytes_ -= last.capacity();
    held_bytes_ += last.append(reply).capacity();
    size_ += reply.size();
  }

  // Leaves `reply` empty. A small one keeps its capacity.
  void take(std::string& reply) {
    if (reply.capacity() > kPieceBytes && !reply.empty()) return add_piece(std::exchange(reply, {}));
    append(reply);
    reply.clear();
  }

  // Leaves `replies`, of which nothing has been sent, empty.
  void take(Output& replies) {
    for (std::string& piece : replies.pieces_) take(piece);
    replies = {};
  }

  // Sends until all has gone, or the stream takes less than it is given.
  Transfer send_to(Stream& stream) {
    Transfer total;
    for (size_t offered = 0; !empty() && total.bytes == offered && total.error == StreamError::kNone;) {
      std::array<Bytes, 16> some;
      const size_t count = std::min(some.size(), pieces_.size());
      for (size_t i = 0; i < count; ++i)
        offered += (some[i] = Bytes(pieces_[i]).substr(i == 0 ? start_ : 0)).size();
      const Transfer sent = stream.send({some.data(), count});
      drop(sent.bytes);
      total = {total.bytes + sent.bytes, sent.error};
    }
    return total;
  }

  // It must not be empty.
  char take_last_byte() {
    const char last = pieces_.back().back();
    pieces_.back().pop_back();
    if (pieces_.back().empty()) {
      held_bytes_ -= pieces_.back().capacity();
      pieces_.pop_back();
    }
    --size_;
    drop(0);
    return last;
  }

  void clear() { drop(size_); }

 private:
  static constexpr size_t kPieceBytes = 32 * kKiB;

  void add_piece(std::string piece) {
    size_ += piece.size();
    held_bytes_ += pieces_.emplace_back(std::move(piece)).capacity();
  }

  void drop(size_t count) {
    size_ -= count;
    for (start_ += count; !pieces_.empty() && start_ >= pieces_.front().size(); pieces_.pop_front()) {
      start_ -= pieces_.front().size();
      held_bytes_ -= pieces_.front().capacity();
    }
  }

  boost::container::deque<std::string> pieces_;
  size_t start_ = 0;  // Within the first piece.
  size_t size_ = 0;
  size_t held_bytes_ = 0;
};

}  // namespace tessera::gateway
