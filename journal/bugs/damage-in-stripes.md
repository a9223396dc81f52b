# Decoded bytes were trusted

| bug | found by | how it showed | cause | test |
|---|---|---|---|---|
| `rebuild-spreads-damage` | a public report of another system, replayed here | At 4+2, crashes one at a time lost a key that had one flipped bit. | A rebuild decoded from `k` blocks and checked nothing. | The story `TheOtherBlocksOfADamagedStripeAreLostOneByOne` |
| `damage-in-two-stripes` | the same | A large value was lost to one flipped bit in each of two stripes. | A repair left out the same column in all of a record's stripes. | `TwoStripesOfOneRecordAreDamagedInDifferentColumns` |
| `scrub-stops-at-damage` | the same | Repairable damage behind a hopeless record stayed. | The walk ended at that record. | `RepairableDamageLiesBehindAHopelessRecord` |
| `scrub-passes-unread-data` | the same | A scrub exited with 0 while keys answered "lost". | With a server out, a record that failed counted as out of reach, and the segment as done. | `AScrubMeetsDamageWhileAServerIsOut` |
| `keeper-restart-forgets-damage` | an independent test of the commands | After a keeper's restart, status said "whole". | The mark was only in the keeper's memory. | `RepairableDamageLiesBehindAHopelessRecord` |

**Fix.** Clients and keepers share one routine, `SegmentReader::read_around_damage`. It first leaves out the same columns everywhere, and then tries each stripe's differing readings with each other's.
The walk passes over a hopeless record to the next header that passes its check, and marks the segment in the segment table. A later walk that finds it sound clears the mark.
A rebuild makes the lost block from what the walk has checked, padding included, and leaves the damaged source to a scrub that it asks for. It takes the weakest segments first, as the story `TheWeakestSegmentsAreRebuiltFirst` shows.

**A first try failed.** It took the zeros that align a record on trust. A rebuild then decoded wrong ones from a damaged block, which spoiled that place in a second block. One seed in 150 of
`AnyRunOfOneBlockIsWipedAndServersCrashInTurn` showed it.

**Two more,** which an independent test of this fix found:

- `scrub-skips-a-block-while-one-is-down`. At 4+2 with a block missing, the walk read both parities and decoded a block that was up, so it missed that one's damage. It now reads every block of data that it can.
  The story is `AScrubReadsEveryBlockThatIsLeft`.
- `damage-slows-the-rebuild`. The walk read its whole part again after every 16 repairs, so one wiped block cost 20 GB of traffic. It now goes on for 50 ms, and a repair reads only as far as its record can reach.
  That still read 4 MiB every 50 ms, so a busy machine moved over 2 GB. Now a read that follows such a stop goes only twice as far as the last one got.
  Each damaged record still takes a few round trips of its own. Only its script tests this.

**Cost.** A rebuild now checksums every record of the segment, and reads, checks and writes each part in turn, where three parts of a block used to overlap. It has not been timed on a quiet machine.

**Limits.** With one parity, the tries grow as `k+1` to the power of the damaged stripes, and stop after 4 GiB.

## The script that failed under load

`scrub-stops-at-damage.py` failed three times in CI after this fix, with 1 to 13 flips left. The script was at fault, in two ways that a slow load brings out:

- Many small folds leave enough padding for cleaning to move the records. The script then flipped bits in freed memory. With pauses in its load it said that 16 of 26 flips were left, and a crash cost none of those keys.
- Chunks are folded in any order. In one run the first 100 keys, which it damages on two servers, lay in stripes 0, 4, 6 and 14. A single flip that shares such a stripe is beyond repair, and the scrub says so.

It now loads with folding paused, chooses its keys by the stripes in which they lie, and flips about three times as many.
