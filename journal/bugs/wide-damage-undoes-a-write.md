# `wide-damage-undoes-a-write`

**Found by** a review of the limits in the manual.

**How it showed.** A standby's log was damaged in one of these ways, the home died, and a get gave the key's older value.

| damage | cause | fix |
|---|---|---|
| The last frame of an open chunk, and its fill | A bad fill could be an earlier chunk's, so it said nothing. | Behind its first fill, a writer sets a flag in the chunk's entry. A bad fill is then damage. |
| That frame, and the chunk's entry | An entry that was taken from another copy was marked as patched, which turns the verdict on frames off. | It is taken as closed, with its flag. |
| That frame, and a later entry of its chunk | The chunk passed for one that had been half freed. | An unknown entry counts as the chunk's. One behind its frames may hide another chunk, and so stops a replay. |
| That frame, after a keeper had died in a transfer | The keeper had marked every such chunk as patched, since a mix of two logs might have gaps. | The source first gets the frames that it lacks, so a chunk of both copies has no gap. Only chunks that nobody needs are marked. |
| An entry that passes its check | One random word in 500 is within a bit of a good one, and was "corrected". | An entry must also be one that somebody could have written: its units fit the log, and its owner or its length can exist. |
| An entry that hides an owner whose writes are on their way | Those writes can later land on another chunk's frame and fill. | That is the first row, so it is noticed. |

**The flag needs no new format.** An entry had a bit for open and one for closed, and no release reads the second. It is now inverted once there is a fill. An older keeper drops the flag when it closes the chunk, and an older client never sets it. Their chunks are as well guarded as before.

**A stop keeps the price down.** With a bad fill, nothing would say whether a frame had followed the last good one, and the whole shard would be lost. So the fill's check also rides behind the frames, in the same WRITE.

**Cost.** One CAS on each copy for each chunk, and 8 bytes in each WRITE of frames. No verb is added to a later write, and no message to any. More damage now ends as "lost", which is the point.

## An entry that turns into another good one

Damage can turn a chunk's first entry into a good entry of an empty chunk with another nonce. The copy then holds a fill and frames under an entry that does not name them. So does every copy on which a writer has just taken the place of a folded chunk.
No reader can refuse the one without refusing the other, which is part of most failovers under load.

By counting the words that pass, a random word does this about once in 2^32 times in a log of 4,096 units, and once in 2^28 in the largest. Damage that spares the owner's six bytes does it far more often, up to once in 1,000 times.

**Fix.** The keeper refuses neither, and brings the chunk back (`keeper/hidden_chunks.h`). The fill's check can be inverted, and so gives the chunk's nonce. If the chunk was folded, the log is only as if it had yet to be freed, so no new level is needed.
That does not hold for frames from before the last replay, for fold notes, or for another shard's frames in reused memory, and those stay out. Keepers now empty the fill of a chunk that they free, so that only damage and an older keeper's chunks take this path.
A replay looks behind every first entry of the heir, and folding looks behind each one as it closes.

**Cost.** One WRITE of 16 bytes for each freed chunk on each copy, and one more round in a replay. A poll that meets newly closed chunks takes one more round on each copy, with a READ of 16 bytes for each chunk, which is 29 bytes on the wire. No client waits for it.
At 10,000 puts of 1,200 bytes a second, keepers used a median of 5.1 µs of processor time for each put with the check of every closed chunk (4.4 to 5.6), and 5.2 without (3.6 to 5.6). That is five runs of each on three busy cores, so the cost is below their noise.

**A shorter chunk.** At first folding looked only behind entries that promise no frames. So it believed one that kept its nonce and gave a smaller length. The chunk was freed without its last frames, and a get gave the older value after a failover. Deleting that condition was the whole fix.

**What remains.** A chunk does not come back if its fill or one of its frames is damaged too. That takes two separate pieces of damage, of which one passes a check, and no checksum rules that out.

| idea | verdict |
|---|---|
| A longer check | The word is full, and an entry changes by one CAS. Bits of the nonce would make old frames pass for new ones. Bits of the owner would give 16 more, with a new level and a migration of every open chunk. That makes it rarer, and never impossible. Not built. |
| Whoever frees a chunk erases its fill, so that a fill with no entry is damage | Keepers of format 4 leave their fills, so each failover in a rolling upgrade could lose its shard. It needs a new level too. Not built. |

**Tests.** Six stories in `tests/sim/keeper/repair_stories.cpp`, from `TheHeirsFillAndTheEndOfItsLastFrameAreWiped` on, with the mutants `fill_unannounced` and `any_checked_entry`. Five were seen to fail before the fix, and `TheHeirsEntryAndLastFrameAreWiped` with its rule put back as it was.
`TheHeirsEntryTurnsIntoThatOfAnEmptyChunk` failed until the second fix, which also has `TheHomesEntryTurnsIntoThatOfAnEmptyChunk`, `AWriterTakesThePlaceOfAChunkThatKeptItsFill` and the mutant `chunks_stay_hidden`.
`TheHomesEntryTurnsIntoThatOfAShorterChunk` shows the smaller length on the home, and catches the mutant `fold_believes_lengths`.
