# Expiry that keeps up with writes

**Problem.** A keeper deleted expired keys through a client of its own, 512 at a time, at up to 16 µs a key. Until then they counted as live. At 160,000 new keys a second, each living for 2 s,
a shard whose live keys took an eighth of its room refused puts as full (`expired-keys-fill-the-cluster`).

## How a keeper empties a slot

| option | verdict |
|---|---|
| More deletes in flight | Not built. Each still looks the key up and reads its record, although the keeper has just read both. |
| Raise the expiry horizon, and then empty the live slot with one CAS | Not built, because it is unsafe. The key can be inserted in another slot before the checkpoint has the empty one. After a failover it is then in two slots, and a get may find the expired one. The mutant `reap_without_log` is of this kind. |
| Claim, write the empty slot to the checkpoints, and publish | Not built. If the publish loses, a checkpoint is ahead of its index, which scrubs and the simulator's audit rightly call damage. A retired copy would not learn of it. |
| Log the empty slots as a fold note | Not built. A fold drops notes unread, and a keeper of 0.3.1 would do so too. |
| **Claim, log real tombstones in a chunk of the keeper's own, and publish, thousands of keys in each round** | Chosen. It is a client's delete, so no other part of the protocol changes, and it works at level 3. |

The keeper then saves the empty slots in the checkpoints and gives the chunk back. That spares a fold, and more importantly it needs no lasting room in the log: folding waits for cleaning
when a shard is overdrawn, so cleaning must not fill the log. The chunk stays open until it is given back. Were it closed first, a poll could take it for a leftover and free it a second time,
after a client had taken its units.

A key with request ids gets a ghost that keeps them, as it would from a client. A slot with a claim is left for a second, since the claim may be a renewal's.

## The time

Only the majority of the whole cluster may expire a key, and a shard's thread talks only to its own group. The attendant has a connection to every server, but it does not know the views that say
who has a vote. So the keeper keeps the routing part of a client, for the time alone, and opens it when its own estimate first says that something has expired.

## Expired records are garbage

Quick deletes alone would only move the rate at which the cluster fills. So the budget and the cleaner now take a segment's lasting bytes to be at most its filled bytes less those that have
expired. That is a bound, and no guess: a share in proportion would count too much as garbage where the expired records had been overwritten anyway. If deleting falls behind, the shard is overdrawn and
writers are slowed, as with any garbage.

A segment that has nine tenths expired goes to the cleaner at once, which reads it once. The sweep remains for segments with fewer, because their keys take up slots.

## Result

One run of that script on eight cores made 14.4 million puts in 90 s, and none was refused. About 320,000 keys were alive at a time, and the shard never held more than 367,523.

**Still open.** A slot with 63 claims of dead writers is left until a client meets it. Records that are damaged, or that lie in a damaged segment, are not swept.

## A scrub that never ended

`scheduled-scrubs-never-run` had begun to fail. The guess was the failover after a lapse. In fact each keeper's pass had reached 50% when the keeper was restarted, and the next began again.
At full size a pass takes hours, so the fault was there before, and the script's pass had only been shorter. The report on the home now has a bookmark. A place in the view would have cost a commit for each save.
