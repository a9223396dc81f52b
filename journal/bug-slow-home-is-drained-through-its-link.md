# `slow-home-is-drained-through-its-link`

**Found by** an independent test of the keeper. It is still open.

**How it shows.** The link of a home falls to 10 Mbit/s under 20,000 operations a second. Most requests fail for about a minute, where a dead link costs 1.3 s. At 100 Mbit/s the longest wait is 6 s.

**Cause.** The server still answers its probes, so it is not dropped. Keepers take over 20 s to measure the link, beside the clients that fill it, and then move each shard's log and index through it.

**Tried, and not kept.** Keepers measured a late link at once and with shorter trials, and the standby took over as if the home had been lost, whose copy was retired. That left 5% of the requests failing and a longest wait of 25 s: 17 s to measure, and
9 s for changes that still fence and seal the slow copy. It was too little for a new way of changing copies.

**What might do.** Count such a server as silent. That spends one of the `m` losses on a guess, so each shard would have to take the server back whenever it needs it.

**Test.** The script, which is expected to fail.
