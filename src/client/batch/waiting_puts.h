// The plain puts of a batch that have found their latches taken by other puts of their keys. They write
// nothing, and watch their slots together. One that sees its rival published ends as overwritten, by the rule
// of Write::saw_newer_put(). Any other becomes a Write.
#pragma once

#include "client/batch/put_row.h"

namespace tessera {

class WaitingPuts final : public PutRow {
 public:
  WaitingPuts(Party& party, PooledVector<Put> puts) : PutRow(party) { puts_ = std::move(puts); }

  // Says whether their batch has logged, and so will ask the standbys and send the home its publishes.
  void wait(bool beside_records);

 private:
  void look_up() override;
  void look(Duration patience);
  void after_look();
  void judge();
  void retry() override;

  uint32_t looks_ = 0;
  Time waits_until_;
};

}  // namespace tessera
