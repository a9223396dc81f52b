// One connection's subscriptions. Each is a listen that is repeated. A client that does not read its messages
// gets no more for the time being, so it costs no memory, and is disconnected if the store has dropped any by
// the time that it reads again.
#pragma once

#include <map>
#include <memory>

#include "gateway/execute/backend.h"
#include "gateway/pubsub/audience.h"
#include "gateway/resp/reply.h"
#include "words/args.h"

namespace tessera::gateway {

struct Session;

class Subscriptions {
 public:
  Subscriptions(Session& session, Backend& backend, Timer& wake);
  Subscriptions(const Subscriptions&) = delete;
  ~Subscriptions() { clear(); }

  bool empty() const { return count_ == 0; }
  size_t held_bytes() const { return held_bytes_; }

  // These add their replies to the session's output. One that fails changes nothing, or cuts the client off.
  Task<> subscribe(uint32_t kind, OwnedArgs names);
  // With no names it ends all of that kind. Messages that were published before it still arrive.
  Task<> unsubscribe(uint32_t kind, OwnedArgs names);
  void clear();
  // Libraries never repeat a SUBSCRIBE that has got an error, but all subscribe again on a new connection.
  void cut_off();
  // The connection has sent what it could, and counts the memory of the rest.
  void note_sent();

 private:
  // It outlives its connection for as long as its requests are in flight.
  struct Subscription {
    uint32_t kind = 0;
    std::string name;
    std::string position;
    Subscriptions* owner = nullptr;  // Null while the listen's results are not wanted.

    tessera_request request(Request of_name) const;
  };
  using Handle = std::shared_ptr<Subscription>;

  static Task<> relay(Backend& backend, Handle subscription);
  static Task<> withdraw(Backend& backend, Handle subscription, Duration timeout);
  Task<> open(Handle subscription, std::string& error);
  Task<> close(Handle subscription);
  bool deliver(Subscription& subscription, const tessera_result& result);
  bool is_backed_up() const;
  void add(const Handle& subscription);
  void remove(Subscription& subscription);
  void confirm(Bytes verb, uint32_t kind, std::optional<Bytes> name);

  Session& session_;
  Backend& backend_;
  Timer& wake_;
  std::array<std::map<Bytes, Handle>, kChannelKinds> by_kind_;
  size_t count_ = 0;
  size_t held_bytes_ = 0;
  Charge unsent_;  // For messages that the connection has yet to count.
  Signal has_room_;
};

}  // namespace tessera::gateway
