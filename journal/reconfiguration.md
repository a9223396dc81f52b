# One procedure for every change of copies

**Problem.** The starting design has three procedures (a lost home, a lost standby, a planned move). It freezes chunks at
recorded lengths. And for a server that was only paused it needs a merge of two half-complete copies, which its models do
not cover.

| question | the starting design | now | price |
|---|---|---|---|
| Bytes that arrive after the log was read | Record each chunk's length where a successor finds it. | Cut the owners of open chunks first, so that none arrive. | Clients reconnect to the heir, during the lease wait. |
| A new standby's log | Starts empty, and old chunks are folded first. | Is given the whole log before the epoch is active. | A lost standby pauses its shards for that copy. |
| The paused home wakes after its heir has crashed | Merge two checkpoints and two logs. | Until the new standby has its index, a fold leaves [a note in the log](keeper-lanes.md#folding-while-the-index-is-copied). So any retired index, and the current log, hold everything. | The log must hold those notes while the index is copied. |
| The heir fails during its replay | Not covered. | A commit before the replay is the point of no return. Until then the old home can resume. | One more etcd write. |
| A paused block server returns | It is emptied, and joins afresh. | It is marked up again, with whatever has not been rebuilt yet. | None. |

The old rules were not built, so there are no figures for them. With the new ones a killed home pauses its shards for
about 125 ms, of which 112 are the lease. The longest wait on the main job was 193 ms in the first quiet run.

The rules named `no_freeze`, `no_fold_old` and `give_without_cut` keep their mutants, which now take out the cut and the
giving of the log. The model's search does not cover this procedure. The simulator does.

**Wrong guesses.** That the pause is the longest wait. After a silence of 750 ms, the longest was 1.4 s: every client took
a large chunk for its backlog and another ahead, and filled the log. Chunks now shrink when the log is crowded. Both causes were read
from the code and not caught in the act. The other: a decode that met one broken connection fell back on the silent
server, and waited out its own timeout there.
