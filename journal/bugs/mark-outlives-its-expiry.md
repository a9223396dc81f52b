# `mark-outlives-its-expiry`

**Found by** an independent test of the clients' record.

**How it showed.** A put that was conditional on a mark of 100 ms was applied half a second later.

**Cause.** Marks that shared a record got the longest of their expiries. And a mark took the version of the record that keeps a deleted key's request ids, which lasts 15 minutes.

**Fix.** The first mark sets the expiry. A record without a value holds its mark's expiry apart from its own, and has no version that a condition can match unless it is marked.

**Cost.** A mark takes 8 more bytes, and the first mark of a key that has only request ids is now a write.

**Tests.** The story `MarksEndAtTheirOwnExpiry`, and the script.
