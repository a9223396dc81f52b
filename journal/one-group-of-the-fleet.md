# One group of the fleet

[The last run](five-billion-keys.md) found 40 servers of 30 GiB full at 4.01 billion keys, and shards that stopped folding after a failover. [The fixes](three-faults-at-size.md) had run only in tests.

## The question

Do one group's 1.25 billion keys fit its ten servers of 30 GiB? After a crash under overwrites, do its 20 shards keep folding, and rebuild together over real links, with no wrong answer in a recorded history?

One machine cannot say, since a group takes about 180 GB. Groups share no room, so one is the smallest cluster that can: ten servers, five keepers and a client. What follows for 40 servers is derived.
