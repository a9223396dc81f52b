#include "gateway/pubsub/outbox.h"

#include "format/own_request.h"
#include "format/ring.h"
#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMostLetters = 2048;
constexpr size_t kMostBytes = 8 * kMiB;

constexpr Bytes kUnpublished =
    "UNKNOWN its writes were applied, but some of its messages may not have been published: ";

}  // namespace

bool Outbox::has_room() const {
  return empty() ||
         (letters_.size() < kMostLetters && held_bytes_ < kMostBytes && !session_.memory.is_short());
}

void Outbox::add(Post post, Duration grace) {
  held_bytes_ += post.held_bytes();
  const Time deadline = backend_.env().now() + session_.shared.settings.timeout() + grace;
  Letter& letter = letters_.emplace_back(*this, std::move(post), deadline);
  if (!session_.ledger.has_unsettled_write())
    return backend_.courier().send(letter, ring_of(letter.post.channel));
  letter.on_end(
      {.status = TESSERA_UNAVAILABLE,
       .message = "an earlier write may still be applied, and the message must not come before it"});
}

void Outbox::add(std::vector<Post> posts, std::string replies) {
  TESSERA_CHECK(empty(), "a batch has ended while earlier messages were on their way");
  batch_letters_ = posts.size();
  batch_replies_ = std::move(replies);
  held_bytes_ += batch_replies_.capacity();
  // Nobody can send these again, so they outwait a failover.
  for (Post& post : posts) add(std::move(post), kWaitForFate);
}

void Outbox::retire() {
  for (; !empty() && letters_.front().is_done; letters_.pop_front()) {
    answer(letters_.front());
    held_bytes_ -= letters_.front().post.held_bytes();
  }
  if (empty()) held_bytes_ = 0;
}

tessera_request Outbox::Letter::request(Account& /*memory*/) {
  tessera_request request = Request::publish(post.channel, post.message);
  request.count = post.kind;
  return request;
}

void Outbox::Letter::on_end(const tessera_result& result) {
  is_done = true;
  if (failed(result.status)) {
    error = error_for(result);
    owner.session_.channel.observe(result, deadline - owner.session_.shared.settings.timeout());
  }
  if (this == &owner.letters_.front()) owner.wake_.soon();
}

void Outbox::answer(const Letter& letter) {
  std::string text;
  Reply reply(text, session_.protocol);
  if (batch_letters_ == 0) {
    letter.error.empty() ? reply.integer(session_.shared.audience.of(letter.post.kind, letter.post.channel))
                         : reply.error(letter.error);
    return session_.output.append(text);
  }
  if (!letter.error.empty()) {
    reply.error(std::string(kUnpublished) + letter.error);
    batch_replies_ = std::move(text);
  }
  if (--batch_letters_ == 0) session_.output.take(batch_replies_);
}

}  // namespace tessera::gateway
