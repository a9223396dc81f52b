# `eighth-suspect-silences-a-keeper`

**Found by** the simulator.

**How it showed.** With seven or more servers down in a cluster, a keeper that was cut off from a standby called the shard stranded, and keys answered "lost" although another keeper reached that standby.

**Cause.** A pulse listed seven suspects, and a full list vouched for no server. One large dead rack thus ended all second opinions.

**Fix.** The list is a Bloom filter of 192 bits, with a count. A bitmap would be exact, but needs both keepers to have the same spec, which one that lacks etcd does not. Beside ten dead servers, one live server in 800
passes for a suspect, and for that server the keeper's opinion is missing as before.

**Test.** `Pulse.VouchesForLiveServersBesideALargeDeadRack`.
