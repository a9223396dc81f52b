# A gateway's subscriber stalled for good

**Found by** an independent test, on a gateway of 132 MiB. It is also `python-listen-says-nothing-is-waiting`.

**Cause.** A listen had a limit for each of the 16 rings, so its result could be more than the gateway would ever grant. The gateway then asked again for ever. That limit also counted the bytes of other channels, so a listen that did not wait could come back empty while a message was waiting.

**Fix.** A result has one limit of 4 MiB, and only entries with a message for the subscriber count. The first ring is drawn at random, since a few can fill a result. A gateway that still has no room for 10 s disconnects the subscriber.

**What failed.** The first fix gave each ring a sixteenth of the limit. An independent test found that a listener of ten polls a second then fell behind one channel of 4 MB a second (`ticking-pattern-falls-behind`). Without shares, a pattern that is behind on all rings reads up to four times what it delivers.

**Tests.** The stories `AResultHasOneLimitForAllRings` and `AListenAtOncePassesOtherChannels`, and both scripts.
