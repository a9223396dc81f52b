# `read-in-turn-takes-a-later-version`

**Found by** the simulator, with seed 84007637 at 78969589.

**How it showed.** One plan held an update, two gets that [took a writer's turn](reader-of-an-expiring-key-starves.md), and two puts. The update and the gets were told the version of the record, which held the last put's value. So a compare-and-set could have replaced a value that it never saw.

**Cause.** A write took the record's version away from earlier requests only as far back as the plan's last writer. But a commit counts as a writer even if it only reads, and a get takes its turn as such a commit. It hid the real writer, and any mark or reader before it.

**Fix.** The planner remembers where the present value began, and a write takes the version from every request since then, whatever its role. A get that is left without a version reads again.

**Cost.** None that is known.

**Test.** The stories `GetsTakeTurnsBetweenPuts` and `GetsTakeTurnsBetweenPutsThatLast`, the latter with the mutant `replaced_value_gets_version`.
