// Keeps a client that polls seldom from holding busy keys between its polls. Only progress rests on this.
//
// Such a client *dozes* between polls. If its requests have met rivals lately, it begins no turn on a key
// while it dozes, nobody waits for it then, and it races while it is awake. A turn that outlasts a poll all
// the same is paid for by standing back. See journal/transactions-on-rows.md.
#pragma once

#include <map>

#include "format/hash.h"
#include "verbs/env.h"

namespace tessera {

class Pace {
 public:
  // Adds one to a count for as long as it lasts.
  class Tally {
   public:
    explicit Tally(int& count) : count_(count) { ++count_; }
    Tally(const Tally&) = delete;
    ~Tally() { --count_; }

   private:
    int& count_;
  };

  explicit Pace(Env& env) : env_(env) {}

  int wanting = 0;  // Requests that want keys which others may want too,
  int holding = 0;  // and those for which others may be waiting.

  void note_rival() { contended_until_ = env_.now() + kContendedFor; }
  bool is_contended() const { return contended_until_ != Time::min() && env_.now() < contended_until_; }
  bool is_racing() const { return (holding > 0 || (wanting > 0 && !dozing_since_)) && is_contended(); }
  // Returns whether that changes is_dozing().
  bool set_dozing(bool dozing);
  bool is_dozing() const { return dozing_since_.has_value(); }
  // False if the deadline came first.
  Task<bool> await_waking(Time deadline);
  // For how long it has dozed in all.
  Duration dozed() const { return dozed_ + (dozing_since_ ? env_.now() - *dozing_since_ : 0ns); }

  // A turn on the key has included so much dozing, and so many clients that doze want the key.
  void charge(KeyHash key, Duration excess, int64_t dozers);
  void forgive(KeyHash key) { standing_back_.erase(key.high); }
  // Until when the client should leave the key to others.
  Time stands_back_until(KeyHash key) const;

 private:
  static constexpr Duration kContendedFor = 10s;
  // Of standing back. So a chance meeting on a quiet key costs nothing.
  static constexpr Duration kCredit = 1s;
  // A turn may also have sat out a failover, and nobody could have used the key then.
  static constexpr Duration kMostDebt = 3s;

  Env& env_;
  Time contended_until_ = Time::min();
  std::optional<Time> dozing_since_;
  Duration dozed_{0};
  std::map<uint64_t, Time> standing_back_;  // By hash.
  Signal woken_{env_};
};

}  // namespace tessera
