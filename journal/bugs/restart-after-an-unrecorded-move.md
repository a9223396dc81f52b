# `restart-after-an-unrecorded-move`

**Found by** the simulator, in seeds 8138643 and 8180415 of 200,000 on `570b626`. Neither became whole again, with all servers up. On real processes of 0.3.0, two restarts that `ok-to-stop` had cleared lost all 100 keys.

**Cause.** A keeper had copied a block to an empty server, and its write of the segment table was held up on the way to the standby. Status reads only the tables, so it took that server's restart for the loss of nothing, and
cleared a second server. The keeper then wrote its table, which named the dead server, and freed the block's old place. `whole` had a shorter window of the same kind: after a broken connection the keeper
published the view with the loss first, and wrote the table afterwards.

**Fix.** There are three parts.

- `ok-to-stop` waits until the view has every loss and has reached every copy, as `whole` already did (`Inspection::note_gaps`).
- A keeper whose table is ahead of the copies' writes it before any view (`Worker::save_segments`). So whoever finds the loss in every copy's view also finds the block in a table.
- While a shard lacks a block, `ok-to-stop` also refuses a server that holds nothing, since a block may be on its way there.

**Cost.** After the restart of an empty server, the next waits until the keepers have noticed it. An empty spare cannot be restarted during a rebuild unless it is drained. During a rolling upgrade, a keeper of 0.3.0 still has the shorter window.

**Considered.** The keeper could go back to the old place when the new one is lost. But the copies may have either, and stripes may have been added to the new one, so the same loss would return the other way round.

**Tests.** The stories `ARestartFollowsOneThatTookAnUnrecordedBlock` (mutant `stop_while_unsettled`), `AViewHasTheLossOfAnUnrecordedBlock` (mutant `view_before_table`) and `AnEmptyServerIsToStopWhileABlockIsMissing`, and the script.
