# `scan-starves-beside-expiring-keys`

**Found by** an independent test of the clients. The expiry horizon had caused it.

**How it showed.** Beside 120 games that took short locks again as soon as they expired, every `KEYS` failed, and a backup of 7,000 keys took 20 to 75 s.

**Cause.** An expired key with a claim can be reported neither as absent nor as present, until a write has settled it. The scan threw its whole page away, and each new try met other such keys.

**Fix.** A reader now waits at that one slot, until its version changes or its claim goes. It makes the same test as before, only more often, so the answers rest on the same rule.

**What remained** until [a later fix](reader-of-an-expiring-key-starves.md). A reader could still chase a key whose every value has expired by the time that it is stored, and is claimed again within a round trip. A first draft of the story did that, with lives of 150 ms and writes that took as long.

**Tests.** The story `AScanMeetsExpiredKeysWithClaims`, and the script.
