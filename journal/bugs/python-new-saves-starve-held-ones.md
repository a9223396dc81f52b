# `python-new-saves-starve-held-ones`

**Found by** an independent test of the fix for `python-async-stalls-healthy-shards`.

**How it showed.** With 20,000 tasks saving and no fault, up to 5,664 saves timed out unstarted.

**Cause.** That fix first let keys take turns, since Python could not tell which shard had refused. New requests then took the room, and an old one could miss its turn again and again.

**Fix.** The library's refusal names the shard if only that is busy. So the backlog goes by age again, and only what a shard has refused stands aside.

**Cost.** None.

**Tests.** `test_held_requests_start_in_order_of_age`, and the script.
