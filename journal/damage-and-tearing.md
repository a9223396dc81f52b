# Telling damage from tearing

## The problem

A replay must skip a torn record: its writer was cut, and nobody was told that it was applied. It skipped every record
that failed its checksum, so one flipped bit in the last standby's log, followed by the home's death, put a key back to its
previous version with no error. A review found it by reading. Once the home is gone, with `m = 1`, no second copy can help.

## Telling them apart

A copy gets a chunk's bytes in order. So a frame did arrive if the owner closed the chunk behind it, or if a later mark is
good. That leaves the last frame of a chunk that is still open, which is the newest write of every live client.

| option | cost to a write | outcome |
|---|---|---|
| Report every bad last frame as lost | none | A client that dies in mid-write would lose a key with no damage at all. |
| Write the bytes used into the chunk's entry behind each append | a verb on every copy | Not built. Verbs are what a write's CPU goes on. |
| Flip each bit in turn until the checksum passes | none | Not built. It is quadratic: at the hashing speeds below, half an hour for one 4 MiB record, and every torn one would pay it. |
| Give half of the mark to a CRC | no bytes | Not built. Old bytes would pass for a frame once in 2^32, and it shows no end of a frame. |
| A trailer of 8 bytes: a tag of the chunk, and a CRC-32C | below | Chosen. |

The tag says that the frame's end arrived. The CRC is linear, so running its register backwards finds the place of any
damage within 16 bits in one pass. It only proposes: the record's XXH3 accepts or refuses each repair.

Three runs of a loop on one core, which agreed within 5% but for the middle row's last figure (31 to 39):

| value | encoding a frame | its trailer | checking a log, in cache |
|---|---|---|---|
| 16 bytes | 18 ns | 7 ns | 5.5 GB/s |
| 1,200 bytes | 47 ns | 35 ns | 38 GB/s |
| 4 MiB | 194 us | 62 us | 84 GB/s |

The main job spends about 7,000 ns an operation, of which 15% are writes, so it pays under 0.1%. Its frames are 0.6%
longer, and those of 16-byte values 11%. Stripes do not keep the trailer. Repairing a 4 MiB record takes 20 ms.

## What is beyond repair

- **The header is good.** The replay publishes a *lost* slot, at the record's version. The header's key tag says whether the
  key is good too. If it is not, the fingerprint is unknown, and no key of that bucket can be called absent.
- **The header is not.** Any key of the shard may be the victim, so the shard is stranded until another copy returns or
  the operator accepts it. Accepting drops only those bytes, not the index.

A false verdict here would cause an outage, so what could look like damage had to be ruled out. A keeper that dies while it
copies one log over another leaves a mix, with a torn frame before a whole one. It therefore first marks those chunks as
*patched*, which turns the verdict off. A chunk whose first entry outlived the others is treated alike.

## Chunk entries

Repair from the other copies cannot be the only way, for the same reason as above. Connection ids are a counter, so they gave
up 16 bits to a CRC that corrects one bit and notices two. It takes 16 ns, once for each 8 KiB of log on each copy at a take and
at a close. Wider damage is repaired from another copy.

Slots have 8 check bits for 120, which is exactly enough to correct one bit. That was left alone: such a code "corrects" half of
all damaged bytes into a wrong slot. The present check instead names 16 candidates, and the record that one points at confirms it.

## What else was wrong

Two more ways to an old value were found by following the first through the code:

- A replay put a logged record over a damaged checkpoint slot. The checkpoint may be the newer, when a slow client's chunk is still open.
- A fold freed a chunk that was damaged on every copy and left the checkpoint behind. The key was lost until the next failover, and then old.

Seeded flips under load (`tests/sim/flips_test.cpp`) then found no wrong answer, but much that stayed broken:

| of 150 seeds | failed | cause |
|---|---|---|
| directory | 72 | A bit in an epoch or owner word looked like a newer keeper, for ever. One in the header looked like another cluster. An extent entry leaked. |
| blocks | 12 | A rebuild decodes from a damaged block, and so damages a second column. With `m = 2` a repair now does without pairs. With `m = 1` it is a second loss, and is reported. |
| segment tables | 7 lost a key | A new keeper forgot a segment whose header was damaged on the heir. |

The next 14,000 seeds had three failures. The scrub did not look at logs. In the other two a key was reported as lost while the keeper
was away for three seconds, though it could be repaired: a client now corrects a segment's header itself, and waits for a slot.

**Wrong guess.** That rewriting the directory's words every second would do. A keeper that takes over within that second reads the
damaged word and never gets to rewrite it, so the words needed checks of their own.

## Any two flipped bits (format 2)

A slot's check was the XOR of its bytes, which one pair of flips in eight passed. It is now a CRC-8. Trying every pair in each structure then found three more holes:

| structure | what passed | now |
|---|---|---|
| a segment's column | one pair in 65,536, because its check was a hash | a CRC-16 |
| the last frame of an open chunk | one flip in its end tag or its size and one elsewhere, which looked like a torn write | repaired: the CRC-32C locates two bits, and the tag may be one bit off |
| the epoch word | a fenced word with one flip each in the epoch and the revision, because the usual value skipped its check | always checked |

One hole was left. In a patched chunk a bad frame counts as torn unless it can be repaired, and two bits could be located only within 64 KiB.

| option | verdict |
|---|---|
| Search the whole frame for the pair | Not built. In 4 MiB, about 260,000 pairs explain one CRC, and each takes a hash of the record to rule out. |
| Record in a patched entry how many bytes are certain | Not built. A replay publishes frames beyond them, so the hole would only move. |
| **A CRC for each 64 KiB** | Chosen. The same bytes are summed as before, and a long frame grows by 0.012%. Shorter frames are unchanged. |

## Summing a frame once

A frame is summed by XXH3, which detects, and again by CRC-32C, which locates. One sum that does both would be a CRC-64 behind a non-linear mix. These are the best
of seven runs on one core, in nanoseconds:

| bytes | copy | XXH3 | CRC-32C | CRC-64 |
|---|---|---|---|---|
| 96 | 4 | 10 | 17 | 16 |
| 1,248 | 17 | 40 | 60 | 59 |
| 16,384 | 615 | 353 | 481 | 471 |

The CRC-64 would save a put 41 ns and cost a get 19. A tick of the main job has 36 puts and about 170 distinct gets, so it would lose 1.8 µs. Its repairs would also have
nothing left to confirm them. Dropping the second sum altogether would save 2.2 µs of a tick's 1,000 or more, and a flipped bit in the last log would then cost its key.
Both sums stay. These are timings of the functions alone; no variant was built into the client.
