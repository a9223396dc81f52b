// The servers that were lost while a rebuild gave them blocks, and have not stayed up since. One that keeps
// crashing is the emptiest each time, and would otherwise draw blocks in and lose them for ever.
#pragma once

#include <map>
#include <set>

#include "format/view.h"
#include "verbs/env.h"

namespace tessera {

class Relapses {
 public:
  void watch(const Member& target) { watched_.emplace(target.id, target.address); }
  void end_rebuild() {
    std::erase_if(watched_, [this](const auto& each) { return !members_.contains(each.first); });
  }

  void look(const View& view, Time now) {
    for (const auto& [member, address] : watched_) {
      if (!view.is_up(member)) lost_at_[address] = now;
    }
    std::erase_if(watched_, [&](const auto& each) { return !view.is_up(each.first); });
    std::erase_if(lost_at_, [&](const auto& each) { return now - each.second > kStaysUp; });
    members_.clear();
    for (const Member& member : view.members) {
      if (!member.up || !lost_at_.contains(member.address)) continue;
      members_.insert(member.id);
      watch(member);
    }
  }
  // Those that were up again at the last look.
  const std::set<uint32_t>& members() const { return members_; }

 private:
  static constexpr Duration kStaysUp = 30s;

  std::map<uint32_t, std::string> watched_;  // Members, with their addresses.
  std::map<std::string, Time> lost_at_;
  std::set<uint32_t> members_;
};

}  // namespace tessera
