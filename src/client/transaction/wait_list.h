// Serves the requests that transactions keep waiting for a key in the order of their age, whichever clients
// they come from. Only progress rests on this, never safety.
//
// A request that has lost a key writes a waiter word, with that key and its own priority, into a table on the
// key's home. No transaction writes an intent on a key for which an older request has such a word. So the
// oldest waits only for the attempts that are already under way. A waiter changes its word all the time to
// show that it is alive, and the others clear a word that stands still.
//
// While its client dozes, a word is marked as asleep. It then holds nobody up, and keeps its age. See pace.h.
#pragma once

#include <list>

#include "client/transaction/batch.h"

namespace tessera {

class WaitList;

// One request's standing in the list. It must leave() before it is destroyed, unless the list is too.
class Standing final : public Precedence {
 public:
  // A request for more takes the place of the earliest. A transaction that holds a key needs no word for it.
  static constexpr size_t kMostKeys = 16;

  explicit Standing(WaitList& list);
  Standing(const Standing&) = delete;
  Standing& operator=(const Standing&) = delete;

  void count_age_from(Time submitted);
  void leave();
  // A lower priority is an older request.
  uint64_t priority() const { return priority_; }
  void ask_for(KeyHash key);
  bool has_asked_for(KeyHash key) const { return std::ranges::find(keys_, key, &Wanted::key) != keys_.end(); }
  // These go by what this client last saw of the key's table.
  bool is_behind(KeyHash key) const override;
  bool has_rival(KeyHash key) const;
  int64_t count_sleeping_rivals(KeyHash key) const;

  // Waits until it is the oldest for every key that it has asked for. False if the deadline came first.
  // It sets `followed` if it was behind another.
  Task<bool> await(Time deadline, bool& followed);
  // It has its turn. Its words then stop changing after that time, unless it waits again. A request that is
  // stuck on one shard must not hold up those that need only its other keys.
  void use_for(Duration allowance);

 private:
  friend class WaitList;

  struct Wanted {
    KeyHash key;
    ShardId table;  // In which it has asked. The key may have left that shard since.
  };

  bool has_turn() const { return alive_until_ != Time::max(); }

  WaitList& list_;
  uint64_t priority_ = 0;
  PooledVector<Wanted> keys_;
  size_t unseen_ = 0;  // For how many of them the table has not been read since it asked.
  Time alive_until_ = Time::max();
  Signal looked_;
};

class WaitList {
 public:
  explicit WaitList(Host& host) : host_(host) {}

  // Reads the key's table ahead of the next verbs to its home, unless that was done a moment ago.
  void refresh(KeyHash key, Time now);
  // When a word of this priority last changed in the key's table.
  std::optional<Time> last_beat(KeyHash key, uint64_t priority) const;
  // The client has begun or ceased to doze.
  void show_all();

 private:
  friend class Standing;

  struct Sighting {
    uint32_t place;
    WaiterWord word;
    Time since;
  };
  struct Ask {
    Standing* standing;
    uint64_t key;
    bool sent = false;  // A READ of the table has been sent since.
    bool seen = false;  // That READ has ended.
    Time beat_at;
  };
  struct Swap {
    uint32_t place;
    WaiterWord from;
    WaiterWord to;
  };
  struct Table {
    Table(Env& env, ShardId number) : shard(number), asked(env) {}

    ShardId shard;
    std::vector<Sighting> words;  // Those in use, with this client's changes since they were read.
    std::vector<Swap> swaps;      // Those that follow the READ under way.
    std::list<Ask> asks;
    bool watched = false;
    Time read_at = Time::min();
    Time moved_at;  // When a waiter last came or went.
    Signal asked;
  };

  Table& table_of(ShardId shard);
  std::span<const Sighting> words_near(KeyHash key) const;
  void add(Standing& standing, Standing::Wanted wanted);
  void remove(Standing& standing, Standing::Wanted wanted);
  Task<> watch(Table& table);
  void show(Table& table, Ask& ask);
  void note(Table& table, std::span<WaiterWord> words, Time sent);
  Duration pause(const Table& table) const;
  Link* home(const Table& table) const;
  void swap(Table& table, uint32_t place, WaiterWord from, WaiterWord to) const;
  Directory directory() const { return Directory(host_.cluster.geometry()); }

  Host& host_;
  std::vector<std::unique_ptr<Table>> tables_;  // By shard.
  Scope watches_;
};

}  // namespace tessera
