# `open-loss-fills-with-ghosts`

**Found by** an independent test of the fix for `refill-brings-back-deleted-keys`. It is **open**.

**How it showed.** Between `accept-loss` and the restore, puts of archived keys with a life of 1 s were refused as full after 1.25 million.

**Cause.** The reaper keeps a ghost of every archived key, even of one that was created after the loss.

**Fix.** None has been built. The earlier fix stays, because deleted keys came back without it. The restore still succeeds, and the room returns within 3 s. Two ways to keep fewer ghosts would trade this refusal for a wrong answer:

- Keep one only beside a given-up slot with its fingerprint. But a restore that finds the shard full drops those slots, and every absent key then looks lost.
- Keep none for a key that was inserted after the loss. But the archive may still have that key, if it missed an earlier delete.

A safe fix must ask the archive which keys it has.

**Test.** The bug's script, which is expected to fail.
