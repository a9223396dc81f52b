#include "gateway/pubsub/courier.h"

#include "format/ring.h"
#include "gateway/execute/channel.h"

namespace tessera::gateway {

Courier::Courier(net::Loop& loop, std::vector<Courier*>& all) : loop_(loop), all_(all), number_(all.size()) {
  all.push_back(this);
}

void Courier::send(Letter& letter) {
  letter.sender_ = this;
  letter.writer_ = all_[ring_of(letter.post.channel) % all_.size()];
  if (letter.writer_ != this) return bag_for(*letter.writer_).to_publish.push_back(&letter);
  unsubmitted_.push_back(&letter);
  if (!submit_.armed()) submit_.soon();
}

Courier::Bag& Courier::bag_for(const Courier& other) {
  if (!send_bags_.armed()) send_bags_.at_turn_end();
  bags_.resize(all_.size());
  return bags_[other.number_];
}

void Courier::send_bags() {
  for (Courier* other : all_) {
    Bag& bag = bags_[other->number_];
    if (bag.to_publish.empty() && bag.ended.empty()) continue;
    other->loop_.post([other, sent = std::exchange(bag, {})] { other->receive(sent); });
  }
}

void Courier::receive(const Bag& bag) {
  for (Letter* letter : bag.ended)
    letter->on_end({.status = letter->status_, .message = letter->message_.c_str()});
  unsubmitted_.insert(unsubmitted_.end(), bag.to_publish.begin(), bag.to_publish.end());
  if (!bag.to_publish.empty()) submit_.soon();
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
    tessera_request request =
        Request::publish(letter.post.channel, letter.post.message).timeout(letter.deadline - now);
    request.count = letter.post.kind;
    const tessera_status status = backend_->submit(request, letter);
    if (status == TESSERA_BUSY) return submit_.after(Channel::kRetryAfter);
    if (status != TESSERA_OK)
      letter.on_result({.status = status, .message = backend_->client().last_error()});
  }
}

void Courier::Letter::on_result(const tessera_result& result) {
  if (sender_ == writer_) return on_end(result);
  status_ = result.status;
  message_ = result.message;
  writer_->bag_for(*sender_).ended.push_back(this);
}

}  // namespace tessera::gateway
