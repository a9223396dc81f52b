# A gateway's subscriber stalled for good

**Found by** an independent test, on a gateway of 132 MiB. It is also `python-listen-says-nothing-is-waiting`.

**Cause.** A listen had a limit for each of the 16 rings, so its result could be more than the gateway would ever grant. The gateway then asked again for ever. That limit also counted the bytes of other channels, so a listen that did not wait could come back empty while a message was waiting.

**Fix.** A result has one limit of 4 MiB, of which each ring has a share, and only entries with a message for the subscriber count. The first ring is drawn at random, since a few large entries can fill a result. A gateway that still has no room for 10 s disconnects the subscriber.

**Tests.** The stories `AResultHasOneLimitForAllRings` and `AListenAtOncePassesOtherChannels`, and both scripts.
