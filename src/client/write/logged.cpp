#include "client/write/logged.h"

#include "base/check.h"

namespace tessera {

void Logged::add(const Route& route, const Record& record) {
  static_cast<LoggedAt&>(*this) = {route.layout.index().part_of(record.slot).epoch, record.slot,
                                   record.replaced, route.epoch};
  number = attempts.empty() ? record.version : std::min(number, record.version);
  attempts.emplace_back(record.version, record.epoch);
  reached = 0;
  may_hold = ~CopySet{0};
  met_fence = false;
  keeps_number.reset();
}

void Logged::note_end(const Publication& publication) {
  reached = publication.reached;
  met_fence = publication.met_fence;
  frame_end = publication.frame_end;
  if (attempts.size() == 1) may_hold = publication.may_hold;
  unanswered = unanswered || publication.end == Publication::End::kUnanswered;
}

// None if the epoch in which they were logged has not ended, or did so too long ago.
CopySet Logged::cut_at_ending(const View& view) const {
  const auto ending = std::ranges::find(view.endings, epoch, &Ending::epoch);
  return ending == view.endings.end() ? 0 : ending->cut_on;
}

// Every try at a failover has its own epoch. One that is interrupted may have passed records between any two
// logs, or dropped a log, and the view does not say so. So only the first try lets the ending tell which log
// was replayed.
bool Logged::ended_at_first_try(const View& view) const {
  const bool next_was_active = std::ranges::count(view.endings, epoch + 1, &Ending::epoch) != 0;
  return cut_at_ending(view) != 0 && (view.epoch == epoch + 1 || next_was_active);
}

// Whether no replay can have found the record. A home that the first try dropped uncut has passed its log to
// nobody.
bool Logged::missed_every_log(const View& view) const {
  if (may_hold != kHomeCopy) return may_hold == 0;
  const CopySet cut_on = cut_at_ending(view);
  return cut_on != 0 && (cut_on & kHomeCopy) == 0 &&
         (ended_at_first_try(view) || TESSERA_MUTANT(uncut_home_gave_nothing));
}

// The chunk was open on every standby at the fence, and nothing is folded between a fence and its replay. So
// the heir had the record, or else the home stayed and kept its claims.
bool Logged::number_outlasted_the_fence(const View& view) const {
  return met_fence && !view.endings.empty() && view.endings.back().epoch == epoch &&
         (ended_at_first_try(view) || TESSERA_MUTANT(fence_vouches_for_every_try));
}

bool Logged::is_in_doubt(const Route& route, const View& view) const {
  return (route.replayed_epoch > epoch || unanswered) && !missed_every_log(view);
}

// It was if it is of a later epoch, and a cut that preceded all of those had yet to come.
bool Logged::began_before(const Record& newest, const View& view) const {
  return newest.epoch != in_record(epoch) && (cut_at_ending(view) & reached) != 0;
}

}  // namespace tessera
