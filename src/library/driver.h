// Runs a Store on a real event loop, for one thread.
//
// The store's code is not written to survive an exception, such as a failed allocation. So after one the
// driver discards the whole store, ends the requests that it held, and opens a new one in the background.
#pragma once

#include <bitset>

#include "client/store.h"
#include "client/write/abandoned.h"
#include "library/intake.h"
#include "library/starvation.h"
#include "library/stubs.h"
#include "net/loop.h"

namespace tessera::library {

// The shards for which the store has refused a request as busy. Later ones wait behind it, to keep their
// order.
class BusyShards {
 public:
  BusyShards() = default;
  explicit BusyShards(Sharding sharding) : sharding_(sharding) {}

  void add(tessera_bytes key) { busy_.set(bit_of(key)); }
  bool has(tessera_bytes key) const { return busy_.any() && busy_[bit_of(key)]; }
  size_t shard_of(tessera_bytes key) const { return sharding_.shard_of(key); }

 private:
  size_t bit_of(tessera_bytes key) const { return shard_of(key) % busy_.size(); }

  Sharding sharding_;
  std::bitset<4096> busy_;
};

class Driver {
 public:
  using Limit = std::optional<Duration>;

  static constexpr Cause kConnecting{TESSERA_BUSY, "the client is still connecting"};

  // Starts to open the store. It keeps trying until that succeeds. Throws if there is no event loop to be
  // had.
  explicit Driver(ClientSettings settings);
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;
  ~Driver();

  // kConnecting until the first attempt has ended, and then how the latest one did.
  Cause open_state() const { return open_state_; }
  // Whether submit() may be called. Otherwise a request must wait behind those that were adopted.
  bool takes_requests() const { return open_state_.status == TESSERA_OK && !holds_requests(); }
  // Where the store has refused an adopted write, which now waits for it.
  BusyShards holds_back_writes() const { return waiting_writes_.empty() ? BusyShards() : busy_with_writes_; }

  // Passes the request straight to the store.
  Cause submit(const tessera_request& request) noexcept;
  // Takes tickets that hold their requests. Each is given to the store as soon as it can be.
  void adopt(Tickets& tickets) noexcept;

  // Starts what was submitted, without looking at the sockets.
  void run_timers() noexcept;
  // Reads the sockets until they are empty or `until` has passed, but at least once. It runs no timer.
  void hear(Time until) noexcept;
  // Waits for an event, a timer or the limit, even if there are results, and does all the work that there is.
  // Returns whether a socket was ready.
  bool turn(Limit limit) noexcept;
  Limit until_due();
  Time now() { return loop_.now(); }
  int fd() const { return loop_.fd(); }

  bool is_racing() const { return usable() && store_->is_racing(); }
  bool set_dozing(bool dozing) noexcept;
  bool has_results() const { return holds_results() || (usable() && store_->has_results()); }
  // Requests that have no result yet.
  size_t unfinished() const;
  bool is_idle() const { return !holds_requests() && unfinished() == 0 && (!usable() || store_->is_tidy()); }
  // Returns results, which last until release_results(), and takes their requests off `intake`. Tickets that
  // hold their results move to `lent`, which must be empty.
  size_t take(std::span<tessera_result> results, Tickets& lent, Intake& intake) noexcept;
  void release_results() noexcept;
  // Hands over what the results that the store has lent point at. Throws std::bad_alloc.
  std::shared_ptr<void> detach_results() { return store_ ? store_->detach_results() : nullptr; }
  // Copies results into their tickets, until they take `room` bytes or more, and returns all that have ended.
  // The others stay in the store, where they count against its limit. It is for an owner that never calls
  // submit().
  Tickets& keep_results(uint64_t room) noexcept;

  collection::PageCache* page_cache() const { return settings_.page_cache.get(); }
  bool archives(Bytes key) { return store_ && !broken_ && store_->archives(key); }
  tessera_stats stats() const;
  int64_t time_ms() { return (now().time_since_epoch() + time_ahead()) / 1ms; }
  Duration time_ahead();

 private:
  bool usable() const { return store_.has_value() && !broken_; }
  bool holds_requests() const { return !waiting_reads_.empty() || !waiting_writes_.empty(); }
  bool holds_results() const { return !ended_.empty() || stubs_.has_lost(); }
  template <class Work>
  void guarded(Work work) noexcept;
  void discard_store() noexcept;
  void start_opening();
  Task<> open();
  BusyShards feed(Tickets& waiting);

  ClientSettings settings_;
  net::Loop loop_;
  AbandonedRecords abandoned_;
  std::optional<Store> store_;
  bool broken_ = false;  // The store met an exception, and is kept only for the results that it has lent.
  Verdict verdict_;
  Cause open_state_ = kConnecting;
  Tickets waiting_reads_;
  Tickets waiting_writes_;  // Those of one shard reach the store in this order.
  BusyShards busy_with_writes_;
  Stubs stubs_;
  Starvation starvation_;
  Tickets running_;
  Tickets ended_;
  // Requests that failed before they reached the store, which counts the others.
  uint64_t unstarted_reads_ = 0;
  uint64_t unstarted_writes_ = 0;
  Timer reopen_timer_{loop_, [this] { start_opening(); }};
  Timer feed_timer_{loop_, [] {}};  // It only causes a turn.
  std::optional<Scope> opening_;
};

}  // namespace tessera::library
