# increment-with-an-id-returns-anothers-sum

**Found by.** An independent test of 0.5.0 on real processes.

**How it showed.** Eight processes drew ticket numbers, each with an id that was sent once. Within one to five crashes of a server two of them got the same number.

**Cause.** Later writes hid the fate of a write in doubt, so the library ran it again, found its own id, and answered with the key's present value.

**Fix.** The write finds its own random mark beside the id, and gives the answer that it had planned. A true repeat has a sum only while its write is the key's last. [The design](../repeats.md) has the options and the costs.

**Tests.** `AFailoverHidesAnIncrement` and `Operations.ARepeatHasItsOwnSumOrNone`. The checker now rejects a first sending that is told `repeated`, and a repeat with another's sum. The script is `increment-with-an-id-returns-anothers-sum`.
