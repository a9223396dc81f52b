// The keys of writes that may yet be applied, although their clients may have stopped waiting and gone on.
// The library orders only what one thread has given it, so later commands on those keys wait in the gateway.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "verbs/env.h"

namespace tessera::gateway {

// Any thread may use it.
class UnsettledKeys {
 public:
  using Key = size_t;
  using Keys = std::vector<Key>;
  // A hold of this is one of all keys, against writes.
  static constexpr Key kEveryKey = 0;
  // Each flush holds this, and only flushes ask for it.
  static constexpr Key kFlushes = 1;
  static Key key_of(Bytes key) { return std::hash<Bytes>()(key); }

  // A command waits only for other connections' holds from before its turn. No hold is from before the turn
  // of its own command, so no two commands wait for each other.
  struct Terms {
    Time since = Time::min();
    Time since_in_a_crowd = since;  // For a key with more holds than one client's resends make.
    bool bars_reads = true;

    bool operator==(const Terms&) const = default;
  };

  // For one thread.
  class Hold {
   public:
    Hold(UnsettledKeys& all, uint64_t connection, const Keys& keys, Terms terms);
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold();

    const Terms& terms() const { return terms_; }
    bool has_several_keys() const { return keys_.front().first != keys_.back().first; }
    size_t held_bytes() const { return std::span(keys_).size_bytes(); }
    // Takes on whichever of the terms are stricter.
    void tighten(Terms terms);
    // In the order in which it was given them.
    void release_first(size_t keys) { released_ = keys; }
    // Lets later commands on its other keys pass. Its own write must not have begun. The keys of earlier
    // calls stay kept, because keys that were out together come back one by one.
    void yield_all_but(const Keys& kept);
    // Ends that. Returns false if one has passed, and then its own write must never begin.
    bool stand_firm();

   private:
    friend UnsettledKeys;

    bool has(Key key) const;
    void enter();
    void withdraw();

    UnsettledKeys& all_;
    const uint64_t connection_;
    std::vector<std::pair<Key, size_t>> keys_;  // With their places, and sorted.
    std::atomic<size_t> released_ = 0;
    Terms terms_;
    std::optional<std::set<Key>> kept_;
    bool is_overtaken_ = false;
  };

  struct Asker {
    uint64_t connection = 0;
    Time turn;
    bool writes = false;
  };

  bool empty() const { return count_ == 0; }
  // Whether a request may go to the library now. If so, it has overtaken the holds that yield to it.
  bool admit(std::span<const Key> keys, const Asker& asker);
  // Whether a write of the key has ended as unknown on any thread, and may still be applied.
  bool is_settling(Key key);
  // Whether any write but a flush holds a key.
  bool holds_any_before(Time turn);

  // A resend can get UNKNOWN before its first sending's thread has seen that client leave. So every thread is
  // asked to add the keys of such writes as it has in flight, and any key counts as unsettled until all have
  // answered.
  void ask_all_threads();
  // `ask` is called on any thread, and must have this one call answer().
  void join(std::function<void()> ask);
  void answer();
  void leave();

 private:
  std::mutex mutex_;
  std::set<std::tuple<Key, Time, Hold*>> by_key_;
  std::set<Hold*> large_;  // Those with too many keys to list each.
  std::map<std::thread::id, std::function<void()>> threads_;
  std::set<std::thread::id> asked_;
  std::atomic<size_t> count_ = 0;  // Of the holds and the threads that have been asked.
};

}  // namespace tessera::gateway
