# `hitch-on-a-wrong-machine-expires-keys`

**Found by** an independent check of the clients' record.

**How it showed.** One of three machines, each with two servers, was ten minutes ahead. A client on it stalled for 4 s with gets in flight. Every key with under ten minutes to live was then absent for everybody.

**Cause.** After the stall no reading of a clock counted. The two local servers answered first, and their one vote was the median. The [earlier fix](first-clocks-outvote-the-rest.md) relied on each request waiting for a
roll call, but these gets had passed theirs before the stall. One of them wrote the wrong time to the expiry horizon.

**Fix.** The clock remembers the time that it had when it last heard most of a group. Until it has done so again, readings can only widen that: keys expire by the earlier time, and lifetimes start from the later.
Asking for most of all machines would not do, because a client may have stopped using the other groups.

**Cost.** None while the clocks agree. If all of them are set forward while most of a group is silent, keys expire late until it answers.

**Tests.** `WrongMachine.DecidesNothingByAnsweringFirstAfterAStall`, and the script.
