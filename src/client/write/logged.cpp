#include "client/write/logged.h"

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

// Whether no replay can have found the record. A home that was dropped uncut has passed its log to nobody,
// whereas a standby may have done so in a hand-over that was never committed.
bool Logged::missed_every_log(const View& view) const {
  const CopySet cut_on = cut_at_ending(view);
  return may_hold == 0 || (may_hold == kHomeCopy && cut_on != 0 && (cut_on & kHomeCopy) == 0);
}

bool Logged::is_in_doubt(const Route& route, const View& view) const {
  return (route.replayed_epoch > epoch || unanswered) && !missed_every_log(view);
}

// It was if it is of a later epoch, and a cut that preceded all of those had yet to come.
bool Logged::began_before(const Record& newest, const View& view) const {
  return newest.epoch != in_record(epoch) && (cut_at_ending(view) & reached) != 0;
}

}  // namespace tessera
