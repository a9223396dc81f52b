#include "gateway/execute/pipeline.h"

#include "gateway/session.h"

namespace tessera::gateway {

bool Pipeline::copies_whole(const Command& command, Args args) {
  return keys_of(command, args).size() <= kMaxAtomicKeys;
}

bool Pipeline::start(const Command& command, Args args) {
  if (!held_.empty()) return false;
  if (keys_of(command, args).size() == 1 || !copies_whole(command, args)) return window_.start(command, args);
  if (!window_.empty()) return false;
  held_.add(command, args);
  sending_ = session_.starting;
  tasks_.spawn(transact());
  return true;
}

Task<> Pipeline::transact() {
  Batch batch;
  batch.reset(session_, Batch::Form::kWhole);
  batch.add(held_[0]);
  co_await batch.execute();
  by_key_ = batch.may_go_by_key();
  if (!by_key_) {
    batch.retire(session_.output);
    std::exchange(held_, {});
  }
  wake_.soon();
}

void Pipeline::retire() {
  window_.retire(session_.output);
  if (!by_key_) return;
  session_.starting = sending_;
  session_.request_id.clear();
  by_key_ = !window_.start(*held_[0].command, held_[0].args);
  if (!by_key_) std::exchange(held_, {});
}

size_t Pipeline::unanswered_writes() const {
  if (held_.empty()) return window_.unanswered_writes();
  return sending_.fingerprint.writes ? 1 : 0;
}

}  // namespace tessera::gateway
