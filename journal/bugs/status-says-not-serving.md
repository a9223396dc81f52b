# `status-says-not-serving`

**Found by** a bulk load on many shards.

**How it showed.** A third of the readings of status said that a healthy cluster did not serve.

**Cause.** With hundreds of growing indexes, some shard is always in a planned pause.

**Fix.** Status reads again, and a shard counts if one reading found it whole and nothing has been lost since. `ok-to-stop` still goes by the last reading alone.

**Cost.** Status takes longer during pauses.

**Test.** `StatusReadings.ShardsThatPauseInTurnLeaveTheClusterWhole` and `StatusReadings.APauseThatLastsOrALossIsNotHidden`.
