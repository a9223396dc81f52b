# `versionless-put-is-seen`

**Found by** an independent check of recorded requests.

**How it showed.** A put returned the zero version, although its client's concurrent transaction had built on its value.

**Cause.** One client's writes of a key that are in flight together are planned into one record, and a record has one version. An increment or an update behind a put does the same. This comes from reading and a unit test, and the recorded cases were not replayed.

**Fix.** The behaviour is unchanged. `tessera.h` already gives the zero version to any write that a concurrent write has replaced, and `docs/api.md` named only the case of two puts. It now names both. A version of its own could never match, since that value is never stored.

**Tried.** A record ended ahead of any request that could see a plain put's value, so that the put got a version. For a simulated client that polls every 50 ms, 100 puts of one key with an increment behind each then took 8.9 s, where they take under 0.3 s.
A few more would miss their deadlines, for the sake of a version that is out of date when it arrives. It was not kept. Giving such a put a random version would cost nothing, and tell its caller nothing either. That was not tried.

**Cost.** None.

**Tests.** `Plan.OnlyTheLastWriteOfARecordGetsItsVersion`.
