# `unseen-close-undoes-a-later-write`

**Found by** runs of [hasty-clients-mset-undoes-a-later-write](hasty-clients-mset-undoes-a-later-write.md) on crowded cores, and by an independent test as `resend-outruns-the-close-of-its-mset`.

**How it showed.** A client gave up on an `MSET`, sent it again, and then stored a purchase in one of its keys. The first sending overwrote that, in up to 2 of 200 saves.

**Cause.** The gateway ordered a write before later ones only once that write's own thread had seen the connection close. The thread may be held up, and the close may be late or never come.

**Fix.** Each write has a turn, which is a time, and waits for the holds from before it (`gateway/execute/turn.h`).

- Before it takes its turn, it asks the kernel for closes that their threads have not seen, and waits until they have. A write that is read late is dated back to its arrival.
- A write that is not done holds its keys against writes that come 50 ms after it, whatever its client does. Reads do not wait for it, because they must go on while no keeper runs.
- An `MSET` that waits for a group that is out must not stop its healthy keys (`outage-stops-msets-of-healthy-keys`). After 250 ms it lets others pass, and is refused if one has.

**Rejected.** Holding every write's keys from its start would put a lock on the common path, and end the batching of a busy counter. Refusing a late write whose key has been written since would refuse jobs that only close their sending side.

**Cost.** One `poll` for each read from a socket that brings a write, and one timer for each busy connection. A close on a thread that runs a long script holds the other threads' writes up. Writes of one key that take over 50 ms for their size are no longer batched. For slow links see [slow-writes-of-a-counter-pile-up](slow-writes-of-a-counter-pile-up.md).

**What remains.** Two gateways do not know of each other. If a close never arrives, a write that its thread has not read, or that waits behind others of its pipeline, is like one that the network has delayed. A flush then holds nothing either.

**Tests.** `UnseenClose.*`, and the three scripts.

**Later.** Turns and their times have given way to [the rule for closed connections](../closed-connections.md).
