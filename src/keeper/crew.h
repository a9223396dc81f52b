// The hands of one shard. It has them only while its own thread would be too busy, since each costs wake-ups,
// connections and buffers.
#pragma once

#include <deque>

#include "keeper/hand.h"

namespace tessera {

class Crew {
 public:
  Crew(ShardOwner& owner, KeeperHost& host) : owner_(owner), host_(host) {}

  // Hires or dismisses the hands. No errand may be under way.
  void review(bool writers_wait);
  std::span<Hand* const> for_folding() const { return for_folding_; }
  std::span<Hand* const> for_cleaning() const { return for_cleaning_; }

 private:
  Duration cpu_time();
  bool can_hire() const;
  void dismiss();

  ShardOwner& owner_;
  KeeperHost& host_;
  std::map<uint32_t, CrewList> lists_;
  std::vector<Member> members_;  // When the hands were hired.
  std::deque<Hand> hands_;
  std::vector<Hand*> for_folding_;
  std::vector<Hand*> for_cleaning_;
  Time measured_at_ = owner_.env().now();
  Duration cpu_time_ = cpu_time();
  Time next_hiring_;
};

}  // namespace tessera
