// Chooses how much of each key's history a cut keeps. It knows nothing of records.
//
// Nothing says in which order the lives of a key came, so where two would both be left open it has to guess
// which to drop. A failure takes it back to the last guess that had a part in it, and it never drops that set
// of lives again. It ends with a cut, with the proof that there is none, or when it has used up its steps.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace tessera::archiver {

struct CutProblem {
  // A key's versions from an insert to a delete.
  struct Life {
    size_t steps = 0;
    size_t least = 0;     // So many must be kept.
    bool ends = false;    // Its last step is the delete.
    size_t key_from = 0;  // The range of its key's lives, which are in their likely order.
    size_t key_to = 0;
  };
  struct Step {
    size_t life = 0;
    size_t index = SIZE_MAX;  // The default is one that the archive lacks.

    bool is_in(std::span<const size_t> kept) const { return index < kept[life]; }
  };
  struct Need {
    Step step;
    Step cause;
  };

  std::vector<Life> lives;
  std::vector<Need> needs;
  // It takes back no guess after so many steps, which last some seconds. They are counted and not timed, so
  // that the same files always give the same cut.
  uint64_t most_work = 10'000'000'000;
};

// How many steps of each life to keep, so that no key has two open lives. Only if it finds no other way does
// it leave a step without its cause, or keep too little of a life.
std::vector<size_t> solve(const CutProblem& problem);

}  // namespace tessera::archiver
