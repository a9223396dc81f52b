#include "gateway/execute/joined_reply.h"

namespace tessera::gateway {

void JoinedReply::add(const Command& command, Batch& batch) {
  ++keys_;
  present_ += batch.status() == TESSERA_OK ? 1 : 0;
  changed_ |= batch.writes() && outcome_of(batch.status()) != Outcome::kNotApplied;
  if (failed(batch.status())) {
    const Bytes line = batch.replies();
    fail(line.substr(1, line.size() - Bytes("-\r\n").size()));
  }
  batch.retire(elements_);
  if (elements_.size() > kMaxReplyBytes) fail(kReplyTooLarge);
  if (command.join != Join::kArray || !error_.empty()) elements_.clear();
  if (!charge_.ask(elements_.held_bytes())) fail(Shortage().what());
}

void JoinedReply::fail(Bytes error) {
  if (error_.empty()) error_ = error;
  elements_.clear();
}

void JoinedReply::retire(const Command& command, Output& out) {
  std::string head;
  Reply reply(head, Protocol::kResp2);
  if (!error_.empty()) {
    reply.error(changed_ && keys_ > 1 ? partly_applied(error_) : error_);
  } else if (command.join == Join::kArray) {
    reply.array(keys_);
  } else if (command.join == Join::kCount) {
    reply.integer(present_);
  } else {
    reply.ok();
  }
  out.append(head);
  out.take(elements_);
  charge_.set(0);
  keys_ = present_ = 0;
  changed_ = false;
  error_.clear();
}

}  // namespace tessera::gateway
