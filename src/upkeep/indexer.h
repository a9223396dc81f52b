// Completes new standbys, and grows the index.
#pragma once

#include "upkeep/extents.h"

namespace tessera {

class Indexer {
 public:
  Indexer(Tenure& tenure, Extents& extents) : tenure_(tenure), extents_(extents) {}

  bool copy_due() const;
  // Runs between folds and never during one, or it could overwrite a slot that a fold has just moved.
  Task<bool> copy_more();

  // An insert has found no free slot.
  void ask_for_growth() { asked_in_epoch_ = tenure_.view().epoch; }
  bool growth_due() const;
  Task<bool> grow();
  // Inserts wait for a level that there is no memory for.
  bool stuck() const { return inserts_wait_ && tenure_.env().now() < retry_at_; }

 private:
  Tenure& tenure_;
  Extents& extents_;
  uint32_t copying_in_epoch_ = 0;
  uint64_t copied_slots_ = 0;
  uint32_t asked_in_epoch_ = 0;
  bool inserts_wait_ = false;
  Time retry_at_;
};

}  // namespace tessera
