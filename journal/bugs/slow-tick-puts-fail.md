# `slow-tick-puts-fail`

This is **open**. It is what remains of [`slower-tick-inserts-reach-their-deadline`](slower-tick-inserts-reach-their-deadline.md).

**How it shows.** A client polls every 1.5 s, on a machine so busy that a poll gets through one round trip. Inserts then reach their deadline of 10 s.

**Cause.** The deadline holds six polls. An insert needs a look, a claim, a chunk, the log and the publish, and a chunk lapses between two polls. A longer life for chunks was tried, and hardly helped (`c5c9022e`).

**Test.** That commit removed the story `InsertsTakeOneStepInEachLongTick`, which was `long-tick-story-removed`. It is back unchanged, and is expected to fail.
