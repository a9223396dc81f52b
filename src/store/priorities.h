// A shard's priority words, as one client last saw them: a small hash table of the keys that writers wait
// for.
#pragma once

#include "format/directory.h"
#include "store/route.h"

namespace tessera {

class Priorities {
 public:
  using Words = std::array<PriorityWord, kPriorityWords>;

  Priorities(Env& env, uint64_t address) : env_(env), address_(address) {}

  // The place of the word that names this key, or else of one that it could have.
  uint32_t place_of(uint32_t key) const;
  const PriorityWord& at(uint32_t place) const { return words_[place]; }
  // When that word's ticket first showed.
  Time since(uint32_t place) const { return since_[place]; }
  void swap(const Route& route, uint32_t place, PriorityWord from, PriorityWord to) const;

  // Reads the words with the home's next message, unless that was done a moment ago.
  void refresh(const Route& route);
  // For a waiting writer, who reads them with each look and then notes them.
  void read(Round& round, Link& home, Words& into) const {
    round.read(home, address_, mutable_bytes_in(into));
  }
  void note(const Words& words);

  // How long waiting writers have lately taken for a look. Their patience with each other follows it.
  Duration round_trip() const { return round_trip_; }
  void note_round_trip(Duration time);

 private:
  Task<> read_alone(std::shared_ptr<Link> home);

  Env& env_;
  uint64_t address_;
  Words words_;
  std::array<Time, kPriorityWords> since_;
  bool any_ = false;
  Duration round_trip_{0};
  Time refresh_at_;
  Scope reads_;
};

}  // namespace tessera
