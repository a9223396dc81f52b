// A fold note: a frame in which a keeper lists the slots that a fold has moved. It belongs to no key.
#pragma once

#include "format/record.h"

namespace tessera {

// What such a frame has in place of a slot's number. No index is that large.
constexpr SlotIndex kFoldNoteSlot{UINT32_MAX};

// The record's value is a list of entries, each a slot's number and then the slot.
constexpr uint64_t kNotedSlotBytes = sizeof(SlotIndex) + sizeof(Slot);

// From this level on, an entry may have kFoldNoteSlot for its number. Its slot then only points into a
// segment that holds survivors of a cleaning.
constexpr uint32_t kSurvivorsLevel = 5;

// Takes the record of a frame, where it lies.
inline bool is_fold_note(Bytes record) {
  return RecordCodec::peek_logged(record.data()).slot == kFoldNoteSlot;
}

}  // namespace tessera
