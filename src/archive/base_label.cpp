#include "archive/base_label.h"

#include "archive/batch.h"
#include "format/archive.h"

namespace tessera::archiver {

constexpr Bytes kLabelKey{"\0prefixes", 9};

std::string label_base(const Prefixes& prefixes) {
  std::string payload;
  encode_entry({.key = kLabelKey, .value = archive::encode(prefixes), .overtaken = true}, payload);
  return payload;
}

std::optional<Prefixes> read_label(Bytes payload) {
  std::vector<Entry> entries;
  if (!decode_entries(payload, entries) || entries.size() != 1 || entries.front().key != kLabelKey)
    return std::nullopt;
  return archive::decode<Prefixes>(entries.front().value);
}

LabelGuesser::LabelGuesser(std::vector<Prefixes> guesses) : guesses_(std::move(guesses)) {
  for (const Prefixes& guess : guesses_) {
    for (const std::string& prefix : guess) consider(prefix);
  }
}

void LabelGuesser::see(Bytes key) {
  if (const size_t mark = key.find_first_of(":/._-|#"); mark != Bytes::npos)
    consider(key.substr(0, mark + 1));
}

void LabelGuesser::consider(Bytes prefix) {
  // A wrong choice then has the hash about once in a million searches.
  constexpr size_t kMostCandidates = 12;
  if (candidates_.size() < kMostCandidates && std::ranges::count(candidates_, prefix) == 0)
    candidates_.emplace_back(prefix);
}

std::optional<Prefixes> LabelGuesser::find(uint32_t hash) const {
  const auto fits = [&](const Prefixes& guess) {
    return Archiving{.prefixes = guess}.hash_of_prefixes() == hash;
  };
  if (const auto guess = std::ranges::find_if(guesses_, fits); guess != guesses_.end()) return *guess;
  for (uint32_t choice = 1; choice < 1U << candidates_.size(); ++choice) {
    Prefixes chosen;
    for (size_t i = 0; i < candidates_.size(); ++i) {
      if ((choice >> i & 1) != 0) chosen.push_back(candidates_[i]);
    }
    if (fits(chosen)) return chosen;
  }
  return std::nullopt;
}

}  // namespace tessera::archiver
