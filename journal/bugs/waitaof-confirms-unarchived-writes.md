# `waitaof-confirms-unarchived-writes`

**Found by** an independent test of 0.5.0.

**How it showed.** `SET receipt`, `SET inv` and `WAITAOF` answered 1, and the receipts, which were not archived, were gone after a power cut.

**Cause.** Only the last written key was judged.

**Fix.** `Unarchived` notes each applied write whose key is outside the prefixes that the client knows, up to 2 KiB of keys. `WAITAOF` judges those again after its sync, since the prefixes may have been old, and fails if one is still outside or the list is full. The write's own loss mark would not have done: it says "may be archived", which is true of every key while a view is behind, and of a script that only reads an archived key. A connection that mixes the two kinds of key now gets errors.

**Cost.** None showed on a busy machine. Three alternating runs of 150,000 `SET`s of 80 keys, which never fill the list, took 18.7 to 21.5 µs of the gateway's CPU each in 0.5.0, and 15.8 to 20.5 after this and other fixes. With 100,000 keys they took 21.2 to 22.9, and 21.5 to 26.9.

**Tests.** `AtOneInstant.WaitaofFailsForAnyWriteSinceTheLastThatIsNotArchived`, `GatewayOnCluster.WaitsForTheArchivers`, and the script.
