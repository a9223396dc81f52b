# `two-clocks-of-nine-expire-a-group`

**Found by** an independent check of the clients' record.

**How it showed.** In three groups of three, two servers of one group were ten minutes ahead. One `tessera get` made that group's keys with under ten minutes to live absent for everybody.

**Cause.** A client took the median of the groups that it had used.

**Fix.** A client that meets a clock which is over 2 s from its own asks every group from then on, and forgets a majority that it had from fewer. It waits up to 500 ms for them, and meanwhile keys expire by the earliest time that is possible.

**What it assumes.** If the client and the quorum that answers it all have the same wrong time, it sees no reason to ask further. Ruling that out would have every command connect to over half of all servers before its first answer.
[A later fix](client-shares-a-groups-wrong-time.md) pays that price.

**Cost.** None while the clocks agree. Otherwise a client that has met a wrong one stays connected to every group, and asks each voter once a second while it is busy.

**Tests.** The story `TheWrongClocksShareAGroup`, and the script.
