// The batch that begins an archiver's base says which keys the base has. It does so in an overtaken entry,
// which no reader takes for a key.
#pragma once

#include <optional>

#include "format/archiving.h"

namespace tessera::archiver {

// Returns the payload.
std::string label_base(const Prefixes& prefixes);
// Empty for the base of an earlier keeper, which has no label.
std::optional<Prefixes> read_label(Bytes payload);

// Finds the prefixes of such a base from their hash.
class LabelGuesser {
 public:
  explicit LabelGuesser(std::vector<Prefixes> guesses);

  // Its start may be one of them, up to its first punctuation mark.
  void see(Bytes key);
  // It tries each guess, and then every choice among their prefixes and those starts.
  std::optional<Prefixes> find(uint32_t hash) const;

 private:
  void consider(Bytes prefix);

  std::vector<Prefixes> guesses_;
  Prefixes candidates_{""};
};

}  // namespace tessera::archiver
