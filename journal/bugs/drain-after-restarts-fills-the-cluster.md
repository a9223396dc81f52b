# drain-after-restarts-fills-the-cluster

**Found by.** An independent test of the commands. Release 0.3.0 has it too.

**How it showed.** Two servers of one group were restarted, and then the other group was drained. The drain exited with 0, and every put was refused, with 80 MiB stored of 67 usable.

**Cause.** Keepers rank servers by the time at which they joined, and [the room depends on that order](restart-fills-the-cluster.md). The commands' check took it to be the spec's order.

**Fix.** A reading of the status takes that time from each server, where keepers take it from. The views would not do, since they leave out a drained server, which keeps its rank if the drain is undone.
Servers that are new or down count as the youngest. `add-server`, `drain --undo`, `remove-server`, `tune --homes` and the drain of a slow server share the check.

**Cost.** A status reads 16 more bytes from each server. Servers that are added together may still join in another order than the check assumes.

**Test.** `RoomCheck.GoesByTheOrderInWhichServersJoined` and `tests/repros/drain-after-restarts-fills-the-cluster.py`.
