# Transactions

## The problem

A trade took 116 lines of escrow, and a restore of a backup that was taken during trades gave 10,005 swords from 10,000. The starting design was Percolator's: intents on
single keys, and a decision in one anchor key. Locks in servers' memory, as in FaRM, would be lost in a failover.

## What changed from the starting design, and why

The shipping code is checked by random runs, with a mutant for each rule. `tests/model` also searches a model of it exhaustively: every pair of eleven kinds of transaction, with a put and a get,
on three keys, in about ten million states. It found no violation, and finds one without each of eleven rules. It leaves out absent keys, expiry, request ids and snapshots, whose rules did not change.
A second model shows that the oldest transaction cannot starve, and that it can without either the wait list or wait-die.

| starting design | built | reason |
|---|---|---|
| An intent names the anchor's stored version, and a fence rewrites the anchor | It names the version that users see, and a fence sets a bit | The collection of one transaction's decision would abort the same client's next one. A batch with conditions would also need one more read. |
| Read every key, and then write intents on condition of those versions | The intent's own plan tests the user's condition | The engine reads the record beside the claim anyway. Blind puts and increments then never conflict. |
| A mark gives an absent anchor a version | The anchor takes an intent first | It is the same one write, and it also keeps writers of a hot anchor away. |
| A new value's version is its record's | It is the transaction's id | A put and an intent can be merged into one record, and would share a version. |
| After an unknown commit, repeat it | Fence the own anchor | One write gives a final answer, and it is the code that others run anyway. |
| An opaque handle with get, set and commit | One request with steps, and optionally a function | It needs no state between calls, so submit, poll and the I/O thread work unchanged. Python loops over it without callbacks. |

## Wrong guesses

- **A fixed patience of 150 ms.** In a simulated cluster whose writes took 50 ms, every transaction outlasted it, and five clients fenced each other for 10 s. The patience now follows the
  waiter's own write times. Letting the owner declare a longer patience was rejected: a client that had been frozen once would hold others up for longer when it died.
- **That was still not enough** for one slow client among quick ones. A transaction that had been fenced renewed its anchor's intent every 40 ms, until the wait list's words took over that job.
- **Wait-die needs no backoff.** Fifty connections that each sent 64-key batches on 1,000 keys fell to 85 puts a second, because all the losers came back together. One client's transactions now queue locally,
  and the gateway asks for one try. Rivals backed off at random, until the wait list replaced that.
- **Background work is invisible.** Undoing intents made the client refuse a write as busy while it had nothing in flight, so the caller had no result to wait for.

## Starvation

With wait-die and random backoff, about one seed in 1,500 of the profile `transactions` ended with a transaction at its deadline and no fault. In those that were read, a write took 100 to 300 ms and five clients shared a few keys.
Seeds 4000283 and 4000547 of that profile, and 3015485 of any, were of this kind on e319636. The keys served three or four transactions a second, and about fifteen waited in no order. Four small remedies were tried on 300
seeds with five clients or more, no faults, and one message in five up to 50 ms late. None is a cure, and none was kept. A cure would have to serve the waiting transactions in order.

| change | seeds that failed |
|---|---|
| None | 21 |
| A transaction that is a second old renews its anchor, whether or not it has been fenced | 16 |
| Others are more patient with an older transaction | 15 |
| The pause between attempts is at most a 32nd of the time that is left | 18 |
| A slow transaction takes locks after one try without them | 35 |

Age alone decided only between two transactions that met. It did nothing for the one that arrived a moment after a key had been taken, which is nearly every loser. Three cures were weighed.

| cure | why not, or why |
|---|---|
| Wound-wait: the older fences the younger at once | Each wound is two more writes on a key that serves only a few a second, and a third transaction can take the key in between. Not built. |
| A queue in the record's guard | Joining, leaving and every sign of life would be a logged write, which competes with the holder's own. Not built. |
| **A table of waiters on the home, changed by CAS** | Chosen. It costs one round trip and no log room, and all dead waiters lapse at the same time. A failover forgets it, and the waiters write their words again. |

A word names one key by 48 bits of its hash. A Bloom filter of all of a transaction's keys would need fewer words, but one hot key would then hold up a fixed share of its shard's other keys.
A transaction that has never waited reads the table with its first claim, at most once in 10 ms, so it cannot overtake for long and takes no extra round trip.
A waiter with a false condition is refused by a read, and takes no turn.

The six seeds that had failed passed with the wait list, on unchanged workloads. The profile had been given a log of 128 KiB in three quarters of its seeds, and leave to time out in the rest. Both are undone.

## Cost

The aim was 2.5 times the CPU of two conditional puts, and it was missed. A trade is four writes, one of them with two values, and each read its record first. That took 3.3 and 3.7 times in one run, with values of 100 and
1,200 bytes. The finish and the collection now reuse the frames that the client has just published, which saves them a read and a claim. Five later runs gave 2.7 to 4.6 times, on a machine too busy to show whether that gained
anything.

The least that this design can cost was then worked out from a trace of one client's messages, for a batch of 121 trades with values of 100 bytes.

| for one pair of keys | two conditional puts | a trade | ratio |
|---|---|---|---|
| Writes | 2 | 4 | 2.0 |
| Values that are logged | 2 | 5 | 2.5 |
| Bytes that the client sends | 928 | 2,417 | 2.6 |
| Messages for the whole batch | 4.1 | 16.4 | 4.0 |

So 2.5 is about the floor, and trimming cannot get clearly under it. One more trim was made: a transaction now keeps the frames that it has published, in place of a hash table of all such frames, and it allocates and reads the clock less.
In the one pair of runs side by side that a busy machine allowed, that took 6% and 10% off the client's CPU time for a trade, which is within that machine's noise. The ratio for all processes is now 2.4 to 3.1.

Only dropping the fourth write, which collects the decision, would meet the target. Neither way of doing that was built.

| way | why not |
|---|---|
| Leave the decision for the anchor's next write to drop | That writer must first read the other keys. For a cold anchor a keeper makes the same write later, so the cost only moves. |
| Collect by a CAS that clears the slot's pending bit, with nothing logged | Losing it in a failover would be harmless. But a slot could then disagree with its record, which folding, replay and the scrub all rule out. The names of other players' keys would also stay in the record after those were erased. |

## Waits that added up

A dead client may hold others up for 250 ms. Real processes were killed or frozen at random moments in a loop of transactions, and one rival in 150 waited 323 ms. A waiter's word lapses only when it has been seen
to stand still for 150 ms, and the rival read only the tables of the shards on which it was waiting. So it waited out the same dead client on one shard, and then on the next. A transaction that has had to wait now reads
the tables of all its keys every 25 ms. The stories had missed this because they had one shard. `AWaiterDiesWithWordsOnSeveralShards` has four.

## A slow client stalls the others

**This was cured later, as [transactions-on-rows.md](transactions-on-rows.md) describes.** One client with no I/O thread polled every 16 ms, and made transactions on hot keys that quick clients used too. No answer was wrong. But the longest wait in each second rose from about 0.2 s to between 2 and 7 s,
and a failover on top made it 11.9 s. The guess was that the slow client's backlog grows old in its own queue, and so goes ahead of everybody. Two remedies for that were tried, each in one run on a busy machine.

| a transaction's age counts from | longest wait | median of each second's longest wait |
|---|---|---|
| Its submission, as built | 7.0 s | 3.9 s |
| When it reaches the front of its client's queue | 8.0 s | 3.9 s |
| The same, but only in a client whose writes are slow | 6.1 s | 2.3 s |

Neither was kept, and the guess is at best part of the cause. The other likely part is that others wait for a live transaction for as long as its owner's own patience, which grows with its slowness and doubles each time that it is ended. That
rule is what keeps a slow client from starving, so a cure must share a key's time among clients, and not only its turns.

## Not chosen

A record that always has room for two values of 4 MiB would double the least size of the log. The limit follows the geometry instead, and bites only within about 100 KiB of 8 MiB in small clusters.

The checker searches for an order of whole transactions on groups of at most five keys. A graph of dependencies, as in Elle, scales further, but cannot place blind writes or absent values. Of 28 mutants, random
seeds caught 25 within 63 seeds. The other three (acting on a fence or a finish whose outcome is unknown, and taking the anchor's own intent for an abort) showed no wrong answer in a search of 40 s, and were removed. A fourth, which commits although an intent ended as unknown, is too rare for random seeds, and has a story.

## Runs

One run of `tessera chaos --trades` made 1,028,566 trades through 164 faults and 142 failovers of a shard. Every player ended with exactly what the trades leave, each of
eight restores added up, and the longest wait was 6.3 s.

A shorter and faster run at `64b8073` made 1,219,809 trades through 32 faults and 50 failovers, with two restores, and also passed. On the same commit every process was killed at once under load, twice, once just after
a failover. The documented steps brought back exactly the trades up to one instant, and the oldest trade that was lost had ended 0.19 and 0.45 s before the kill.
