# A scrub during a drain left damage behind

**Found by** an independent test of the core.

**How it showed.** A scrub during a paced drain ended with success. Some flipped bits were still there afterwards, and one crash then lost keys.

**Cause.** A block that moves is copied unchecked, beside the other jobs. The scrub repaired the old block after its damage had been copied, and the copy then took its place.

**Fix.** A plain copy is made again if a repair has been written to its segment since it began. A scrub reads a segment again if a block moved during a step that repaired it.
Checking every moved block would also do, but would read `k` times as much.

**Tests.** The script of this name, and `Jobs.ABlockThatIsRepairedWhileItMovesIsCopiedAgain`.
