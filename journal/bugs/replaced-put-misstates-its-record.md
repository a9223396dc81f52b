# `replaced-put-misstates-its-record`

**Found by** an independent check of the clients' record, which saw it once.

**How it showed.** A failover applied a put, others read it, and a rival replaced it before its client looked again. Of 51 such puts, 7 answered with an expiry that was not the stored one, and 3 with the all-zero
version although the slot still told their own.

**Cause.** A put that saw a concurrent one ended as overwritten at once, even if its own record might have been applied. That step worked the expiry out again, from an estimate of the cluster's time that had moved since the record was made.
The checker ignored the expiry of every answer that had no version.

**Fix.** A put that is in doubt settles that first, and counts as overwritten only if later writes hide its fate. A put that has logged keeps the results that it was planned with. It costs a put in doubt one more READ.

**The second fix.** Where its fate was hidden, a put still answered with the all-zero version, although the manual had said that nobody sees such a put. The first fix weakened that sentence, which a review of the promises caught.
The put cannot simply name its number: if a replay did not find its record, the next claim grants the same number to a rival. It now names the number if it can rule that out, and otherwise ends as unknown. It can in three cases, none of them across a rehash:

- There has been no replay.
- Every standby answered its append, one of them already fenced, and only one epoch has ended since. Its chunk was then open on the heir at the fence.
- The home still lists its chunk, and has the end of its frame. That takes one more round trip.

The answer is right whether or not the record won. If it did not, it counts as written just before the concurrent put, at a number that nobody else has.

**Cost.** A plain put can now end as unknown where it used to end as applied. That takes a failover or a planned move between its log step and its publish, a rival's write of the key, and a fold, all before its client looks again.

**Tests.** The stories `APutIsReadAndReplaced` (mutants `ow_new_expiry` and `ow_no_version`), `AnOwnersPutIsReadAndReplaced`, `APutMeetsAFenceAndIsReadAndReplaced` and `APutsNumberGoesToARival` (mutant `folded_frame_counts`), and the script.
The checker now refuses any history in which a put with no version was seen (`Planted.APutWithNoVersionWasSeen`), so every seed tests this.
