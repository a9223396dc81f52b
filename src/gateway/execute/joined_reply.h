// The one reply to a command on several keys, made of the replies for each key.
#pragma once

#include "gateway/execute/batch.h"

namespace tessera::gateway {

class JoinedReply {
 public:
  explicit JoinedReply(Account& memory) : charge_(memory) {}

  // Takes the replies of a batch that has finished.
  void add(const Command& command, Batch& batch);
  bool has_failed() const { return !error_.empty(); }
  // Moves the reply to `out`, and starts again.
  void retire(const Command& command, Output& out);

 private:
  void fail(Bytes error);

  Output elements_;
  Charge charge_;
  size_t keys_ = 0;
  int64_t present_ = 0;
  bool changed_ = false;
  std::string error_;
};

}  // namespace tessera::gateway
