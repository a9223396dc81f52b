# `client-shares-a-groups-wrong-time`, `cut-off-client-shares-a-wrong-time`

The first is fixed, and the second is **open**.

**Found by** a review of [an earlier fix](two-clocks-of-nine-expire-a-group.md), which assumed it away.

**How it showed.** A group of three was ten minutes ahead, and so was a client. The other six servers were right. After 240 runs of `tessera get`, 24 of 60 keys with five minutes to live were gone for everybody.

**Cause.** A client asked other groups for the time only after it had met a clock that differed from its own. It usually met one by chance, as it looked for views.

**Fix.** From the time that it opens, a client asks all groups, by [the same polls](no-keeper-fails-the-first-get.md) that keep their stamps in view. Unless it has recent readings from most of all servers, an open or a request waits for the others that have owed an answer
for less than a second. Most servers include a right one, and the rules for a dispute do the rest.

**Cost.** In a cluster of several groups, an open, and an idle client's first answer, wait for most of all servers. If half of them are silent, that takes a second, once.

**What remains, and why.** A client may reach only servers that share its wrong time. It then receives the same bytes as a client with the right time whose other groups are down. That one must be served, because other keys work while a group is
lost, and it must see keys expire. So any wait has to end in an answer, and a longer one would only move the bound.

The same holds if the client's clock is right, and it has never reached another group. Most of its one group being wrong then looks like its own clock being wrong, which must change nothing. That case has no script of its own.

**Tests.** The story `AClientSharesTheWrongTimeOfAGroup` with the mutant `one_group_decides`, and the two scripts. The second is expected to fail.
