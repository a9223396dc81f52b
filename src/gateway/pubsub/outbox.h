// One connection's messages on their way to the store, with the replies that wait for them. No other command
// starts or answers while it has any, and none enters it before the writes ahead of it can be read.
#pragma once

#include <deque>

#include "gateway/execute/courier.h"
#include "gateway/pubsub/posts.h"

namespace tessera::gateway {

struct Session;

class Outbox {
 public:
  Outbox(Session& session, Backend& backend, Timer& wake)
      : session_(session), backend_(backend), wake_(wake) {}

  bool empty() const { return letters_.empty(); }
  bool has_room() const;
  size_t held_bytes() const { return held_bytes_; }

  // Of a PUBLISH by itself.
  void add(Post post, Duration grace = {});
  // Of a batch that has ended. If a message fails, an error takes the place of the replies.
  void add(std::vector<Post> posts, std::string replies);
  // Moves the replies that are due to the output. Call it after each wake.
  void retire();

 private:
  struct Letter final : Courier::Letter {
    Letter(Outbox& its_owner, Post its_post, Time its_deadline)
        : owner(its_owner), post(std::move(its_post)) {
      deadline = its_deadline;
    }
    tessera_request request(Account& memory) override;
    void on_end(const tessera_result& result) override;

    Outbox& owner;
    const Post post;
    bool is_done = false;
    std::string error;
  };

  void answer(const Letter& letter);

  Session& session_;
  Backend& backend_;
  Timer& wake_;
  std::deque<Letter> letters_;
  size_t held_bytes_ = 0;
  // A batch's letters are the first.
  size_t batch_letters_ = 0;
  std::string batch_replies_;
};

}  // namespace tessera::gateway
