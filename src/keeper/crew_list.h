// The connections to one server over which a shard's crew may write. They stand in that server's directory
// before their first verb, so whoever takes the shard over there can cut them too.
#pragma once

#include "format/directory.h"
#include "verbs/link.h"

namespace tessera {

class CrewList {
 public:
  static constexpr size_t kPlaces = size_t{2} * Directory::kCrewWords;

  MutableBytes bytes() { return mutable_bytes_of(words_); }
  void set(size_t place, uint64_t connection);
  // Of a list that was read behind the cut of its writer.
  Task<bool> cut_all(Link& link) const;

 private:
  std::array<Word, Directory::kCrewWords> words_{};
};

}  // namespace tessera
