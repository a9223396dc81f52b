// Takes writes to the one thread of the gateway that owns their key, such as the ring of a channel. Otherwise
// its threads would fight over that key, each with a small batch. See journal/channels.md.
#pragma once

#include <deque>
#include <vector>

#include "gateway/execute/backend.h"
#include "gateway/memory.h"

namespace tessera::gateway {

// It is also its thread's bell, for the writes that wait for their round.
class Courier final : public WriteTable::Bell {
 public:
  // Another thread may use it from send() until on_end(), so its owner must leave it alone.
  class Letter : Waiter {
   public:
    Time deadline;

   protected:
    ~Letter() = default;

   private:
    friend Courier;

    // These two run on the thread that writes. The first may run again, or not at all.
    virtual tessera_request request(Account& memory) = 0;
    virtual void on_written(const tessera_result& /*result*/, Backend& /*writer*/) {}
    // On the thread that sent it. The result has no value.
    virtual void on_end(const tessera_result& result) = 0;
    void on_result(const tessera_result& result) final;

    Courier* sender_ = nullptr;
    Courier* writer_ = nullptr;
    tessera_result result_{};
    std::string message_;
  };

  // It joins `all`, which must be complete before any letter is sent. Each one's thread must run for as long
  // as any thread has connections.
  Courier(net::Loop& loop, std::vector<Courier*>& all, Budget& memory);

  void set_backend(Backend& backend) { backend_ = &backend; }
  // The number picks the thread. Letters with the same one go to the store in their order.
  void send(Letter& letter, size_t number);
  bool owns(size_t number) const { return number % all_.size() == number_; }

  // Until it is unlinked, it is woken when the bell has rung and it has been called.
  void await_call(Backend::Place& place) { uncalled_.push_back(place); }
  void ring() override;

 private:
  using Letters = std::vector<Letter*>;
  // What the present turn has for another thread.
  struct Bag {
    Letters to_write;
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
  Account memory_;
  Backend::Place place_;
  List<Backend::Place> uncalled_;
  std::atomic<bool> is_rung_ = false;
  std::vector<Bag> bags_;
  std::deque<Letter*> unsubmitted_;
  Timer send_bags_{loop_, [this] { send_bags(); }};
  Timer submit_{loop_, [this] { submit(); }};
};

}  // namespace tessera::gateway
