// Tells whether a server's memory can be believed.
//
// Keepers keep writing the time to each server that has not gone back to a snapshot, which is called its
// stamp. A server with an old stamp was paused, was restored, or has no keeper. Nothing in it tells which, so
// a reader waits for the next stamp, however long that takes. See keeper/membership/attendant.h.
//
// A time that is ahead looks new again later. So a stamp has both the keeper's time and the server's, and is
// new only if both are.
#pragma once

#include "format/directory.h"
#include "verbs/link.h"

namespace tessera {

constexpr Duration kBetweenStamps = 500ms;
// One visit of a keeper may be missed.
constexpr Duration kStampLasts = 1250ms;

inline Word stamp_at(int64_t time_ms, uint16_t lapses = 0, uint32_t server_lead_ms = 0) {
  return with_word_check(as_word(StampWord{time_ms, lapses, server_lead_ms}));
}

// A client's word that it had the server in view through `count` lapses in a row, the last of which ended
// with that number. It lies in the place of the first stamp, and would pass for the oldest.
inline Word testimony_of(uint16_t lapses, uint16_t count) { return stamp_at(1, lapses, count); }
// That count, or 0 if the word is no testimony of that lapse.
inline uint16_t count_watched(Word word, uint16_t lapses) {
  const auto count = static_cast<uint16_t>(std::bit_cast<StampWord>(word).server_lead_ms);
  return word == testimony_of(lapses, count) ? count : 0;
}

// One reader's judgement of one server. Give it the readings in the order in which they were sent.
class Attendance {
 public:
  struct Reading {
    Time sent;
    int64_t own_ms = 0;  // This machine's Unix time then.
    int64_t server_ms = 0;
    Word first;  // See Directory::first_stamp().
    Word regular;

    Word stamp() const { return has_regular_stamp() ? regular : first; }
    bool has_regular_stamp() const { return nearest_intact(regular, passes_word_check) != Word{}; }
    // Read the server's life behind this, because a new life is stamped too.
    void send(Env& env, Round& round, Link& link, const Directory& directory);
    // A stamp that is damaged beyond repair counts as the oldest possible.
    StampWord decoded() const;
    // Of the stamp, by the server's clock alone, so it does not matter how that is set.
    Duration age() const;
    // The one with which a keeper vouches for what it has read.
    Word next_stamp(int64_t cluster_ms, uint16_t lapses) const;
  };

  enum class Belief : uint8_t {
    kNone,
    kAsOfTheLast,  // A keeper has vouched for the memory since the reading before this one was sent.
    kWatched,      // No keeper has lately, but this reader has had the server in view ever since one did.
    kAsOfThis,
  };

  Belief judge(const Reading& reading, Time now);
  // Whether a wall clock has had time for a restore since the last reading. A cluster with no lease does not
  // go by the monotonic clock alone.
  bool shows_a_gap(const Reading& reading, const Geometry& geometry) const;
  // Call this before a reading that was made on another connection. A restore ends a busy one, and can bring
  // back a later stamp than this reader last saw, so that is no sign of a keeper.
  void lose_sight() {
    believed_as_of_.reset();
    last_sent_.reset();
  }

 private:
  // How far a stamp's two times are behind the reader's clock. The server's clock alone cannot judge them,
  // since a restore can put it back.
  struct Ages {
    Duration keepers{0};
    Duration servers{0};

    bool are_close_to(Ages other) const;
  };

  int64_t stamp_ms_ = 0;
  // These three are from the last reading.
  Ages ages_;
  int64_t own_ms_ = 0;
  int64_t server_ms_ = 0;
  std::optional<Time> last_sent_;
  std::optional<Time> believed_as_of_;
  Ages usual_;  // Of a new stamp. They are zero unless a clock is wrong.
};

}  // namespace tessera
