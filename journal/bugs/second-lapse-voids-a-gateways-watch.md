# `second-lapse-voids-a-gateways-watch`

**Found by** an independent test.

**What did not hold.** A shard fails over if a gateway has had its other copy in view throughout, however often keepers restart.

[unwatched-crash-waits](unwatched-crash-waits.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script. Its keeper's second crash often came too late, so its first run now gives that keeper too few descriptors to fail over. That run fails if a client testifies to one lapse only.
