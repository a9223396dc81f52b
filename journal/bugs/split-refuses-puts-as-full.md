# `split-refuses-puts-as-full`

**Found by** an independent test.

**How it showed.** Five servers of 1 GiB held 20 MB. On the way from 4 shards to 32, overwrites were refused as full.

**Cause.** A split cut only the part of the index that crossed the middle. After three splits, some shards had two small parts where one would do, and so copies of 19 extents where the command had counted 18. With 21 berths on a server, that left a quota of nothing.

**Fix.** An index that one rehash can take is laid out afresh before a split. The command also no longer guesses: it halves each view with the keepers' own functions, and counts the copies that come out.

**Cost.** The rehash before a split takes up to a million slots, where it took one part.

**Tests.** The script, and `RehashPlan.SplitsLeaveCopiesOfTheSizeThatRoomIsPlannedFor`.
