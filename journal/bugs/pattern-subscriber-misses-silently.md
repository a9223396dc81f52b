# A pattern's subscriber missed messages, and was never told

**Found by** an independent test. After a stop of 32 s, 150 listens ended well and gave none of one channel's 41 messages.

**Cause.** There were two ways. A listen gave the healthy rings' messages before it looked at a lost ring's failure. And a listen that waited restarted the lost ring's follower from the stale position each time, and was woken by another ring before that follower had failed.

**Fix.** A loss on any ring ends the listen at once. A follower starts only from a place at which the ring's end has just been read. Once it has failed, the next listen therefore reads that ring for itself.

**Cost.** A client that goes on from another client's position reads each ring once for itself.

**Tests.** The stories `ABusyRingHidesNoLoss`, with its mutant, and `ABusyRingHidesNoLossAtOnce`, and the script.
