// Counts the subscribers of the whole cluster. A client writes how many it has for each name in that name's
// roster, under a random id. The lines count for as long as that id's pulse, a key that expires, is renewed.
// An id whose pulse has stopped is never used again, so anybody may strike its lines out.
#pragma once

#include <map>
#include <set>

#include "client/notice/host.h"
#include "client/routing/loss_marks.h"
#include "format/ring.h"

namespace tessera {

class Rosters {
 public:
  using Counts = std::map<std::string, uint64_t, std::less<>>;

  Rosters(NoticeHost& host, const LossMarks& losses) : host_(host), losses_(losses) {}

  // If it fails, the subscriber is not counted, or soon no longer.
  Task<Cause> join(ChannelName channel, Time deadline);
  // If it fails, it still takes effect later. TESSERA_ABSENT if this client has no such subscriber.
  Task<Cause> quit(ChannelName channel, Time deadline);
  // Of one name, or of all names of that kind which it matches as a pattern.
  Task<Cause> count(ChannelName wanted, bool matching, Time deadline, Counts& counts);

 private:
  // This client's part in one roster.
  struct Roster {
    Roster(Rosters& its_owner, uint32_t its_number) : owner(its_owner), number(its_number) {}

    Rosters& owner;
    const uint32_t number;
    std::map<std::pair<ChannelKind, std::string>, uint32_t> own;
    std::set<uint64_t> struck;  // Ids whose lines are to go.
    uint64_t changes = 0;
    uint64_t tried = 0;  // The changes that the latest write has carried.
    Cause outcome;       // Of that write.
    Signal written{owner.host_.env};
    bool is_writing = false;
    std::string value;
  };

  Roster& roster_at(uint32_t number) { return rosters_.try_emplace(number, *this, number).first->second; }
  bool drop(Roster& roster, ChannelName channel);
  void rewrite(Roster& roster);
  Task<Cause> await_write(Roster& roster, Time deadline);
  Task<> keep_writing(Roster& roster);
  static tessera_action plan(void* context, tessera_item* item);
  Task<> keep_pulse();
  void rewrite_own(uint64_t former_id);
  Task<Cause> tally(std::vector<uint32_t> numbers, std::function<bool(ChannelName)> is_wanted, Time deadline,
                    Counts& counts);
  Task<> sweep();

  NoticeHost& host_;
  const LossMarks& losses_;
  std::map<uint32_t, Roster> rosters_;
  uint64_t subscribers_ = 0;
  uint64_t id_ = 0;  // It is 0 unless its pulse has been stored.
  Cause pulse_failure_;
  Signal pulsed_{host_.env};
  bool is_pulsing_ = false;
  Scope tasks_;
};

}  // namespace tessera
