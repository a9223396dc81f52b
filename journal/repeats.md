# Telling a first sending, a repeat and another write apart

## The problem

A key kept 16 bytes for each request id, which said only "spent". Independent tests of 0.5.0 showed seven bugs that follow from that.

| the library could not tell | so |
|---|---|
| Its own write, hidden by a failover, from an earlier sending | [An increment returned another's sum](bugs/increment-with-an-id-returns-anothers-sum.md), [a pop lost its element](bugs/pop-with-an-id-loses-its-element.md), and [a `MULTI` never published](bugs/applied-transaction-never-publishes.md). |
| The fate of a hidden write with no id | [A blocking pop lost its element](bugs/blocking-pop-loses-its-element.md). |
| A repeat from another write | [A refund was dropped, and reported as applied](bugs/other-write-with-a-used-id-is-dropped.md). |
| A repeat whose first key was another | [A trade applied twice](bugs/repeat-in-another-order-applies-twice.md). |
| A repeat of a batch that only publishes | [Its message arrived three times](bugs/once-publishes-twice.md). |

Whatever is stored had to stay within level 5, beside running programs of 0.5.0.

## What is stored

The options that were not chosen were weighed on paper.

| option | verdict |
|---|---|
| Store the reply | It needs a new extension, which 0.5.0 drops from records and refuses in an archive. A reply may have 64 MiB, and every write copies all of a key's ids. |
| Take the digest out of the id's own 95 bits | 0.5.0 would not know the id, so a repeat through an old gateway would apply again. |
| **A second entry, the note, with 32 bits of digest and a random mark of 32** | Chosen. Old programs take it for an id, and carry it through writes, reaping, archives and backups. |

A note halves the ids that fit a record.

| option | verdict |
|---|---|
| Drop the oldest notes when the list is full | The key would hold 4,096 ids, but a busy queue would have no notes at all, and all these bugs again. |
| Let the list use the room that a small value leaves | An old program that then put a value of 4 MiB would write a record that no segment is made for. |
| **New clusters get 8,192 entries** | Chosen. The number is part of the geometry, which old programs read too. An existing cluster holds 2,048 ids for a key, and is busy past that. |

## Where a write knows itself

The first plan was to let the planner find its own mark, and answer from a saved outcome. But a write that is planned again loses its outcome when it meets an intent, and its reply when it is rehearsed for pages.
So the write in doubt looks for its mark in the newest record, before it plans anything. If the mark is there, the record was applied, and every answer in it stands, also those of requests with no id. The planner then sees only true repeats.

The same step serves a blocking pop. An id for each pop would make a queue busy at under five pops a second. A **trace** is a mark with no id, and a client replaces its own earlier one, so a queue has one for each gateway thread that has popped lately.
Only a trace that is found counts. One that is missing leaves the write unknown, as before, so no answer rests on how long traces last.

The gateway's timeout of 2 s is shorter than some failovers. A write that would lose an element or a message therefore stays in doubt for up to 10 s more, and the messages behind it get as long. Giving such writes a longer timeout from the start would also have slowed every refusal during an outage.

## Another write with a used id

It cannot end as applied, which would be untrue of a refund. It cannot end as not applied either: a caller that reads, computes and puts sends other bytes on its retry, and would then use a new id. Unknown would make it retry until the id is forgotten. So it has a status of its own.

Conditions and reads are left out of the digest, since a retry may have read anew. A function has no bytes to compare, so only its keys count. A constant for all functions was the first idea, but now that every key is searched, a transaction would have been dropped for an update of one of its keys.

## Keys in another order

Storing the id in every key would fill a shared key's list, and break the rules of the archive. So only the first key stores it, and every lock, intent and check looks. Two sendings hold the same keys, so the later one sees the id of the earlier.
At first any other write with the id barred a transaction from all its keys. A test showed that this refused an order's delivery which only read the purse that the order had debited. So in a key that is only read, only an equal write counts.
A decline holds no key. It is stored first, then waits for an intent that is already there, and only then looks at the other keys.

## Where it meets other things

| it meets | what holds |
|---|---|
| A failover at each step | The stories `AFailoverHides…` cross seven kinds of write with it, and then send equal, reordered and different repeats. |
| Its client's death | A note goes with its id, and a trace a minute after its deadline. |
| An unknown outcome | Abandoned records are settled as before. Waiting longer only delays that outcome. |
| An intent | The witness is looked for before any plan, so an intent hides nothing. `AReorderedRepeat…` stop one sending at each message. |
| Expiry, a delete | Both leave a ghost with the entries, as for ids. A trace needs no agreed time. |
| Folding, a rehash, a split | They copy records whole. The seeds cross them with repeats, and the checker rejects a first sending that is told `repeated`. |
| The archive, a backup, programs of 0.5.0 | Tried on real processes, with a cluster of each release and a gateway of each, through a power cut and both releases' restores. A restore into a cluster with less room drops notes before ids. |
| A full cluster | Ids are refused as before. A trace adds 16 bytes for each client, and is taken. |
| Rights | A trace or an id goes only to a key that the commands may write. |
| Ten times the size | A search of the list is linear, as before. A refused transaction looks at all its keys in one round. |

## Costs

Every write of a key copies 32 bytes for each of its ids, in place of 16. A queue that a blocking pop has emptied keeps a ghost for a minute.

This is the CPU time of one gateway thread for a pipelined command, in µs, in three alternating runs on four cores of a crowded machine. No difference stands out from that noise.

| command | 0.5.0 | now |
|---|---|---|
| `INCR`, 10,000 keys | 8.8, 8.5, 8.9 | 9.3, 8.2, 10.9 |
| `ONCE id INCR`, 4,000 keys | 121, 147, 176 | 109, 125, 150 |
| `ONCE id INCR`, one key, up to 2,000 ids | 4.8, 5.9, 5.9 | 4.3, 9.6, 6.1 |
| `BLPOP` that finds an element | 46, 117, 108 | 41, 119, 132 |

## What is left

- Two different functions with one id on the same keys count as equal. So does any write with an id that 0.5.0 has stored on its first key.
- The gateway digests words and the library digests requests, so a repeat by the other way is told that its id is spent.
- A program of 0.5.0 still looks only at its first key.
- A reply, an element or a message is lost if the gateway or its client dies just then, or if the outage outlasts the wait. Only a stored reply would mend that.
