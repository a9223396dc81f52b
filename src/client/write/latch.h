// A plain put's hold on its key's latch. See format/deed.h.
#pragma once

#include "client/routing/route.h"
#include "format/latch_word.h"
#include "verbs/verb_run.h"

namespace tessera {

// The link that it was asked for on must outlast the hold.
class Latch {
 public:
  // Adds the CAS to a run on the home's link, which is open. The route's index must have deeds.
  uint32_t take(VerbRun& run, const Route& route, KeyHash hash, SlotIndex first_bucket, int64_t now_ms);
  // Call it with the reply to that CAS, in whatever epoch.
  void note_reply(Link& link, const Route& route, const char* before) {
    if (load<Word>(before) == mask(route)) link_ = &link;
  }
  // Of a latch's bytes, unless it is free or damaged.
  static std::optional<LatchWord> holder(const Route& route, const char* bytes) {
    const Word word = load<Word>(bytes) ^ mask(route);
    const auto holder = std::bit_cast<LatchWord>(word);
    return word != Word{} && holder.check == holder.right_check() ? std::optional(holder) : std::nullopt;
  }
  RegionOffset address() const { return address_; }

  // Whether it is held.
  explicit operator bool() const { return link_ != nullptr; }
  bool is_on(const Link& link) const { return link_ == &link; }

  // If a record has been sent under its deed, that must first be overwritten on the same connection.
  void release(const Route& route) {
    if (link_ != nullptr) let_go(route);
  }

 private:
  static Word mask(const Route& route) { return LatchWord::mask(route.home().mask); }
  void let_go(const Route& route);

  Link* link_ = nullptr;
  RegionOffset address_{};
  Word word_;
};

}  // namespace tessera
