#include "upkeep/copies.h"

namespace tessera {

void read_range(Round& round, Tenure& tenure, const Copy& copy, uint64_t offset, MutableBytes into) {
  Link& link = tenure.link(copy);
  tenure.layout().for_each_part(copy, offset, into.size(), [&](uint64_t at, uint64_t done, uint64_t length) {
    round.read(link, at, into.subspan(done, length));
  });
}

void write_range(Round& round, Tenure& tenure, const Copy& copy, uint64_t offset, Bytes bytes) {
  Link& link = tenure.link(copy);
  tenure.layout().for_each_part(copy, offset, bytes.size(), [&](uint64_t at, uint64_t done, uint64_t length) {
    round.write(link, at, bytes.substr(done, length));
  });
}

Task<bool> read_words(Tenure& tenure, const Copy& copy, uint64_t offset, std::span<Word> into) {
  Round round;
  read_range(round, tenure, copy, offset, mutable_bytes_in(into));
  if (!co_await round) co_return false;
  const Word mask = copy.mask();
  for (Word& word : into) word = word ^ mask;
  co_return true;
}

Task<bool> write_words(Tenure& tenure, const Copy& copy, uint64_t offset, std::vector<Word> words) {
  const Word mask = copy.mask();
  for (Word& word : words) word = word ^ mask;
  Round round;
  write_range(round, tenure, copy, offset, bytes_in(words));
  co_return co_await round;
}

void read_slot(Round& round, Tenure& tenure, Link& link, const Copy& copy, uint32_t index, Word& stored) {
  round.read(link, tenure.layout().locate(copy, tenure.layout().slot(index)), mutable_bytes_of(stored));
}

void write_slot(Round& round, Tenure& tenure, Link& link, const Copy& copy, uint32_t index, Slot slot) {
  round.write(link, tenure.layout().locate(copy, tenure.layout().slot(index)),
              bytes_of(slot.word() ^ copy.mask()));
}

Task<bool> IndexWalk::read(const Copy& copy) {
  std::vector<Word> words(std::min(tenure_.layout().slots() - first_, kSlotsPerStep));
  if (!co_await read_words(tenure_, copy, tenure_.layout().slot(first_), words)) co_return false;
  slots_.resize(words.size());
  for (size_t i = 0; i < words.size(); ++i) slots_[i] = {static_cast<uint32_t>(first_ + i), Slot(words[i])};
  co_return true;
}

Task<bool> clear_slots(Tenure& tenure, const Copy& copy, uint64_t first, uint64_t end, uint64_t version) {
  for (; first < end; first += kSlotsPerStep) {
    std::vector<Word> words(std::min(end - first, kSlotsPerStep), Slot::unused(version).word());
    if (!co_await write_words(tenure, copy, tenure.layout().slot(first), std::move(words))) co_return false;
  }
  co_return true;
}

Task<bool> borrow_slot(Tenure& tenure, const Copy& copy, Sighting& seen) {
  for (const auto* copies : {&tenure.view().copies, &tenure.view().retired}) {
    for (const Copy& other : *copies) {
      if (other.salt == copy.salt || !other.complete || !tenure.reaches(other)) continue;
      Word word;
      if (!co_await read_words(tenure, other, tenure.layout().slot(seen.index), {&word, 1})) continue;
      if (!Slot(word).intact()) continue;
      seen.slot = Slot(word).with_claims(0);
      co_return true;
    }
  }
  co_return false;
}

Task<bool> copy_slots(Tenure& tenure, const Copy& from, std::vector<Copy> to, uint64_t first) {
  IndexWalk walk(tenure, first);
  if (!co_await walk.read(from)) co_return false;
  std::vector<Word> words;
  words.reserve(walk.slots().size());
  for (Sighting& seen : walk.slots()) {
    // With the log, a checkpoint's slot is as good as the damaged one.
    if (!seen.slot.intact() && !co_await borrow_slot(tenure, from, seen) && tenure.disturbed())
      co_return false;
    words.push_back(
        (seen.slot.claims() > 0 && seen.slot.intact() ? seen.slot.with_claims(0) : seen.slot).word());
  }
  for (const Copy& copy : to) {
    if (!co_await write_words(tenure, copy, tenure.layout().slot(first), words)) co_return false;
  }
  co_return true;
}

}  // namespace tessera
