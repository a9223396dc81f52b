# A base's share of a stream, and the room for one

**Problem.** A base was scanned only while less than 2 MiB was queued. Changes alone keep more than that queued once the write rate times the archiver's round trip passes 2 MiB, or once a pass takes longer than the 20 ms between passes. A backup then copied no key. An archiver's files grew until its disk was full, and it stayed so, because only a whole base frees anything.

## The share

The figures are of `backup-starves-under-a-steady-load`: 115 MiB of keys, 4.8 MB of writes a second, and a keeper's link of 25 MB/s. The machine was crowded.

| step | result |
|---|---|
| As it was | No key in 35 s. |
| The next pass waits until the base has read as much as the last one queued. | The base ended after 55 s, but passes carried only 2.5 MB/s. The log filled, and no instant came. |
| A step of the base takes all that it is owed. | No better. The guess was that its round trips waited behind folding. A trace showed steps bounded by the index's tables, and gaps of 1 to 2 s with no step at all. It stays, since it halves the steps. |
| The stream's job goes on while a long fold ends, as a rebuild does. | Passes and base each carried about 5 MB/s, and the base ended after 35 s. |

The share counts the bytes that the base reads, and not those that it sends. Otherwise a prefix that few keys have would hold passes up for a scan of the whole shard.
It is not granted while two messages are queued. An archiver that can take the changes but not twice as much would otherwise lose its stream again and again, and now its base gets what is left. A message has 8 MiB in place of 4, because a disk with slow syncs takes a fixed number of them.
A backup asks for its instant only after a pass that covered the whole log, or the pause would have to make up what the share has held back.

A base that has met as many changes is twice as large, and "when the files have doubled" then meant six times the data. So a file's head now has the size of the base alone. Only that rule ever read the number.

## The room

Syncs rest on the old files and on the unfinished one, which has the latest changes. So a disk that they have filled cannot be freed safely.

| option | verdict |
|---|---|
| Drop the unfinished file, or the old ones. | It loses synced writes if the power fails next. |
| Punch holes where the unfinished base lies, or compact in place. | A new format, and a power cut in the middle is hard to get right. |
| A file of ballast. | It makes every disk look fuller by the size of the data, and a stream that is allowed to use it is stuck again after one gap. |
| **Keep room for a fresh base of every shard.** | Chosen. The reserve is each shard's last base and 64 MiB. Below three times that, an archiver asks for a base once a third of a shard's files is garbage. Below the reserve it ends the stream. Nothing rests on the new one, so a full disk drops it and begins again, until the load lets it fit. |

**Cost.** During a base the keeper reads and sends up to twice the changes, for each archiver or backup that needs one. A disk with under about five times the data gets up to twice as many bases. Syncs wait while a stream that was ended is replaced.

**Still open.** With a retention a base frees nothing at once, so the reserve is not kept, and a disk below the manual's size needs more room from its operator. So does one that 0.5.0 or another program has filled.

## Where it meets others

| it meets | why it holds |
|---|---|
| A failover, or a new keeper | The share only orders steps that already took turns. A stream that the archiver ends is a gap like any other (`Feed::take`). |
| A sync and a power cut | Only files of a stream that no line names are dropped (`count_spare`). `ABurstOutlastsAnArchivesRoom` restores from the full disk. |
| Folding | It waits for passes, which wait for at most their own size of base. A scan that fails lets them go first for 100 ms. |
| Programs of 0.5.0 | Messages stay under their limit of 16 MiB. An old keeper takes an empty receipt as a lost disk. |
