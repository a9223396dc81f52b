# `abandoned-write-passes-another-gateway`

**Found by** a review. It is no violation, and the gateway's manual describes it.

**How it shows.** A gateway stalls within a long `MSET`. Its client closes, and stores a purchase in one of those keys through another gateway. That ends OK, and the first gateway overwrites it when it resumes.

**Cause.** The turns and holds of [unseen-close-undoes-a-later-write](unseen-close-undoes-a-later-write.md) are in one gateway's memory, so another waits for none of them. On the same gateway, a command that is unread on an open connection holds nothing either.

**One gateway has done it too.** If the script sent its purchase to the stalled gateway, on a connection that was already open and just after the close, it was overwritten in six runs of six on busy cores. That has not been traced. It did not show again in 20 runs of the same gateway code with one to eight threads, 18 of them on busy cores. [late-read-dates-a-waiting-write-back](late-read-dates-a-waiting-write-back.md) has the same effect, but needs a further command, which that script does not send.

**What a fix would take.** No fix has been built. Nothing within the stalled gateway is enough: it can stall between its last look at the client and the sending of a write, and the other gateway must go on without it.

- Dropping the rest of a command at its client's close leaves the keys that are in flight. The close may also be late, and some jobs close only their sending side.
- The store could refuse a late write if its key has been written since the command arrived. Each `SET` would then need a read before it, and a long `MSET` a read of all its keys. A stall before that read would still do the harm, as would a command that the network has delayed.
- So only the client can say which of its writes is the later one. Today it does that with `IFEQ` or `WATCH`.

**Why it is no violation.** A write that has had no answer may take effect at any later time, and closing the connection does not withdraw it. An independent test stalled one Valkey 9.1, and let a client abandon an `MSET` of 1,000 keys and then `SET` one of them on another connection. The `MSET` overwrote that acknowledged `SET` in 20 of 20 runs, and did so on Redis 6.2.6 too. With 1 or 100 keys it did on neither. Tessera's case also needs an `MSET` that goes key by key.

**Test.** The script demanded that the purchase stay. It now checks the manual's advice: a write with `IFEQ` that is abandoned in a stalled gateway does not undo a later one through another gateway.
