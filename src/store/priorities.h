// A shard's priority words, as one client last saw them. Keys share them by hash.
#pragma once

#include "format/directory.h"
#include "store/route.h"

namespace tessera {

class Priorities {
 public:
  struct Seen {
    PriorityWord word;
    Time since;  // When its ticket first showed.
  };

  Priorities(Env& env, uint64_t address) : env_(env), address_(address) {}

  const Seen& of(uint32_t key) const { return seen_[key % kPriorityWords]; }
  void swap(const Route& route, uint32_t key, PriorityWord from, PriorityWord to) const;

  // Reads all the words with the home's next message, unless that was done a moment ago.
  void refresh(const Route& route);
  // For a waiting writer, who reads its own word with each look and then notes it.
  void read(Round& round, const Route& route, uint32_t key, PriorityWord& into) const;
  void note(uint32_t key, PriorityWord word);

  // How long waiting writers have lately taken for a look. Their patience with each other follows it.
  Duration round_trip() const { return round_trip_; }
  void note_round_trip(Duration time);

 private:
  uint64_t address_of(uint32_t key) const { return address_ + (key % kPriorityWords * kWordBytes); }
  Task<> read_all(std::shared_ptr<Link> home);

  Env& env_;
  uint64_t address_;
  std::array<Seen, kPriorityWords> seen_;
  Duration round_trip_{0};
  Time refresh_at_;
  Scope reads_;
};

}  // namespace tessera
