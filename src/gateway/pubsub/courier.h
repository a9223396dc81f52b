// Takes messages to the one thread of the gateway that writes their ring. Otherwise its threads would fight
// over the ring's key, each with a small batch. See journal/channels.md.
#pragma once

#include <deque>
#include <vector>

#include "gateway/execute/backend.h"
#include "gateway/pubsub/posts.h"

namespace tessera::gateway {

class Courier {
 public:
  // Another thread may use it from send() until on_end(), so its owner must leave it alone.
  class Letter : Waiter {
   public:
    Letter(Post its_post, Time its_deadline) : post(std::move(its_post)), deadline(its_deadline) {}

    const Post post;
    const Time deadline;

   protected:
    ~Letter() = default;

   private:
    friend Courier;

    // On the thread that sent it.
    virtual void on_end(const tessera_result& result) = 0;
    void on_result(const tessera_result& result) final;

    Courier* sender_ = nullptr;
    Courier* writer_ = nullptr;
    uint32_t status_ = TESSERA_OK;
    std::string message_;
  };

  // It joins `all`, which must be complete before any letter is sent. Each one's thread must run for as long
  // as any thread has connections.
  Courier(net::Loop& loop, std::vector<Courier*>& all);

  void set_backend(Backend& backend) { backend_ = &backend; }
  // The letters of one channel are published in their order.
  void send(Letter& letter);

 private:
  using Letters = std::vector<Letter*>;
  // What the present turn has for another thread.
  struct Bag {
    Letters to_publish;
    Letters ended;
  };

  Bag& bag_for(const Courier& other);
  void send_bags();
  void receive(const Bag& bag);
  void submit();

  net::Loop& loop_;
  const std::vector<Courier*>& all_;
  const size_t number_;
  Backend* backend_ = nullptr;
  std::vector<Bag> bags_;
  std::deque<Letter*> unsubmitted_;
  Timer send_bags_{loop_, [this] { send_bags(); }};
  Timer submit_{loop_, [this] { submit(); }};
};

}  // namespace tessera::gateway
