# `slow-spare-stays-drained` and `slow-link-drain-shares-a-rack`

**Found by** an independent test of the operator's tools, in work that had not been released. Keepers drained a server with a slow link although it was the only one of its rack, and the loss of
another rack then took 2,029 of 5,000 keys. And after a crash a group stayed degraded beside the slow server, which was empty, until a second crash took 2,337.

**Cause.** The keepers' drain asked about servers and room, but not racks. It asked only once.

**Fix.** It asks `find_weakness`, as `drain` does, and asks again at each round while any server is dead. A group that needs the slow server gets it back.

**Cost.** That group then runs at the slow link's pace.

**Tests.** `SlowServer.IsUsedAgainWhenItsGroupLosesAnother`, the story `TheOnlyServerOfARackIsDrained` for the shared check, and the two scripts.
