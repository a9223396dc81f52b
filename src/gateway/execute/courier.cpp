#include "gateway/execute/courier.h"

#include "gateway/execute/channel.h"

namespace tessera::gateway {

Courier::Courier(net::Loop& loop, std::vector<Courier*>& all, Budget& memory)
    : loop_(loop), all_(all), number_(all.size()), memory_(memory) {
  place_.wake = &submit_;
  all.push_back(this);
}

void Courier::send(Letter& letter, size_t number) {
  letter.sender_ = this;
  letter.writer_ = all_[number % all_.size()];
  if (letter.writer_ != this) return bag_for(*letter.writer_).to_write.push_back(&letter);
  unsubmitted_.push_back(&letter);
  if (!submit_.armed()) submit_.soon();
}

void Courier::ring() {
  if (is_rung_.exchange(true)) return;
  loop_.post([this] {
    is_rung_ = false;
    for (const Backend::Place& place : uncalled_) {
      if (place.is_called->exchange(false)) place.wake->soon();
    }
  });
}

Courier::Bag& Courier::bag_for(const Courier& other) {
  if (!send_bags_.armed()) send_bags_.at_turn_end();
  bags_.resize(all_.size());
  return bags_[other.number_];
}

void Courier::send_bags() {
  for (Courier* other : all_) {
    Bag& bag = bags_[other->number_];
    if (bag.to_write.empty() && bag.ended.empty()) continue;
    other->loop_.post([other, sent = std::exchange(bag, {})] { other->receive(sent); });
  }
}

void Courier::receive(const Bag& bag) {
  for (Letter* letter : bag.ended) letter->on_end(letter->result_);
  unsubmitted_.insert(unsubmitted_.end(), bag.to_write.begin(), bag.to_write.end());
  if (!bag.to_write.empty()) submit_.soon();
}

// It passes the connection's channel by, which may be shedding: a batch's messages have to follow its writes.
void Courier::submit() {
  const Time now = loop_.now();
  for (; !unsubmitted_.empty(); unsubmitted_.pop_front()) {
    Letter& letter = *unsubmitted_.front();
    if (letter.deadline <= now) {
      letter.on_result({.status = TESSERA_UNAVAILABLE, .message = "the cluster is overloaded"});
      continue;
    }
    tessera_request request = letter.request(memory_);
    request.timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(letter.deadline - now).count();
    const tessera_status status = backend_->submit(request, letter);
    if (status == TESSERA_BUSY) {
      if (!place_.is_linked()) backend_->line_up(place_);
      return submit_.after(Channel::kRetryAfter);
    }
    if (status != TESSERA_OK)
      letter.on_result({.status = status, .message = backend_->client().last_error()});
  }
  place_.unlink();
}

void Courier::Letter::on_result(const tessera_result& result) {
  on_written(result, *writer_->backend_);
  if (sender_ == writer_) return on_end(result);
  message_ = result.message;
  result_ = {.status = result.status,
             .repeated = result.repeated,
             .cursor = result.cursor,
             .message = message_.c_str()};
  writer_->bag_for(*sender_).ended.push_back(this);
}

}  // namespace tessera::gateway
