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

## A keeper that goes back too

A review found this by reading. A worker that is restored together with a server keeps its connection there, and goes on numbering. So the server caught up before the others' receipts were read.

| option | verdict |
|---|---|
| Empty every server whose connection outlives a keeper's restore | Worse than the bug, since idle connections to healthy servers outlive it too. |
| A nonce with each number, which the worker remembers | My first design. But the likeliest reader of the receipts is another keeper, which the operator has started meanwhile, and which remembers nothing. |
| Compare a receipt with what the worker knows it has told that witness | An answer that arrived just before the snapshot, and was told just after it, would condemn a healthy server. |
| **A random mark with each number, kept in a ring on the server itself** | Chosen. Any keeper can check it, and a healthy server can never fail. |

The ring is small, so a restored worker must not go round it. A server that holds a receipt of the undone time has carried bytes since the snapshot, and that connection is dead. So each worker must hear from every member within one turn of the ring. After half a turn its rounds ping whoever has not answered, and so wait. After seven eighths the numbers stand still. They do that while a link is broken, when no job runs.

Two things are left to chance or to size. A mark has 16 bits, so one such restore in 65,536 passes. And if more than 94 rounds to one server were begun at once while another member was late, the last ones would share a number.

The simulator cannot restore a keeper. But it is deterministic, so the story plays what follows the restore on a second stage with the same seed, and gives the first stage that home's memory.

## Wrong guesses

- All rounds of one message shared one receipt at first, and so ended together. That made a log's transfer half duplex: 14.8 s in place of 7.7.
- I compared a server's table with the latest receipt in memory. But the READ of that table is a numbered message too, so every healthy server was behind, and the first return of a paused server emptied the whole group.

## Cost

Each message of a shard's worker has two small WRITEs and one READ more, and one WRITE for each server that has answered since the last. Its CPU time was not measured apart. A client's check of a server has one more READ.

**Tests.** `tests/sim/keeper/receipt_stories.cpp` and its mutants.
