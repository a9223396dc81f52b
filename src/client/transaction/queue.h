// Lets one client's transactions that share a key take turns, in the order in which they were submitted. They
// would otherwise write intents only to meet each other's and undo their own.
#pragma once

#include "client/engine/key_table.h"
#include "verbs/env.h"

namespace tessera {

class TransactionQueue {
 public:
  // It is in the queue from enter() until leave().
  class Place {
   public:
    Place(TransactionQueue& queue, Env& env) : queue_(queue), env_(env), is_first_(env) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { leave(); }

    void enter(const auto& key_hashes) {
      links_.reserve(key_hashes.size());  // Others point at the links.
      for (const KeyHash hash : key_hashes) link_to(hash);
    }
    void leave();
    bool is_first() const { return ahead_ == 0; }
    // False if the deadline came first.
    Task<bool> await_turn(Time deadline);

   private:
    friend class TransactionQueue;

    // The places that want one key form a list. Keys that have the same hash count as one.
    struct Link {
      KeyHash key_hash;
      Place* place;
      Link* previous = nullptr;
      Link* next = nullptr;
      Link* next_in_table = nullptr;

      KeyHash hash() const { return key_hash; }
      static Bytes key() { return {}; }
    };

    void link_to(KeyHash hash);

    TransactionQueue& queue_;
    Env& env_;
    PooledVector<Link> links_;
    size_t ahead_ = 0;  // On how many of its keys it is not first.
    Signal is_first_;
  };

  bool has(KeyHash hash) { return last_.find(hash, {}) != nullptr; }

 private:
  using Link = Place::Link;

  KeyTable<Link> last_;
};

}  // namespace tessera
