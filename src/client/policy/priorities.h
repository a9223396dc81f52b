// A shard's priority words, as one client last saw them: a small hash table of the keys that writers wait
// for.
#pragma once

#include "client/routing/route.h"
#include "format/directory.h"

namespace tessera {

class Priorities final : Round {
 public:
  using Words = std::array<PriorityWord, kPriorityWords>;

  Priorities(Env& env, RegionOffset address) : env_(env), address_(address) {}

  bool any_is_taken() const { return any_; }
  // The place of the word that names this key, or else of one that it could have.
  uint32_t place_of(uint32_t key) const;
  const PriorityWord& at(uint32_t place) const { return words_[place]; }
  // When that word's ticket first showed.
  Time since(uint32_t place) const { return since_[place]; }
  void swap(const Route& route, uint32_t place, PriorityWord from, PriorityWord to) const;

  // Reads the words with the home's next message, unless that was done a moment ago.
  void refresh(const Route& route, Time now) {
    if (now >= refresh_at_ && !pending()) start_refresh(route, now);
  }
  // For a waiting writer, who reads them with each look and then notes them.
  void read(Round& round, Link& home, std::span<PriorityWord> into) const {
    round.read(home, address_, mutable_bytes_in(into));
  }
  void note(std::span<const PriorityWord> words);

  // How long waiting writers have lately taken for a look. Their patience with each other follows it.
  Duration round_trip() const { return round_trip_; }
  void note_round_trip(Duration time);

 private:
  void start_refresh(const Route& route, Time now);
  void end_refresh();

  Env& env_;
  RegionOffset address_;
  Words words_;
  std::array<Time, kPriorityWords> since_;
  bool any_ = false;
  Duration round_trip_{0};
  Time refresh_at_;
  Slice refreshed_;
};

}  // namespace tessera
