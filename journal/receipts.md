# Receipts, and a stamp that old keepers do not write

**Problem.** Keepers raise the [progress counts](stamps-are-leases.md) four times a second, and not between their own steps. Take a snapshot in the last quarter of a second of the last keeper's life, and restore it later.
That undid the keeper's writes to one server, and no count showed it. The other servers kept what relied on those writes, so a home could lack records that no log had any more. `AHomeGoesBackIntoTheLastFold` lost keys this way, and older releases have the same gap.

| option | verdict |
|---|---|
| Raise the counts, and copy them to the witnesses, between a keeper's writes and each step that relies on them | Three more round trips twice in a fold of seven, with a CAS for each pair of servers. Every job would have to know its dependencies. |
| Let a CAS on the server's count ride on each message | All shards share that word. A CAS that fails proves nothing, since the other raise may have come before this message. |
| Two words for each shard: how far this server has come, and how far all had | The second word can rise only after a message to every server, which most rounds do not send. |
| **A vector clock for each shard, kept by the links** | Chosen. It adds no message and no round trip, and no job knows of it. |

A shard has one writer on each server, whose predecessor is cut, so plain WRITEs are enough. The table takes the last 2 KiB of a view's place, since the directory has no other room and format 4 moves no byte.

**The number comes last in a message, and the round waits for it.** At the head, a snapshot in the middle of the message would have the number without the work.

**Reads count too.** I first meant to number only messages that write. But a fold of a tombstone only reads the home, and then frees the chunk on the standby. A home that went back to before the delete would bring the key back.

**Numbers stand still while a copy is awaited.** A silent standby may hold the only receipt, and the keeper's routine messages would carry the home past it. That is the mutant `receipts_catch_up`. Once a failover goes on without that copy, the servers that are left agree with each other.

## The stray keeper

A keeper of release 0.3.1 that is left running after `tessera upgrade` gets no shard, and so raises no count, but it went on stamping. With every other keeper dead, its stamps hid a restore.
It cannot be fenced by the region's header, which has to keep its 3. So from level 4 on the stamp has another place. A reader reads both and needs no level: the old word counts only while the new one is zero.

## What is still open

`restore-of-a-server-with-the-last-keeper`, which a review found by reading. A worker that is restored together with a server keeps its connection there, and goes on numbering. So the server catches up before the others' receipts are read. The counts have a rule against that, but they miss the last quarter of a second.

To empty every server whose connection outlives a keeper's restore would be worse than the bug, since idle connections to healthy servers outlive it too. An exact test exists. Let each message's number come with a nonce from the kernel, and let the worker remember those that it has sent since each other server last answered.
A receipt for a living connection that the worker never sent then comes from a future that was undone. The simulator must first learn to restore a keeper, since today's story only sets the number that such a keeper would leave.

## Wrong guesses

- All rounds of one message shared one receipt at first, and so ended together. That made a log's transfer half duplex: 14.8 s in place of 7.7.
- I compared a server's table with the latest receipt in memory. But the READ of that table is a numbered message too, so every healthy server was behind, and the first return of a paused server emptied the whole group.

## Cost

Each message of a shard's worker has one WRITE and one READ of 16 bytes more, and one WRITE for each server that has answered since the last. Its CPU time was not measured apart. A client's check of a server has one more READ.

**Tests.** `tests/sim/keeper/receipt_stories.cpp` and its mutants.
