#include "gateway/pubsub/outbox.h"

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

void Outbox::add(Post post) {
  held_bytes_ += post.held_bytes();
  const bool is_first_of_turn = submitted_ == letters_.size();
  letters_.emplace_back(*this, std::move(post),
                        is_first_of_turn ? backend_.env().now() : letters_.back().added_at);
  if (is_first_of_turn) wake_.soon();
}

void Outbox::add(std::vector<Post> posts, std::string replies) {
  TESSERA_CHECK(empty(), "a batch has ended while earlier messages were on their way");
  batch_letters_ = posts.size();
  batch_replies_ = std::move(replies);
  held_bytes_ += batch_replies_.capacity();
  for (Post& post : posts) add(std::move(post));
}

void Outbox::advance() {
  for (; !empty() && letters_.front().is_done; letters_.pop_front(), --submitted_) {
    answer(letters_.front());
    held_bytes_ -= letters_.front().post.held_bytes();
  }
  if (empty()) held_bytes_ = 0;
  submit();
}

// It passes the connection's channel by, which may be shedding: a batch's messages have to follow its writes.
void Outbox::submit() {
  if (submitted_ == letters_.size()) return;
  const Time now = backend_.env().now();
  for (; submitted_ < letters_.size(); ++submitted_) {
    Letter& letter = letters_[submitted_];
    const Duration left = session_.shared.settings.timeout() - (now - letter.added_at);
    tessera_request request = Request::publish(letter.post.channel, letter.post.message).timeout(left);
    request.count = letter.post.kind;
    const tessera_status status = left > 0ns ? backend_.submit(request, letter) : TESSERA_UNAVAILABLE;
    if (status == TESSERA_BUSY) return wake_.armed() ? void() : wake_.after(Channel::kRetryAfter);
    if (status == TESSERA_OK) continue;
    letter.on_result({.status = status,
                      .message = left > 0ns ? backend_.client().last_error() : "the cluster is overloaded"});
  }
}

void Outbox::Letter::on_result(const tessera_result& result) {
  is_done = true;
  if (failed(result.status)) {
    error = error_for(result);
    owner.session_.channel.observe(result, added_at);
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
