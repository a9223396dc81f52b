# `slow-writer-trusts-its-priority`

**Found by** the simulator, in 2 of 200 runs of a story that did not look at its write's status.

**How it showed.** A client that polled five times a second, and incremented a key beside a quick one, reached its deadline of 10 s.

**Cause.** The quick writer had cleared the slow one's priority word as stale. The slow one never met a claim, so it never made a look, and only looks read those words again. It lost every race while it believed that it had priority, and so never asked again.

**Fix.** A writer that believes so has the words read beside its next claim.

**Cost.** While a write holds priority, its client adds a READ of the priority words to a message for the home, at most once in 100 µs for each shard. No request waits for it. This was not measured.

**Test.** `ASlowWriterAsksToHurryItsTurn` now requires the write to be applied. It passed 1,000 seeds.
