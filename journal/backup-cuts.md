# One instant, and following the logs

**Problem.** A backup was a scan, so a restore of one taken during trades gave 10,005 swords from 10,000. And a power cut lost everything
since the last scan.

**Fixing an instant.** Three ways were weighed.

| way | why not, or why |
|---|---|
| Pause writers, and note where every log ends | There is no end to note: each client appends to a chunk of its own, so the pause would have to read every open chunk. |
| Timestamps from the clients' clocks | One wrong clock breaks it without a sign. |
| A counter on the servers, raised in two phases, and a stamp in each frame | It rides on the READ of the epoch, so it costs no message. Chosen. |

**Not missing a frame.** The first design had two "followed" bits in each chunk entry, a folded-but-kept state, and gap counts on every copy.
What was built is one word for each follower, with a token and a count of passes. The keeper notes the word when it first sees a chunk closed,
and holds the chunk back until the count has risen by two. To free it sooner, it clears the word. The follower raises the count by CAS behind its
READs, so that one verb says both "I have read these" and "they were not freed under me". The chunk table did not change, and a dead follower costs one write.
The price is that a chunk waits for two passes, 50 ms, and not one.

A failover simply counts as a gap, so the follower never reads an heir's log or mixes epochs. A first backup, a restart, falling behind and a
failover are then all the same code: compare the index with the saved versions.

**How it was checked.** The followers are pure code, so the simulator runs the real ones, in place of a model. Four stories, with two backups at
once over two groups, passed 600 seeds each. Four mutants are caught: a writer that does not wait, an odd stamp that does not void the cut, no eviction,
and one pass in place of two. The last needs a follower frozen twice within one pass, which random freezes did not find in 10 seeds. My first checker was
wrong, and failed the right code: it took the instant from the values present, and so missed that a delete also moves it.

**Several processes.** They need the same instants, and I expected to need a channel between them. The clock word had room: the first process writes the cut's
time beside the even number, and the others take their cut from what they read. They cannot know when the raise began, so each remembers the clock as it was after its last
scan, and joins only a later cut.

**Entries are keyed by slot.** A tombstone has no key, so keying by name would have needed every key in the follower's memory. A slot needs 8 bytes. The
cost showed when the index began to rehash: slots move, so a resize copies the shard again. Versions survive a rehash, so a follower could map old slots to new
ones and fetch nothing. That was not built.

**A bug that only a real run showed.** The stamp was patched at the address in the published slot, and a tombstone's slot has none. The first delete after the
first backup crashed the client.

**Lost keys.** To keep a write from beating the restore, I first meant to make every absent key of a damaged shard answer "lost". That blocks new players, and
a refill by "if absent" brings back deleted keys. Leaving a lost slot, with its fingerprint and version, names the lost keys to within a fingerprint and says whether the backup has the
last value. A restore treats such a slot as another key's and inserts beside it, which needed no new kind of write. Only a shard that lost its index is closed as a whole.

**What it costs.** The first measurement ran one cluster with and without the backup by turns, and put the servers' extra CPU time at 7% to 20%, against a goal of 10%. It measured two other things too. The cost of cleaning was still rising
from run to run, and each run with a backup came second. The backup was also merging its first copy, which took most of a core. Two clusters side by side, measured after that merge, give 1% to 5%. No code was changed for it.

A restore announces its number of keys, so that each index is rehashed once, while it is empty. It still inserts through the ordinary write path.

[Benchmarks](figures-before-0.5.md#backups) has the figures.
