// The keys of all the gateway's writes that may yet be applied, in the order in which those entered them.
// The library orders only what one thread has given it, so the rest is ordered here. See writer.h for the
// rule.
//
// The writes of a key go in rounds. A round begins when all of the last one have ended, and its writes run
// side by side, so that a busy key's are still batched.
#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/bytes.h"
#include "base/task.h"

namespace tessera::gateway {

// Any thread may use it. What points into it belongs to one thread.
class WriteTable {
  struct Line;

 public:
  using Tick = uint64_t;  // Counts the keys that have been entered.
  using Hash = uint64_t;  // Of a key, with the gateway's secret.
  class Entry;

  // A key counts as busy once the writes of its line have waited so many rounds in all. Until then each round
  // has one, so the few sendings of a client that times out keep their order even if it closes nothing.
  static constexpr size_t kLoneRounds = 8;

  // Wakes a thread. It must outlast the work of all threads.
  class Bell {
   public:
    virtual void ring() = 0;

   protected:
    ~Bell() = default;
  };

  // A connection.
  struct Owner {
    const uint64_t id;
    Bell& bell;
    std::atomic<bool> is_called = false;  // Set before the bell rings for a round of one of its entries.
    std::atomic<bool> may_be_resent = false;
  };

  // A write. It leaves the table when it is destroyed.
  class Entry : public ListHook {
   public:
    Entry(WriteTable& table, Owner& owner, std::span<const Bytes> keys);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Zero until it has entered.
    Tick tick() const { return tick_; }
    size_t key_count() const { return places_.size(); }
    Bytes key(size_t index) const { return places_[index].key; }
    Hash hash(size_t index) const { return places_[index].hash; }
    size_t held_bytes() const;

   private:
    friend WriteTable;

    struct Place : ListHook {
      Entry* entry = nullptr;
      Hash hash = 0;
      std::string key;
      Line* line = nullptr;
      Tick round = 0;  // The tick of its round's last entry, or zero while it waits for one.
      bool is_kept = false;
    };

    WriteTable& table_;
    Owner& owner_;
    boost::container::small_vector<Place, 1> places_;
    Tick tick_ = 0;
    bool bars_reads_ = false;
    bool yields_ = false;  // Its keys that are not kept.
  };

  // A write of the key has ended as unknown, and may still be applied. Every command on the key waits.
  class Hold : public ListHook {
   public:
    // The key must last as long.
    Hold(WriteTable& table, Bytes key);
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold();

   private:
    friend WriteTable;

    WriteTable& table_;
    const Bytes key_;
    const Hash hash_;
  };

  // Stands for a write of each key with the prefix, but holds none. Its deletes enter one by one.
  class Flush : public ListHook {
   public:
    Flush(WriteTable& table, const Owner& owner, Bytes prefix);
    Flush(const Flush&) = delete;
    Flush& operator=(const Flush&) = delete;
    ~Flush();

    // Whether an earlier write may yet store one of its keys.
    bool follows_a_write() const;
    // Whether an earlier flush may yet delete one.
    bool follows_a_flush() const;

   private:
    WriteTable& table_;
    const std::string prefix_;
    Tick tick_ = 0;
  };

  struct Standing {
    enum class Kind : uint8_t { kFree, kAwaitsRound, kHeld, kOvertaken };

    Kind kind = Kind::kFree;
    Tick through = 0;  // If it is free, all that entered its keys after this wait for it.
  };

  // What others have entered in some span of ticks.
  struct Past {
    bool is_forgotten = false;
    std::vector<Hash> keys;
    std::vector<std::string> flushed_prefixes;
  };

  // It recalls so many of the keys that were last entered.
  explicit WriteTable(size_t recalled_keys, size_t lone_rounds = kLoneRounds)
      : recalled_keys_(recalled_keys), lone_rounds_(lone_rounds) {}

  Tick now() const { return now_; }
  void enter(Entry& entry);
  // Enters it if need be, and ends its yielding.
  Standing stand(Entry& entry);
  // Lets later commands on its other keys overtake it, after which it is never free. The keys of earlier
  // calls stay kept, because keys that were out together come back one by one.
  void yield_all_but(Entry& entry, std::span<const Hash> kept);
  Past recall(Tick after, Tick through, const Owner& asker) const;

  // Makes reads wait for it.
  void bar_reads(Entry& entry);
  // The same for all entries whose owners' writes may be resent.
  void doubt_resendable();
  uint64_t doubts() const { return doubts_; }
  bool bars_any_read() const { return bars_ > 0; }
  // Whether a read that came at that tick may go to the library.
  bool admit_read(std::span<const Hash> keys, Tick came_at, const Owner& reader);
  bool is_held(Hash key) const;

 private:
  using Place = Entry::Place;
  // Holds the mutex, and afterwards rings the bells of the rounds that have begun.
  class Change;

  struct Line {
    List<Place> places;                 // Those of the present round come first.
    size_t rounds = 0;                  // The sum of those that its writes have waited.
    const Owner* only_owner = nullptr;  // Of all its places, if that is known.
    size_t holds = 0;
    size_t barring_places = 0;
  };

  struct Entered {
    Hash key;
    uint64_t owner;
  };

  // For these the mutex must be held.
  void add(Entry& entry);
  void remove(Entry& entry, Change& change);
  void begin_round(Line& line, Change& change) const;
  void overtake_yielding_rounds(const Place& waiting, Change& change);
  void set_barring(Entry& entry);
  void record(Hash key, const Owner& owner);

  // What each read loads lies apart from what each write changes.
  std::atomic<size_t> bars_ = 0;  // The holds, and the entries that bar reads.
  std::atomic<uint64_t> doubts_ = 0;
  const size_t recalled_keys_;
  const size_t lone_rounds_;
  std::map<Hash, std::string> prefixes_;  // What stands for a flush in the past. Each user has one.
  List<Hold> holds_;
  List<Flush> flushes_;
  Tick doubted_through_ = 0;

  mutable std::mutex mutex_;
  std::unordered_map<Hash, Line> lines_;
  List<Entry> entries_;       // By their ticks.
  std::deque<Entered> past_;  // Its last is that of `now_`.
  std::atomic<Tick> now_ = 0;
};

}  // namespace tessera::gateway
