# `late-release-fits-a-repaired-slot`

**Found by** reading, and then shown in the simulator.

**How it showed.** A writer's release of its claim was held up while the slot was damaged and then repaired on the same home. The release took back a later writer's claim, and two records got one version.

**Cause.** A damaged slot's claims are unknown, so a repair gave it 45. A release of the 46th claim still fitted. And the repair did so only for slots that the same keeper's scrub had reported. Any other replay on a home that stays, such as the one for an accepted loss, left no claims, so the release of a first claim fitted. A seal does not stop such a release if its writer's chunk has closed meanwhile.

**Fix.** Every slot that a replay repairs gets 45 claims, and no writer releases a claim beyond the 45th. Each earlier release then lands before its count is granted again, or never. A client of 0.4.0 still releases high claims.

| other option | why not |
|---|---|
| Cut every connection to the home before the repair | A cut names one connection, and nothing lists them. |
| Start with all 63 claims | Only a new home clears those, and the repair is in place because there is no room for one. |
| Release only while a chunk is open | Every fence would leave the claims of a whole batch standing. |
| The keeper writes the record again under a new version | It needs room in the log for up to 4 MiB, in the middle of a replay. |

**Cost.** The first write of a repaired slot waits until it takes those claims for stale, now also on an heir.

**Tests.** The stories `AReleaseIsLateForARepairedSlot` and `AReleaseOfAHighClaimIsLateForARepairedSlot`, with the mutants `repair_drops_claims` and `release_high_claims`.
