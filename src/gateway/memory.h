// Keeps the gateway within --buffer-memory.
//
// Whatever holds memory has a charge, on the account of its connection or its thread. Memory whose size a
// client chooses is asked for before it is allocated. The accounts draw on one budget.
#pragma once

#include <atomic>
#include <utility>

#include "base/bytes.h"

namespace tessera::gateway {

// What an account may hold however short the budget is, so that small commands always run.
constexpr size_t kScantBytes = 64 * kKiB;
constexpr const char* kNoMemory = "the gateway is short of memory";

// Any thread may use it.
class Budget {
 public:
  explicit Budget(uint64_t bytes) : most_(bytes) {}

  uint64_t used() const { return used_.load(std::memory_order_relaxed); }
  // Connections then stop reading ahead and run one command at a time. The other half is for the
  // answers that are on their way, so that few commands are refused.
  bool is_short() const { return used() > most_ / 2; }

 private:
  friend class Account;

  const uint64_t most_;
  std::atomic<uint64_t> used_ = 0;
};

// For one thread. It draws in coarse steps, so that threads seldom touch the budget.
class Account {
 public:
  explicit Account(Budget& budget, size_t granted = kScantBytes) : budget_(budget), granted_(granted) {}
  Account(const Account&) = delete;
  Account& operator=(const Account&) = delete;
  ~Account() = default;

  bool is_short() const { return budget_.is_short(); }

 private:
  friend class Charge;

  // Returns false if it has grown past what the budget has.
  bool change(size_t from, size_t to) {
    const size_t before = bytes_ / kScantBytes;
    bytes_ += to - from;
    const uint64_t drawn = (bytes_ / kScantBytes - before) * kScantBytes;
    if (drawn == 0) return true;
    return (budget_.used_ += drawn) <= budget_.most_ || to < from || bytes_ < granted_;
  }

  Budget& budget_;
  const size_t granted_;
  size_t bytes_ = 0;
};

class Charge {
 public:
  // With no account it grants everything.
  Charge() = default;
  explicit Charge(Account& account) : account_(&account) {}
  Charge(Charge&& other) noexcept : account_(other.account_), bytes_(std::exchange(other.bytes_, 0)) {}
  Charge& operator=(Charge&& other) noexcept {
    std::swap(account_, other.account_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Charge() { set(0); }

  size_t bytes() const { return bytes_; }
  // For memory that is held already.
  void set(size_t bytes) { change(bytes); }
  // Asks to hold this much in all. If that is refused, the charge stays as it was.
  [[nodiscard]] bool ask(size_t bytes) {
    const size_t before = bytes_;
    if (change(bytes)) return true;
    change(before);
    return false;
  }

 private:
  bool change(size_t bytes) {
    const size_t before = std::exchange(bytes_, bytes);
    return bytes == before || account_ == nullptr || account_->change(before, bytes);
  }

  Account* account_ = nullptr;
  size_t bytes_ = 0;
};

}  // namespace tessera::gateway
