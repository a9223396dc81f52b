# A cut with no waiting

## The problem

Each shard's pass sees its keys at another moment, so the last batches before a power cut hold parts of transactions. The first design had every transaction on archived keys sync three times, which a model had shown to be safe.
A hot key would then have served some tens of trades a second, and no trade would have fitted in a tick.

## Options

None but the last was built.

| option | why not |
|---|---|
| Sync inside each transaction | See above. Its model has been removed. |
| Stamp each record with a logical time | It needs a new record format, and the last version before each time, which is as hard as the chosen design. |
| Stop commits for a moment, many times a second | Every shard must pass within that moment, and a dead one stops all trades. |
| Roll forward | The intent of the shard that is behind is not on disk. |
| Roll back over the states that passes see | A busy key is never seen at a moment that fits the others, so one drop leads to another without end. |
| **Roll back over every version** | The state at a real instant is among them, and no drop goes below it. |

The keeper does not find out which overtaken frames were published. It sends them all, and the restore takes any version that another frame names as replaced. That keeps the old model of the pass valid, and makes frames that are sent twice harmless.

The instant must be known without trusting the keepers' clocks. Rounds that the archiver starts would cost two passes each. So a keeper carries the archiver's own clock on from the last receipt, at 8/9 of its rate, as for a lease.

Making every sync wait for a line would have been simpler, but would have tied all syncs to all shards, and tripled the passes. So only shards that have had a guard wait.
A keeper can miss a whole first transaction between two READs, so clients raise a flag. No test shows that the flag is needed, since the keeper nearly always sees a guard too.

## What the search found

`tests/archive/cut_test.cpp` runs the shipping `Horizon` and `find_cut` under random schedules of two traders and three keepers, with frames that lose, aborts, deletes and inserts. It is not exhaustive. It found two flaws in its first six seeds.

- Nothing says in which order two lives of a key came, from insert to delete, within one pass. The restore tries both, and keeps the floor. But a trade that had ended before *one* shard's floor could still be dropped. Syncs now go by the start, which costs one more pass.
- The pass after the start brings versions from before it. They looked like a life of their own, which ended in a finish.

A story found that syncs did not use the line at all, because one call had not been changed. Its mutant had counted as caught, since the story failed with or without it.

Two more flaws could split a trade. A seed showed that a decision listed a key whose delete had found nothing, and whose intent therefore changed nothing. And a review found that a rehash gives the number of an unpublished frame out again,
which the model had assumed impossible. Entries now carry their epoch, and the model has rehashes. Its seed 5565 then showed such a frame taking a published one's place.

Of the next 108,000 seeds, with 3.2 million cuts, one failed. With 306 deletes on three keys, the search over their lives reached its limit, and had not ended after 20 s without one. The model gives the search no times to go by, as real guards do.
An insert that named its key's last life would make the search needless.

## The price

- A sync in a shard with transactions takes four or five passes, and waits while any shard is out.
- A restore keeps each transaction whole, but not what it has only read.
- If one shard loses its index and the others go on, an unsynced transaction of its last milliseconds can be left in part. Only syncs inside transactions would prevent that.
